"""Divides the operator's egress: grants turns at it, at its rate, in the order of their worth."""

import asyncio
import heapq
import itertools
import math
import statistics
import time
from collections.abc import Iterable, Sequence
from dataclasses import dataclass

from rollex.protocol.manifests import Artifact
from rollex.protocol.swarm import DownloadGrant, GrantEnded, Priority
from rollex.weights.swarm import pieces
from rollex.weights.swarm.joins import JoinQueue
from rollex.weights.swarm.member import MAX_RATE_RATIO, Member, Reach
from rollex.weights.swarm.pieces import Catalog, count_pieces
from rollex.weights.swarm.tokens import create_token

# Grants go out until a root has this much work ahead of it, and one grant is at most this long.
_MAX_BACKLOG_S = 0.2
_MAX_GRANT_S = 0.5
# A new delta starts with this many copies, spread piece by piece over workers that upload.
_SEED_COPY_COUNT = 6
# They take at most this share of the egress, on which workers that cannot punch depend.
_MAX_SEED_SHARE = 0.5
# Whatever the share, every piece has to leave the operator once.
_MIN_SEED_COPY_COUNT = 1.1
_MIN_SEED_RECEIVER_COUNT = 8
# Each uploader gets one seed grant in proportion to its rate, and all of them cover the delta up to
# this many times. A piece that no uploader has would come from the operator for every worker.
_SEED_COVERAGE = 3
# Uploaders that are still busy with an older file get up to this many of them. Otherwise nobody
# could get ahead of those, and the whole fleet would fall behind together.
_FORWARDED_COPY_COUNT = 2
# A worker with peers takes at most this share of a file, or this much time, in one grant.
_MAX_SHARE_WITH_PEERS = 0.3
_MIN_GRANT_S = 0.002
# A worker whose peers have not delivered in this share of a step depends on the operator too.
_LATE_SHARE_OF_STEP = 0.75
_DEPENDENT_RANK_FACTOR = 64.0
_SEED_RANK_FACTOR = 1e6
_RELAY_RETRY_S = 60.0
_RANK_LIFETIME_S = 1.0
_MIN_TIMER_S = 0.02


@dataclass(eq=False, slots=True)
class Root:
    """A source that has every file: a relay or, if `url` is empty, this gateway process."""

    url: str
    bytes_per_s: float
    # When the bytes granted so far should have left, and those whose grant has not ended.
    idle_at: float = 0.0
    outstanding_bytes: int = 0


class GrantQueue:
    """`roots[0]` is the gateway. `token_key` signs the tokens for the other roots."""

    def __init__(self, roots: Sequence[Root], catalog: Catalog) -> None:
        self.token_key = bytes(32)
        self.joins = JoinQueue(catalog, sum(root.bytes_per_s for root in roots))
        self._roots = roots
        self._catalog = catalog
        self._step_s = math.inf
        self._seed_count = self._forwarded_count = 0
        self._seed_piece_counts: dict[Member, int] = {}
        self._forwarders: dict[Member, None] = {}
        # Grants cover a file in rotation, so that all pieces are equally common among peers.
        self._offsets: dict[bytes, int] = {}
        self._grants: dict[Member, tuple[Root, DownloadGrant]] = {}
        # Each waiting member's sequence number. A heap entry with another number is obsolete.
        self._waiting: dict[Member, int] = {}
        self._heap: list[tuple[float, float, int, Member]] = []
        self._sequence = itertools.count()
        self._ranked_at = 0.0
        self._timer: asyncio.TimerHandle | None = None

    def start_version(self, step_s: float, members: Iterable[Member]) -> None:
        delta = self._catalog.newest_delta
        self._step_s, self._offsets, self._ranked_at = step_s, {}, 0.0
        self._seed_count = self._forwarded_count = 0
        if delta is not None:
            step_bytes = step_s * sum(root.bytes_per_s for root in self._roots)
            copy_count = _MAX_SEED_SHARE * step_bytes / max(1, delta.file.size)
            copy_count = min(max(copy_count, _MIN_SEED_COPY_COUNT), _SEED_COPY_COUNT)
            self._seed_count = round(copy_count * count_pieces(delta))
            self._forwarded_count = _FORWARDED_COPY_COUNT * count_pieces(delta)
            self._seed_piece_counts = _divide_seeds(
                members, min(_SEED_COVERAGE, copy_count), count_pieces(delta)
            )
        self._forwarders.clear()

    def add_forwarder(self, member: Member, index_digest: bytes) -> None:
        is_newest = self._catalog.artifacts.get(index_digest) is self._catalog.newest_delta
        if is_newest and self._forwarded_count > 0 and _can_spread(member):
            self._forwarders[member] = None
            self._issue_grants()

    def add_request(self, member: Member, index_digest: bytes) -> None:
        if index_digest != member.index_digest:
            member.index_digest, member.started_at = index_digest, time.monotonic()
        self._queue_member(member)

    def cancel_request(self, member: Member) -> None:
        member.index_digest = None
        self._waiting.pop(member, None)

    def end_grant(self, member: Member, report: GrantEnded) -> None:
        if member not in self._grants:
            return
        (root, grant), now = self._grants.pop(member), time.monotonic()
        root.outstanding_bytes -= grant.byte_count
        root.idle_at -= min(report.unused_byte_count, grant.byte_count) / root.bytes_per_s
        # A root that is faster than its stated rate gets more grants.
        root.idle_at = min(root.idle_at, now + root.outstanding_bytes / root.bytes_per_s)
        if report.has_relay_failed and root.url:
            member.relay_failure_times[root.url] = now
        if member in self._waiting:
            self._queue_member(member)
        else:
            self._issue_grants()

    def close(self) -> None:
        self._waiting.clear()
        self._forwarders.clear()

    def _queue_member(self, member: Member) -> None:
        self._waiting[member] = next(self._sequence)
        heapq.heappush(self._heap, self._create_entry(member))
        self._issue_grants()

    def _create_entry(self, member: Member) -> tuple[float, float, int, Member]:
        """Among equal ranks, the first to start a file comes first, or all would finish last."""
        return -self._compute_rank(member), member.started_at, self._waiting[member], member

    def _compute_rank(self, member: Member) -> float:
        if (artifact := self._catalog.artifacts.get(member.index_digest or b"")) is None:
            return 0.0
        file = artifact.file
        rank = self._catalog.compute_rank(file.index_digest, member.value)
        if member.granted_bytes.get(file.index_digest, 0) >= pieces.MAX_COPY_COUNT * file.size:
            return rank * pieces.EXCESS_RANK_FACTOR
        if self._is_seed(member, artifact):
            return rank * _SEED_RANK_FACTOR
        is_late = time.monotonic() - member.started_at > _LATE_SHARE_OF_STEP * self._step_s
        is_dependent = (member.is_dependent or is_late) and not member.is_standby
        return rank * _DEPENDENT_RANK_FACTOR if is_dependent else rank

    def _is_seed(self, member: Member, artifact: Artifact) -> bool:
        is_seeding = self._seed_count > 0 and artifact is self._catalog.newest_delta
        is_first = artifact.file.index_digest not in member.granted_bytes
        return is_seeding and is_first and _can_spread(member)

    def _issue_grants(self) -> None:
        now = time.monotonic()
        if now > self._ranked_at + _RANK_LIFETIME_S:
            self._ranked_at = now
            self._heap = sorted(map(self._create_entry, self._waiting))
        self._seed_forwarders(now)
        self._serve_join(now)
        while self._heap and (roots := self._list_free_roots(now)):
            *_, number, member = heapq.heappop(self._heap)
            if self._waiting.get(member) != number or member in self._grants:
                continue
            if member.relay_failure_times:
                # If it is passed over, the next ranking brings it back.
                roots = _exclude_failed_relays(roots, member, now) or _exclude_failed_relays(
                    self._list_free_roots(now + _RANK_LIFETIME_S), member, now
                )
            if roots and (artifact := self._catalog.artifacts.get(member.index_digest or b"")):
                del self._waiting[member]
                self._send_grant(member, artifact, max(roots, key=lambda root: root.bytes_per_s))
        if (self._waiting or self._forwarders) and self._timer is None:
            free_at = min(root.idle_at for root in self._roots) - _MAX_BACKLOG_S
            delay_s = max(free_at - now, _MIN_TIMER_S)
            self._timer = asyncio.get_running_loop().call_later(delay_s, self._handle_timer)

    def _seed_forwarders(self, now: float) -> None:
        root, delta = self._roots[0], self._catalog.newest_delta
        while self._forwarders and delta and root.idle_at < now + _MAX_BACKLOG_S:
            member = max(self._forwarders, key=lambda each: each.upload_value)
            del self._forwarders[member]
            if member not in self._grants and self._is_seed(member, delta):
                self._send_grant(member, delta, root)
                self._forwarded_count -= self._seed_piece_counts.get(member, 1)
            if self._forwarded_count <= 0:
                self._forwarders.clear()

    def _serve_join(self, now: float) -> None:
        if not (roots := self._list_free_roots(now)):
            return
        artifacts = self._catalog.artifacts
        candidates = (
            member
            for member in self._waiting
            if member not in self._grants and member.index_digest in artifacts
        )
        if (member := self.joins.find_due_member(candidates, now)) is None:
            return
        roots = _exclude_failed_relays(roots, member, now) or [
            min(_exclude_failed_relays(self._roots, member, now), key=lambda root: root.idle_at)
        ]
        del self._waiting[member]
        root = max(roots, key=lambda root: root.bytes_per_s)
        self._send_grant(member, artifacts[member.index_digest or b""], root, is_reserved=True)

    def _handle_timer(self) -> None:
        self._timer = None
        self._issue_grants()

    def _list_free_roots(self, now: float) -> list[Root]:
        return [root for root in self._roots if root.idle_at < now + _MAX_BACKLOG_S]

    def _send_grant(
        self, member: Member, artifact: Artifact, root: Root, *, is_reserved: bool = False
    ) -> None:
        digest, size = artifact.file.index_digest, max(1, artifact.file.size)
        offset, piece_bytes = self._offsets.get(digest, 0), size / count_pieces(artifact)
        if self._is_seed(member, artifact):
            # A forwarder fetches one run of pieces, so its grant must not wrap around.
            max_count = round((size - offset) / piece_bytes) or count_pieces(artifact)
            piece_count = min(self._seed_piece_counts.get(member, 1), max_count)
            priority = Priority.FORWARDED
            self._seed_count -= piece_count
        else:
            # At a lower priority, a busy root would send a join less than its reserved rate.
            priority = Priority.FORWARDED if is_reserved else self._choose_priority(artifact)
            share = _MAX_SHARE_WITH_PEERS if member.sources else 1.0
            grant_s = min(max(share * size / root.bytes_per_s, _MIN_GRANT_S), _MAX_GRANT_S)
            piece_count = max(1, round(min(grant_s * root.bytes_per_s, size) / piece_bytes))
        byte_count = round(piece_count * piece_bytes)
        self._offsets[digest] = (offset + byte_count) % size
        token = create_token(self.token_key, member.worker_id, digest) if root.url else ""
        grant = DownloadGrant(digest, offset, byte_count, priority, root.url, token)
        self._grants[member] = root, grant
        member.granted_bytes[digest] = member.granted_bytes.get(digest, 0) + byte_count
        root.idle_at = max(root.idle_at, time.monotonic()) + byte_count / root.bytes_per_s
        root.outstanding_bytes += byte_count
        if is_reserved:
            self.joins.charge_bytes(member, byte_count, time.monotonic())
        member.send(grant)

    def _choose_priority(self, artifact: Artifact) -> Priority:
        if artifact.base_version is None:
            return Priority.BULK
        return Priority.NEWEST if artifact is self._catalog.newest_delta else Priority.CATCH_UP


def _exclude_failed_relays(roots: Iterable[Root], member: Member, now: float) -> list[Root]:
    times = member.relay_failure_times
    return [root for root in roots if now >= times.get(root.url, -math.inf) + _RELAY_RETRY_S]


def _can_spread(member: Member) -> bool:
    """An uploader that cannot punch reaches too few workers, so its pieces would be missed."""
    min_count = max(1, min(len(member.sources), _MIN_SEED_RECEIVER_COUNT))
    return len(member.receivers) >= min_count and member.reach is not Reach.OUTBOUND_ONLY


def _divide_seeds(
    members: Iterable[Member], copy_count: float, piece_count: int
) -> dict[Member, int]:
    """Return the pieces of each uploader's seed grant."""
    rates = {member: max(1.0, member.upload_bytes_per_s) for member in filter(_can_spread, members)}
    max_rate = MAX_RATE_RATIO * statistics.median_low(rates.values() or [0.0])
    for member, rate in rates.items():
        rates[member] = member.reliability * min(rate, max_rate)
    total_rate = sum(rates.values())
    return {
        member: math.ceil(piece_count * min(copy_count * rate / total_rate, _MAX_SHARE_WITH_PEERS))
        for member, rate in rates.items()
    }
