"""Runs a replica's disk work on threads: log writes and the deletion of old files."""

import asyncio
import logging
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from rollex.consensus.durability import Write
from rollex.ledger.replica import metrics
from rollex.ledger.replica.core import ReplicaCore
from rollex.storage.call_thread import CallThread
from rollex.storage.disk import HUNG_WRITE_TIMEOUT_S
from rollex.storage.replica_storage import ReplicaStorage

WRITE_RETRY_INTERVAL_S = 0.2

_logger = logging.getLogger(__name__)


class Persistence:
    """Calls `on_progress` whenever it has changed `core`."""

    def __init__(
        self,
        core: ReplicaCore,
        storage: ReplicaStorage,
        on_progress: Callable[[], None],
    ) -> None:
        # The failure of the current log write, which is being retried.
        self._write_error: OSError | None = None
        self._write_started_at: float | None = None
        # Also writes new snapshots, so that none is deleted while it is written.
        self.snapshot_thread = ThreadPoolExecutor(1, "snapshot")
        self._core = core
        self._node = core.node
        self._storage = storage
        self._on_progress = on_progress
        self._writes: asyncio.Queue[Write] = asyncio.Queue(1)

    @property
    def write_error(self) -> OSError | None:
        started_at = self._write_started_at
        if started_at is not None and time.perf_counter() - started_at > HUNG_WRITE_TIMEOUT_S:
            return TimeoutError(f"a write has taken over {HUNG_WRITE_TIMEOUT_S:.0f} s")
        return self._write_error

    def start_write(self) -> None:
        write = self._core.take_write()
        if write is not None:
            self._writes.put_nowait(write)
            if write.snapshot_chunks is not None:
                _logger.info("installed the snapshot at index %d", write.record.snapshot.index)

    async def run_writes(self) -> None:
        with CallThread("log") as thread:
            while True:
                write = await self._writes.get()
                while (obsolete_paths := await self._attempt_write(write, thread)) is None:
                    await asyncio.sleep(WRITE_RETRY_INTERVAL_S)
                self._node.confirm_write()
                self._on_progress()
                if obsolete_paths:
                    self.snapshot_thread.submit(self._storage.delete_files, obsolete_paths)

    def close(self) -> None:
        self.snapshot_thread.shutdown()

    async def _attempt_write(self, write: Write, thread: CallThread) -> list[Path] | None:
        started_at = self._write_started_at = time.perf_counter()
        try:
            paths = await thread.start_call(lambda: self._storage.perform_write(write))
        except OSError as error:
            metrics.DISK_ERRORS.inc()
            if self._write_error is None:
                _logger.error("cannot write the log, retrying: %s", error)
            self._write_error = error
            return None
        finally:
            self._write_started_at = None
        metrics.WRITE_SECONDS.observe(time.perf_counter() - started_at)
        if self._write_error is not None:
            _logger.info("the log can be written again")
            self._write_error = None
        return paths
