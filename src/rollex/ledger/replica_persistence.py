"""Runs a replica's disk work on threads: log writes, snapshots and the deletion of old files."""

import asyncio
import logging
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from msgspec.structs import replace

from rollex.consensus.durability import Write
from rollex.consensus.log import Snapshot
from rollex.consensus.messages import FetchReply, Message, SnapshotChunk
from rollex.ledger import replica_metrics as metrics
from rollex.ledger.replica_core import ReplicaCore
from rollex.ledger.replica_snapshots import start_snapshot
from rollex.protocol.errors import CorruptDataError
from rollex.storage.replica_storage import ReplicaStorage
from rollex.storage.snapshot_files import CHUNK_BYTES

WRITE_RETRY_INTERVAL_S = 0.2
SNAPSHOT_RETRY_INTERVAL_S = 2.0
# A restart applies the log again, at about 10 MB/s. So a snapshot is taken as early as this, if
# the pause since the previous one makes it cheap.
EARLY_SNAPSHOT_LOG_BYTES = 4 * 2**20
MIN_EARLY_SNAPSHOT_PAUSE_S = 10.0
MAX_EARLY_SNAPSHOT_TIME_SHARE = 0.05

_logger = logging.getLogger(__name__)


class Persistence:
    """Calls `on_progress` whenever it has changed `core`."""

    def __init__(
        self,
        core: ReplicaCore,
        storage: ReplicaStorage,
        min_snapshot_interval_bytes: int,
        on_progress: Callable[[], None],
    ) -> None:
        # The failure of the current log write, which is being retried.
        self.write_error: OSError | None = None
        self._core = core
        self._node = core.node
        self._storage = storage
        self._min_snapshot_interval_bytes = min_snapshot_interval_bytes
        self._on_progress = on_progress
        self._log_thread = ThreadPoolExecutor(1, "log")
        self._snapshot_thread = ThreadPoolExecutor(1, "snapshot")
        self._writes: asyncio.Queue[Write] = asyncio.Queue(1)
        self._is_snapshot_due = asyncio.Event()
        self._corrupt_snapshot: Snapshot | None = None
        self._early_snapshot_at = time.monotonic() + MIN_EARLY_SNAPSHOT_PAUSE_S

    @property
    def snapshot_bytes(self) -> int:
        return self._node.state.log.snapshot.chunk_count * CHUNK_BYTES

    def start_write(self) -> None:
        write = self._core.take_write()
        if write is not None:
            self._writes.put_nowait(write)
            if write.snapshot_chunks is not None:
                _logger.info("installed the snapshot at index %d", write.record.snapshot.index)

    def check_snapshot(self) -> None:
        if self._needs_snapshot():
            self._is_snapshot_due.set()

    def attach_chunk(self, message: Message) -> Message | None:
        """Fill in the data of a snapshot chunk. Return None if that cannot be read."""
        if isinstance(message, FetchReply):
            part = self.attach_chunk(message.part)
            return None if part is None else replace(message, part=part)
        if not isinstance(message, SnapshotChunk):
            return message
        try:
            data = self._storage.snapshots.read_chunk(message.snapshot, message.chunk_index)
        except CorruptDataError as error:
            if self._corrupt_snapshot != message.snapshot:
                _logger.warning("replacing the snapshot: %s", error)
            self._corrupt_snapshot = message.snapshot
            return None
        return replace(message, data=data)

    async def run_writes(self) -> None:
        while True:
            write = await self._writes.get()
            while (obsolete_paths := await self._attempt_write(write)) is None:
                await asyncio.sleep(WRITE_RETRY_INTERVAL_S)
            self._node.confirm_write()
            self._on_progress()
            if obsolete_paths:
                self._snapshot_thread.submit(self._storage.delete_files, obsolete_paths)

    async def run_snapshots(self) -> None:
        while True:
            await self._is_snapshot_due.wait()
            try:
                if self._needs_snapshot():
                    await self._take_snapshot()
            except OSError as error:
                metrics.DISK_ERRORS.inc()
                _logger.error("cannot write a snapshot: %s", error)
                await asyncio.sleep(SNAPSHOT_RETRY_INTERVAL_S)
            self._is_snapshot_due.clear()

    def close(self) -> None:
        self._log_thread.shutdown()
        self._snapshot_thread.shutdown()

    async def _attempt_write(self, write: Write) -> list[Path] | None:
        loop, started_at = asyncio.get_running_loop(), time.perf_counter()
        try:
            paths = await loop.run_in_executor(self._log_thread, self._storage.perform_write, write)
        except OSError as error:
            metrics.DISK_ERRORS.inc()
            if self.write_error is None:
                _logger.error("cannot write the log, retrying: %s", error)
            self.write_error = error
            return None
        metrics.WRITE_SECONDS.observe(time.perf_counter() - started_at)
        if self.write_error is not None:
            _logger.info("the log can be written again")
            self.write_error = None
        return paths

    def _needs_snapshot(self) -> bool:
        if self._corrupt_snapshot == self._node.state.log.snapshot:
            return self._core.is_snapshot_due(0)
        # In proportion to the snapshot's size, which bounds write amplification.
        max_log_bytes = max(self._min_snapshot_interval_bytes, self.snapshot_bytes)
        leader = self._node.leader
        is_sending_snapshot = leader is not None and leader.is_sending_snapshot
        if time.monotonic() >= self._early_snapshot_at and not is_sending_snapshot:
            max_log_bytes = min(max_log_bytes, EARLY_SNAPSHOT_LOG_BYTES)
        return self._core.is_snapshot_due(max_log_bytes)

    async def _take_snapshot(self) -> None:
        snapshot, encode_state = self._core.describe_snapshot(), self._core.exchange.encode_snapshot
        started_at = time.monotonic()
        chunk_count = await start_snapshot(
            encode_state, snapshot.index, self._storage.snapshots, self._snapshot_thread
        )
        pause_s = (time.monotonic() - started_at) / MAX_EARLY_SNAPSHOT_TIME_SHARE
        self._early_snapshot_at = time.monotonic() + max(pause_s, MIN_EARLY_SNAPSHOT_PAUSE_S)
        self._node.state.compact_log(replace(snapshot, chunk_count=chunk_count))
        self._on_progress()
