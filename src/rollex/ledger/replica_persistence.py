"""Runs a replica's disk work on threads: log writes and the deletion of old files."""

import asyncio
import logging
import queue
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from rollex.consensus.durability import Write
from rollex.ledger import replica_metrics as metrics
from rollex.ledger.replica_core import ReplicaCore
from rollex.storage.replica_storage import ReplicaStorage

WRITE_RETRY_INTERVAL_S = 0.2

_logger = logging.getLogger(__name__)


class Persistence:
    """Calls `on_progress` on the event loop after each write that it has confirmed to `core`."""

    def __init__(
        self, core: ReplicaCore, storage: ReplicaStorage, on_progress: Callable[[], None]
    ) -> None:
        # The failure of the current log write, which is being retried.
        self.write_error: OSError | None = None
        # Also writes new snapshots, so that none is deleted while it is written.
        self.snapshot_thread = ThreadPoolExecutor(1, "snapshot")
        self._core = core
        self._storage = storage
        self._on_progress = on_progress
        self._log_thread = ThreadPoolExecutor(1, "log")
        # None ends the log thread.
        self._writes: queue.SimpleQueue[Write | None] = queue.SimpleQueue()
        self._is_closed = threading.Event()

    def start_write(self) -> None:
        write = self._core.take_write()
        if write is not None:
            self._writes.put(write)
            if write.snapshot_chunks is not None:
                _logger.info("installed the snapshot at index %d", write.record.snapshot.index)

    async def run_writes(self) -> None:
        """One long call, because a future for each write costs as much as Raft's work on it."""
        loop = asyncio.get_running_loop()
        await loop.run_in_executor(self._log_thread, self._perform_writes, loop)

    def close(self) -> None:
        self._is_closed.set()
        self._writes.put(None)
        self._log_thread.shutdown()
        self.snapshot_thread.shutdown()

    def _perform_writes(self, loop: asyncio.AbstractEventLoop) -> None:
        while (write := self._writes.get()) is not None:
            while not self._attempt_write(write):
                if self._is_closed.wait(WRITE_RETRY_INTERVAL_S):
                    return
            loop.call_soon_threadsafe(self._confirm_write)

    def _confirm_write(self) -> None:
        self._core.node.confirm_write()
        self._on_progress()

    def _attempt_write(self, write: Write) -> bool:
        started_at = time.perf_counter()
        try:
            obsolete_paths = self._storage.perform_write(write)
        except OSError as error:
            metrics.DISK_ERRORS.inc()
            if self.write_error is None:
                _logger.error("cannot write the log, retrying: %s", error)
            self.write_error = error
            return False
        metrics.WRITE_SECONDS.observe(time.perf_counter() - started_at)
        if self.write_error is not None:
            _logger.info("the log can be written again")
            self.write_error = None
        if obsolete_paths:
            self.snapshot_thread.submit(self._storage.delete_files, obsolete_paths)
        return True
