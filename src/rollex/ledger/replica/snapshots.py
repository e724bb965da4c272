"""When a replica takes a snapshot. A forked child of the applier encodes the state."""

import asyncio
import logging
import math
import time
from concurrent import futures

from msgspec.structs import replace

from rollex.consensus.log import Snapshot
from rollex.consensus.messages import FetchReply, Message, SnapshotChunk
from rollex.ledger.replica import metrics
from rollex.ledger.replica.applier_client import (
    FIRST_SNAPSHOT_TIMEOUT_S,
    ApplierClient,
    read_snapshot_chunks,
)
from rollex.ledger.replica.core import MAX_SNAPSHOT_DEFERRAL, ReplicaCore
from rollex.protocol.errors import CorruptDataError
from rollex.storage.snapshot_files import CHUNK_BYTES, SnapshotFiles

POLL_INTERVAL_S = 0.1
RETRY_INTERVAL_S = 2.0
# A restart applies the log again, at about 10 MB/s. So a snapshot is taken as early as this, if
# the pause since the previous one makes it cheap.
EARLY_SNAPSHOT_LOG_BYTES = 4 * 2**20
MIN_EARLY_SNAPSHOT_PAUSE_S = 10.0
MAX_EARLY_SNAPSHOT_TIME_SHARE = 0.05
# A fork slows an applier with a large state for seconds, and only the leader's delays clients. So
# a leader defers snapshots for this long, which also bounds the log that a restart applies.
LARGE_SNAPSHOT_BYTES = 16 * 2**20
LEADER_SNAPSHOT_PAUSE_S = 30.0

_logger = logging.getLogger(__name__)


class Snapshots:
    """Writes snapshot files on `executor`, and serves their chunks to peers."""

    def __init__(
        self,
        core: ReplicaCore,
        files: SnapshotFiles,
        applier: ApplierClient,
        executor: futures.Executor,
        min_interval_bytes: int,
    ) -> None:
        self._core = core
        self._state = core.node.state
        self._files = files
        self._applier = applier
        self._executor = executor
        self._min_interval_bytes = min_interval_bytes
        self._corrupt_snapshot: Snapshot | None = None
        self._early_snapshot_at = time.monotonic() + MIN_EARLY_SNAPSHOT_PAUSE_S
        self._written_at = -math.inf
        self._timeout_s = FIRST_SNAPSHOT_TIMEOUT_S

    @property
    def snapshot_bytes(self) -> int:
        return self._state.log.snapshot.chunk_count * CHUNK_BYTES

    def attach_chunk(self, message: Message) -> Message | None:
        """Fill in the data of a snapshot chunk. Return None if that cannot be read."""
        if isinstance(message, FetchReply):
            part = self.attach_chunk(message.part)
            return None if part is None else replace(message, part=part)
        if not isinstance(message, SnapshotChunk):
            return message
        data = self._read_chunk(message.snapshot, message.chunk_index)
        return None if data is None else replace(message, data=data)

    async def run(self) -> None:
        while True:
            await asyncio.sleep(POLL_INTERVAL_S)
            try:
                await self._update_snapshot()
            except (ChildProcessError, TimeoutError) as error:
                # A large state may need longer to encode.
                self._timeout_s *= 2 if isinstance(error, TimeoutError) else 1
                _logger.warning("cannot get the bytes of a snapshot: %s", error)
                await asyncio.sleep(RETRY_INTERVAL_S)
            except OSError as error:
                metrics.DISK_ERRORS.inc()
                _logger.error("cannot write a snapshot: %s", error)
                await asyncio.sleep(RETRY_INTERVAL_S)

    def _compute_log_limit_bytes(self) -> int:
        # In proportion to the snapshot's size, which bounds write amplification.
        limit_bytes = max(self._min_interval_bytes, self.snapshot_bytes)
        leader, now = self._core.node.leader, time.monotonic()
        if leader is not None and leader.is_sending_snapshot:
            return limit_bytes
        is_large = self.snapshot_bytes >= LARGE_SNAPSHOT_BYTES
        if leader is not None and is_large and now < self._written_at + LEADER_SNAPSHOT_PAUSE_S:
            return MAX_SNAPSHOT_DEFERRAL * limit_bytes
        if now >= self._early_snapshot_at:
            return min(limit_bytes, EARLY_SNAPSHOT_LOG_BYTES)
        return limit_bytes

    async def _update_snapshot(self) -> None:
        core = self._core
        is_corrupt = self._corrupt_snapshot == self._state.log.snapshot
        if not core.is_snapshot_due(0 if is_corrupt else self._compute_log_limit_bytes()):
            return
        started_at = time.monotonic()
        chunks = read_snapshot_chunks(self._applier.open_snapshot_pipe(self._timeout_s))
        snapshot, job = core.start_snapshot()
        self._applier.send_job(job)
        chunk_count = await asyncio.get_running_loop().run_in_executor(
            self._executor, self._files.write_snapshot, snapshot.index, chunks
        )
        self._written_at = time.monotonic()
        pause_s = (self._written_at - started_at) / MAX_EARLY_SNAPSHOT_TIME_SHARE
        self._early_snapshot_at = self._written_at + max(pause_s, MIN_EARLY_SNAPSHOT_PAUSE_S)
        self._state.compact_log(replace(snapshot, chunk_count=chunk_count))

    def _read_chunk(self, snapshot: Snapshot, chunk_index: int) -> bytes | None:
        if self._core.is_state_disputed:
            # A peer that copied this state would then confirm it.
            return None
        try:
            return self._files.read_chunk(snapshot, chunk_index)
        except CorruptDataError as error:
            if snapshot == self._state.log.snapshot != self._corrupt_snapshot:
                _logger.warning("replacing the snapshot: %s", error)
                self._corrupt_snapshot = snapshot
            return None
