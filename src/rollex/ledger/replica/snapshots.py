"""When a replica takes a snapshot. A forked child of the applier encodes the state.

Copy-on-write then saturates an applier with a large state for seconds. Only the leader's delays
clients, so a leader copies a follower's snapshot instead (journal/step-end.md). It has both
followers take one at the same index, and stores only bytes that both have produced.

A follower whose applier lags copies a peer's, and skips the entries before it. That bounds its
log and its store's garbage, while it goes on confirming entries.
"""

import asyncio
import logging
import random
import time
from collections.abc import Iterable, Iterator
from concurrent import futures

import msgspec
from msgspec.structs import replace

from rollex.consensus.leader import Leader
from rollex.consensus.log import Snapshot
from rollex.consensus.messages import FetchReply, Message, SnapshotChunk
from rollex.ledger.replica import metrics
from rollex.ledger.replica.applier_client import (
    FIRST_SNAPSHOT_TIMEOUT_S,
    ApplierClient,
    read_snapshot_chunks,
)
from rollex.ledger.replica.core import MAX_SNAPSHOT_DEFERRAL, ReplicaCore
from rollex.ledger.replica.peers import CALL_TIMEOUT_S, Peers
from rollex.protocol.blobs import compute_digest
from rollex.protocol.decoding import decode_message
from rollex.protocol.errors import CorruptDataError, Reason, RefusedError, UnavailableError
from rollex.protocol.limits import Natural
from rollex.storage.snapshot_files import CHUNK_BYTES, SnapshotFiles
from rollex.transport.server import Request

POLL_INTERVAL_S = 0.1
RETRY_INTERVAL_S = 2.0
# A restart applies the log again, at 2 to 10 MB/s. So a snapshot is taken as early as this, if
# the pause since the previous one makes it cheap.
EARLY_SNAPSHOT_LOG_BYTES = 4 * 2**20
MIN_EARLY_SNAPSHOT_PAUSE_S = 10.0
# Of the time that the child runs. Page faults in the applier cost twice as much again.
MAX_EARLY_SNAPSHOT_TIME_SHARE = 0.02
# While a peer lags, and could skip to a newer snapshot.
MAX_NEEDED_SNAPSHOT_TIME_SHARE = 0.05
# Each pause is multiplied by a random factor, so that replicas do not fork together.
_PAUSE_FACTOR_RANGE = (0.75, 1.25)
# The size of a snapshot and the log after it, from which the state counts as large.
LARGE_STATE_BYTES = 16 * 2**20
# A snapshot of up to this fraction of the log's least limit is never deferred.
_SMALL_SNAPSHOT_DIVISOR = MAX_SNAPSHOT_DEFERRAL
# From this lag a follower skips entries, and a leader expects no snapshot from it.
SKIP_LAG_MS = 5000
# From this lag it also takes a snapshot that the third node has not confirmed.
UNCONFIRMED_SKIP_LAG_MS = 30_000
# Loading a snapshot takes less time than applying this share of its size as log.
MIN_SKIPPED_SHARE = 0.1
# A leader's copy waits this many times as long as each chunk took, which leaves the link to
# replication. A follower's does not wait, since its lag after the skip includes that time.
_CHUNK_PAUSE_FACTOR = 2
_COPY_RETRY_INTERVAL_S = 1.0
_COPY_TIMEOUT_S = 30.0
_NEXT_CHUNK_TIMEOUT_S = (1 + _CHUNK_PAUSE_FACTOR) * CALL_TIMEOUT_S
_PEER_POLL_INTERVAL_S = 1.0
# The leader's request must come before a follower's own snapshot is due. So after a requested one
# a follower's pause is this much longer, and the leader begins at this share of the log's limit.
_REQUESTED_SNAPSHOT_SLACK, _REQUEST_SHARE_OF_LIMIT = 2, 0.75
# Both followers lag after a requested snapshot, for up to this many times its duration. That is no
# overload, so the leader does not report it.
_FORK_LAG_DURATION_FACTOR = 5

_index_decoder = msgspec.msgpack.Decoder(Natural)
_chunk_request_decoder = msgspec.msgpack.Decoder(tuple[Natural, bool])
_logger = logging.getLogger(__name__)


def _lacks_snapshot_source(leader: Leader) -> bool:
    """Whether a follower waits for the leader's snapshot, and no other can supply one."""
    lags_ms = [f.apply_lag_ms for f in leader.followers.values() if not f.is_silent]
    return min(lags_ms, default=0) >= SKIP_LAG_MS


def _has_two_snapshot_sources(leader: Leader) -> bool:
    return not any(f.is_silent or f.apply_lag_ms >= SKIP_LAG_MS for f in leader.followers.values())


def _collect_digests(chunks: Iterable[bytes], digests: list[bytes]) -> Iterator[bytes]:
    for chunk in chunks:
        digests.append(compute_digest(chunk))
        yield chunk


class Snapshots:
    """Writes snapshot files on `executor`, and serves their chunks to peers."""

    def __init__(
        self,
        core: ReplicaCore,
        files: SnapshotFiles,
        applier: ApplierClient,
        peers: Peers,
        executor: futures.Executor,
        min_interval_bytes: int,
    ) -> None:
        self._core = core
        self._state = core.node.state
        self._files = files
        self._applier = applier
        self._peers = peers
        self._executor = executor
        self._min_interval_bytes = min_interval_bytes
        self._corrupt_snapshot: Snapshot | None = None
        self._copied_snapshot: Snapshot | None = None
        self._stored_at, self._duration_s, self._pause_factor = time.monotonic(), 0.0, 1.0
        self._is_peer_lagging = False
        self._timeout_s = FIRST_SNAPSHOT_TIMEOUT_S
        self._next_skip_at = self._served_until = 0.0
        self._is_idle = False
        # The leader's request for a snapshot at `jobs.stop_index`.
        self._request: Request | None = None
        self._slack_factor = 1
        # The index and the chunk digests on which both followers have last agreed.
        self._agreed_index, self._agreed_digests = 0, list[bytes]()
        self._next_request_at = self._fork_lag_ends_at = self._request_duration_s = 0.0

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

    def handle_read_chunk(self, request: Request) -> None:
        """A snapshot is confirmed once a later checksum of this node's state matches a peer's."""
        snapshot = self._state.log.snapshot
        chunk_index, allows_unconfirmed = decode_message(_chunk_request_decoder, request.body)
        is_confirmed = snapshot.index <= self._core.comparison.confirmed_index
        is_servable = (is_confirmed or allows_unconfirmed) and chunk_index < snapshot.chunk_count
        if not is_servable or (data := self._read_chunk(snapshot, chunk_index)) is None:
            raise RefusedError(
                Reason.UNAVAILABLE,
                f"chunk {chunk_index} of snapshot {snapshot.index} is unavailable",
            )
        is_last_chunk = chunk_index == snapshot.chunk_count - 1
        self._served_until = 0.0 if is_last_chunk else time.monotonic() + _NEXT_CHUNK_TIMEOUT_S
        request.reply(msgspec.msgpack.encode((snapshot, data)))

    def handle_take_snapshot(self, request: Request) -> None:
        index = decode_message(_index_decoder, request.body)
        if not self._is_idle or self._request is not None:
            raise RefusedError(Reason.UNAVAILABLE, "another snapshot is in progress")
        self._request, self._core.jobs.stop_index = request, index

    async def run(self) -> None:
        while True:
            self._is_idle = True
            await asyncio.sleep(POLL_INTERVAL_S)
            self._is_idle = False
            if time.monotonic() >= self._fork_lag_ends_at:
                self._core.max_follower_lag_ms = None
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

    async def watch_peers(self) -> None:
        was_peer_recovering = False
        while True:
            await asyncio.sleep(_PEER_POLL_INTERVAL_S)
            statuses = await self._peers.list_statuses(CALL_TIMEOUT_S)
            self._is_peer_lagging = any(status.apply_delay_ms >= SKIP_LAG_MS for status in statuses)
            is_peer_recovering = any(status.role == "recovering" for status in statuses)
            if is_peer_recovering and not was_peer_recovering:
                # The next snapshot is worth any cost, since that peer starts from the last one.
                self._duration_s = 0.0
            was_peer_recovering = is_peer_recovering
            has_diverged_peer = any(status.role == "diverged" for status in statuses)
            if has_diverged_peer and self._copied_snapshot == self._state.log.snapshot:
                # It may be that peer's, and have its error.
                self._corrupt_snapshot = self._copied_snapshot

    async def _update_snapshot(self) -> None:
        core, leader = self._core, self._core.node.leader
        if self._request is not None:
            await self._take_requested_snapshot(self._request)
            return
        if self._corrupt_snapshot == self._state.log.snapshot:
            if core.is_snapshot_due(0):
                await self._fork_snapshot()
            return
        # A fork would wait for a stalled applier, and delay the next skip.
        if await self._skip_entries() or (leader is None and core.is_applier_stalled):
            return
        # In proportion to the snapshot's size, which bounds write amplification.
        limit_bytes = max(self._min_interval_bytes, self.snapshot_bytes)
        due_bytes = limit_bytes if leader is None else int(_REQUEST_SHARE_OF_LIMIT * limit_bytes)
        slack_factor = self._slack_factor if leader is None else 1
        # A new snapshot would restart a peer's copy of the current one.
        is_sending = leader is not None and leader.is_sending_snapshot
        is_sending |= time.monotonic() < self._served_until
        is_catching_up = core.jobs.backlog_bytes > EARLY_SNAPSHOT_LOG_BYTES
        if not (is_sending or is_catching_up) and self._is_early_snapshot_cheap(slack_factor):
            due_bytes = min(due_bytes, EARLY_SNAPSHOT_LOG_BYTES)
        if not core.is_snapshot_due(due_bytes):
            return
        is_small = self.snapshot_bytes + core.count_log_bytes() < LARGE_STATE_BYTES
        # At the upgrade barrier, a fork delays no command.
        if leader is None or is_small or core.is_at_barrier or _lacks_snapshot_source(leader):
            await self._fork_snapshot()
            return
        started_at = time.monotonic()
        if await self._copy_snapshot() or await self._request_snapshots(leader):
            return
        # A fork's cost follows the state's size, so only a large one lets the log pass its limit.
        base_bytes = max(self.snapshot_bytes, self._min_interval_bytes // _SMALL_SNAPSHOT_DIVISOR)
        is_overdue = core.count_log_bytes() >= MAX_SNAPSHOT_DEFERRAL * base_bytes
        if is_overdue and core.is_snapshot_due(limit_bytes):
            await self._fork_snapshot()
        else:
            await asyncio.sleep(max(_COPY_RETRY_INTERVAL_S, time.monotonic() - started_at))

    def _is_early_snapshot_cheap(self, slack_factor: int) -> bool:
        is_needed = self._is_peer_lagging
        pause_s = (time.monotonic() - self._stored_at) / self._pause_factor
        pause_s /= 1 if is_needed else slack_factor
        max_share = MAX_NEEDED_SNAPSHOT_TIME_SHARE if is_needed else MAX_EARLY_SNAPSHOT_TIME_SHARE
        return pause_s >= max(MIN_EARLY_SNAPSHOT_PAUSE_S, self._duration_s / max_share)

    async def _fork_snapshot(self) -> list[bytes]:
        """Return the digests of its chunks."""
        started_at, digests = time.monotonic(), list[bytes]()
        chunks = read_snapshot_chunks(self._applier.open_snapshot_pipe(self._timeout_s))
        snapshot, job = self._core.start_snapshot()
        self._applier.send_job(job)
        await self._store_snapshot(snapshot, _collect_digests(chunks, digests), started_at)
        return digests

    async def _take_requested_snapshot(self, request: Request) -> None:
        core, digests = self._core, list[bytes]()
        index, deadline = core.jobs.stop_index or 0, time.monotonic() + SKIP_LAG_MS / 1000
        try:
            while core.jobs.sent_index < index and time.monotonic() < deadline:
                await asyncio.sleep(POLL_INTERVAL_S / 10)
            # No job is taken before the fork's.
            core.jobs.stop_index = None
            is_new = core.jobs.sent_index == index > self._state.log.snapshot.index
            if is_new and core.node.leader is None and not core.is_state_disputed:
                digests = await self._fork_snapshot()
                self._slack_factor = _REQUESTED_SNAPSHOT_SLACK
        finally:
            self._request = None
            if digests:
                request.reply(msgspec.msgpack.encode(digests))
            else:
                request.refuse(RefusedError(Reason.UNAVAILABLE, f"no snapshot at index {index}"))

    async def _request_snapshots(self, leader: Leader) -> bool:
        """Have both followers take one at the same index. Return whether both have."""
        core, started_at, index = self._core, time.monotonic(), self._state.log.last_index
        is_possible = core.node.leader is leader and _has_two_snapshot_sources(leader)
        if not is_possible or started_at < self._next_request_at:
            return False
        core.max_follower_lag_ms = leader.follower_apply_lag_ms
        replies = await self._peers.request_snapshots(index, _COPY_TIMEOUT_S)
        duration_s = self._request_duration_s = time.monotonic() - started_at
        # This bounds the followers' forks while no copy succeeds.
        pause_s = max(RETRY_INTERVAL_S, duration_s / MAX_NEEDED_SNAPSHOT_TIME_SHARE)
        self._next_request_at = started_at + pause_s
        if len(replies) < len(leader.followers):
            return False
        self._fork_lag_ends_at = started_at + _FORK_LAG_DURATION_FACTOR * duration_s
        if replies[0] == replies[1]:
            self._agreed_index, self._agreed_digests = index, replies[0]
        else:
            _logger.warning("the followers' snapshots at index %d differ", index)
            if core.is_snapshot_due(0):
                await self._fork_snapshot()
        return True

    async def _copy_snapshot(self) -> bool:
        """Store the snapshot on which both followers agree, and return whether that succeeded."""
        log, index = self._state.log, self._agreed_index
        for peer_index in self._state.config.peer_indexes:
            if not log.snapshot.index < index <= self._core.jobs.sent_index:
                break
            snapshot = log.describe_snapshot(index)
            try:
                async with asyncio.timeout(_COPY_TIMEOUT_S):
                    chunks = await self._fetch_chunks(peer_index, snapshot)
                digests = await asyncio.to_thread(list, map(compute_digest, chunks))
                if digests != self._agreed_digests:
                    raise UnavailableError("its chunks have other digests than it has reported")
            except (RefusedError, UnavailableError, TimeoutError) as error:
                _logger.debug("cannot copy the snapshot of node %d: %r", peer_index, error)
                continue
            await self._store_snapshot(
                snapshot, chunks, time.monotonic() - self._request_duration_s
            )
            self._copied_snapshot, self._next_request_at = log.snapshot, 0.0
            _logger.info("copied the snapshot at index %d from node %d", index, peer_index)
            return True
        return False

    async def _skip_entries(self) -> bool:
        """Adopt a peer's snapshot if this follower lags far behind it, and return whether so."""
        state, jobs = self._state, self._core.jobs
        lag_ms = max(state.apply_lag_ms, jobs.apply_delay_ms)
        is_lagging = self._core.node.follower is not None and lag_ms >= SKIP_LAG_MS
        if not is_lagging or time.monotonic() < self._next_skip_at:
            return False
        self._next_skip_at = time.monotonic() + _COPY_RETRY_INTERVAL_S
        statuses = await self._peers.list_statuses(CALL_TIMEOUT_S)
        # Of equal snapshots, a follower's leaves the leader's link to replication.
        status = max(statuses, key=lambda s: (s.snapshot_index, s.role != "leader"), default=None)
        log, first_index = state.log, max(state.log.snapshot.index, jobs.sent_index)
        if (
            status is None
            or not first_index < (index := status.snapshot_index) <= state.commit_index
        ):
            return False
        if log.count_bytes(first_index, index) < MIN_SKIPPED_SHARE * status.snapshot_bytes:
            return False
        snapshot = log.describe_snapshot(index)
        try:
            chunks = await self._fetch_chunks(
                status.node_index, snapshot, allows_unconfirmed=lag_ms >= UNCONFIRMED_SKIP_LAG_MS
            )
        except (RefusedError, UnavailableError) as error:
            _logger.debug("cannot copy the snapshot of node %d: %r", status.node_index, error)
            return False
        await self._store_snapshot(snapshot, chunks, time.monotonic())
        jobs.restore_snapshot(snapshot, chunks)
        _logger.warning("the applier lags by %d ms, and skips to index %d", lag_ms, index)
        return True

    async def _fetch_chunks(
        self, peer_index: int, snapshot: Snapshot, *, allows_unconfirmed: bool = False
    ) -> list[bytes]:
        """`snapshot` is that of this node's log, without its chunk count."""
        node, chunks, chunk_count = self._core.node, list[bytes](), 1
        role = node.leader or node.follower
        while len(chunks) < chunk_count:
            started_at = time.monotonic()
            served, chunk = await self._peers.fetch_snapshot_chunk(
                peer_index, len(chunks), allows_unconfirmed
            )
            # Under another leader, the peer may have received other bytes for the same index.
            has_same_term = role is not None and (node.leader or node.follower) is role
            if replace(served, chunk_count=0) != snapshot or not has_same_term:
                raise UnavailableError(f"the term or the snapshot {snapshot.index} has changed")
            chunks.append(chunk)
            chunk_count = served.chunk_count
            if node.leader is not None:
                await asyncio.sleep(_CHUNK_PAUSE_FACTOR * (time.monotonic() - started_at))
        return chunks

    async def _store_snapshot(
        self, snapshot: Snapshot, chunks: Iterable[bytes], started_at: float
    ) -> None:
        chunk_count = await asyncio.get_running_loop().run_in_executor(
            self._executor, self._files.write_snapshot, snapshot.index, chunks
        )
        self._stored_at = time.monotonic()
        self._duration_s = self._stored_at - started_at
        self._pause_factor, self._slack_factor = random.uniform(*_PAUSE_FACTOR_RANGE), 1
        self._state.compact_log(replace(snapshot, chunk_count=chunk_count))

    def _read_chunk(self, snapshot: Snapshot, chunk_index: int) -> bytes | None:
        if self._core.is_state_disputed:
            # A peer that copied this state would then confirm it.
            return None
        try:
            return self._files.read_chunk(snapshot, chunk_index)
        except (CorruptDataError, OSError) as error:
            if snapshot == self._state.log.snapshot != self._corrupt_snapshot:
                _logger.warning("replacing the snapshot: %s", error)
                self._corrupt_snapshot = snapshot
            return None
