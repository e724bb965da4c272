"""When a leader transfers leadership, and to which node. It has no I/O and reads no clock.

A leader that is *blocked*, by its disk, its applier or its link to cell 0, transfers at once.
For one that is only *slow*, or that only some clients cannot reach, a transfer costs a pause, so
those back off exponentially (journal/slow-leader.md).
"""

from collections import Counter
from collections.abc import Sequence
from typing import NamedTuple

from rollex.consensus.config import Config
from rollex.consensus.leader import Leader
from rollex.consensus.node import Node
from rollex.consensus.progress import Progress
from rollex.consensus.state import State
from rollex.ledger.client.replica_protocol import NodeStatus
from rollex.protocol.roles import Role

# The interval from one transfer by a slow leader to the next one by the same node.
FIRST_BACKOFF_MS = 8000
BACKOFF_FACTOR = 4
MAX_BACKOFF_MS = 300_000
# A follower whose applier lags by more is the second choice, since it would answer late.
MAX_SUCCESSOR_LAG_MS = 1000

SPEED_SAMPLE_INTERVAL_S = 0.25
# An applier that is less busy than this has no queue worth a transfer's pause.
MIN_BUSY_SHARE = 0.5
# On equal machines a leader is slower too, since it encodes results and gets smaller jobs.
MIN_SPEED_RATIO = 1.4
# A follower's score rises by one in each sample in which both apply, and otherwise falls by one.
MIN_SCORE = 4
# After an outage of cell 0, the nodes reconnect to it within this many samples of each other.
MIN_ROOT_SILENCE_SAMPLES = 6
# Delayed heartbeats still prevent an election, while clients take the leader for unreachable.
SLOW_ROUND_TRIP_S = 0.25
FAST_ROUND_TRIP_S = SLOW_ROUND_TRIP_S / 2
SLOW_LINK_TIMEOUT_MS = 2000
MAX_ROUND_TRIP_S = 30.0
# A client that looks for the leader asks every node about ten times a second.
CLIENT_SILENCE_TIMEOUT_S = 2.0
CLIENT_SAMPLE_INTERVAL_S = 0.5
# Over twice the timeout, so that one request of a passing command moves no leader.
MIN_CLIENT_SILENCE_SAMPLES = 10
SERVER_ROLES = (Role.GATEWAY, Role.VERIFIER, Role.LEARNER)


class Transfer(NamedTuple):
    successor_index: int
    reason: str
    is_blocked: bool
    link_delay_ms: int = 0


class TransferPolicy:
    def __init__(self, node: Node) -> None:
        self._node = node
        self._backoff_ms = FIRST_BACKOFF_MS
        self._backoff_ends_at_ms = 0
        self._start_term(None)

    def _start_term(self, leader: Leader | None) -> None:
        state = self._node.state
        self._leader, self._term_started_at_ms, self._retry_at_ms = leader, state.now_ms, 0
        self._term_start_time_ms = state.log.get_entry(state.log.last_index).time_ms
        self._disk, self._speeds = _DiskMonitor(state), _SpeedMonitor(state.config)
        # By follower, the consecutive samples in which it reached the root and this node did not.
        self._root_scores: dict[int, int] = {}
        # The same for the samples in which a role reached that follower and not this node.
        self._client_scores: dict[int, int] = {}
        self._link = _LinkMonitor(state)

    def compare_client_links(self, own: NodeStatus, peers: Sequence[NodeStatus]) -> None:
        """Call it every `CLIENT_SAMPLE_INTERVAL_S` on a leader."""
        self._client_scores = {
            peer.node_index: self._client_scores.get(peer.node_index, 0) + 1
            for peer in peers
            if {*peer.client_roles} - {*own.client_roles} and _is_ready_follower(peer, own)
        }

    def compare_peer_links(
        self, own: NodeStatus, peers: Sequence[NodeStatus], duration_s: float
    ) -> None:
        """Call it periodically. `peers` took `duration_s`, and may be empty if `own` is fast."""
        self._link.add_sample(own, peers, duration_s)

    def compare_root_links(self, own: NodeStatus, peers: Sequence[NodeStatus]) -> None:
        """Call it every `SPEED_SAMPLE_INTERVAL_S` on a leader outside cell 0."""
        self._root_scores = {
            peer.node_index: self._root_scores.get(peer.node_index, 0) + 1
            for peer in peers
            if own.is_root_silent and not peer.is_root_silent and _is_ready_follower(peer, own)
        }

    def compare_speeds(self, own: NodeStatus, peers: Sequence[NodeStatus]) -> None:
        """Call it every `SPEED_SAMPLE_INTERVAL_S` on a leader whose peers are other machines."""
        self._speeds.add_sample(own, peers)

    def start_due_transfer(self, apply_stall_ms: int) -> Transfer | None:
        """Call it after each `Node.advance_time`."""
        leader, state = self._node.leader, self._node.state
        if leader is not self._leader:
            self._start_term(leader)
        if leader is None:
            return None
        self._disk.measure_lag(leader.follower_durable_index)
        transfer = self._find_transfer(leader, apply_stall_ms)
        if transfer is None or state.now_ms < self._retry_at_ms:
            return None
        if not transfer.is_blocked:
            if state.now_ms < self._backoff_ends_at_ms:
                return None
            if state.now_ms > self._backoff_ends_at_ms + MAX_BACKOFF_MS:
                self._backoff_ms = FIRST_BACKOFF_MS
            self._backoff_ends_at_ms = state.now_ms + self._backoff_ms
            self._backoff_ms = min(BACKOFF_FACTOR * self._backoff_ms, MAX_BACKOFF_MS)
        # A transfer that fails blocks proposals for one election timeout.
        self._retry_at_ms = state.now_ms + 2 * state.config.election_timeout_ms
        self._retry_at_ms += transfer.link_delay_ms
        leader.start_transfer(transfer.successor_index, transfer.link_delay_ms)
        return transfer

    def _find_transfer(self, leader: Leader, apply_stall_ms: int) -> Transfer | None:
        state, config = self._node.state, self._node.state.config

        def rank_by_readiness(follower: Progress) -> tuple[bool, bool]:
            return follower.is_silent, follower.apply_lag_ms > MAX_SUCCESSOR_LAG_MS

        def rank_in_rotation(follower: Progress) -> tuple[bool, bool, int]:
            offset = (follower.peer_index - state.node_index) % config.node_count
            return *rank_by_readiness(follower), offset

        if min(apply_stall_ms, state.now_ms - self._term_started_at_ms) > config.max_apply_stall_ms:
            # The successor's applier may be stalled too, so repeats must reach every node.
            successor = min(leader.followers.values(), key=rank_in_rotation)
            return Transfer(successor.peer_index, "this node's applier is stalled", is_blocked=True)
        if (successor_index := self._find_current_follower(leader)) is not None:
            return Transfer(successor_index, "this node's applier is behind", is_blocked=True)
        if self._disk.slow_ms >= config.slow_disk_timeout_ms:
            successor = min(
                leader.followers.values(), key=lambda f: (*rank_by_readiness(f), -f.quorum_index)
            )
            is_blocked = self._disk.lag_ms >= config.slow_disk_timeout_ms
            return Transfer(successor.peer_index, "this node's disk delays commits", is_blocked)
        for index, score in self._root_scores.items():
            if score >= MIN_ROOT_SILENCE_SAMPLES:
                return Transfer(index, "this node cannot reach cell 0", is_blocked=True)
        for index, score in self._client_scores.items():
            if score >= MIN_CLIENT_SILENCE_SAMPLES:
                return Transfer(index, "some servers reach only that node", is_blocked=False)
        if (node_index := self._speeds.faster_index) is not None:
            return Transfer(node_index, "that node applies entries faster", is_blocked=False)
        return self._link.transfer

    def _find_current_follower(self, leader: Leader) -> int | None:
        """Return a follower that could answer sooner, while this node applies earlier terms.

        The longest log wins an election, however little of it is applied.
        """
        if (own_time_ms := self._node.state.applied_time_ms) is None:
            return None
        min_time_ms = own_time_ms + MAX_SUCCESSOR_LAG_MS
        if min_time_ms >= self._term_start_time_ms:
            return None
        times_ms = {
            index: follower.applied_time_ms or 0
            for index, follower in leader.followers.items()
            if follower.quorum_index > 0 and not follower.is_silent
        }
        index = max(times_ms, key=times_ms.__getitem__, default=None)
        return index if index is not None and times_ms[index] > min_time_ms else None


def has_slow_links(status: NodeStatus) -> bool:
    return status.peer_round_trip_s is None or status.peer_round_trip_s >= SLOW_ROUND_TRIP_S


def _is_ready_follower(peer: NodeStatus, leader: NodeStatus) -> bool:
    return (peer.role, peer.term, peer.waiting_reason) == ("follower", leader.term, None)


class _LinkMonitor:
    """The leader's link is slow if it reaches both peers slowly, and they reach each other fast."""

    def __init__(self, state: State) -> None:
        self.transfer: Transfer | None = None
        self._state = state
        self._slow_since_ms: int | None = None

    def add_sample(self, own: NodeStatus, peers: Sequence[NodeStatus], duration_s: float) -> None:
        self.transfer = None
        indexes = [
            peer.node_index
            for peer in peers
            if _is_ready_follower(peer, own)
            and not peer.is_root_silent
            and peer.peer_round_trip_s is not None
            and peer.peer_round_trip_s <= FAST_ROUND_TRIP_S
        ]
        is_slow = has_slow_links(own) and duration_s >= SLOW_ROUND_TRIP_S
        if not (is_slow and indexes and len(peers) == len(self._state.config.peer_indexes)):
            self._slow_since_ms = None
        elif self._slow_since_ms is None:
            self._slow_since_ms = self._state.now_ms
        elif self._state.now_ms - self._slow_since_ms >= SLOW_LINK_TIMEOUT_MS:
            # The successor's confirmation takes one round trip, and the request to campaign more.
            delay_ms = round(2000 * duration_s)
            self.transfer = Transfer(indexes[0], "this node's network is slow", False, delay_ms)


class _DiskMonitor:
    """Measures how far the leader's fsyncs trail a follower's."""

    def __init__(self, state: State) -> None:
        self._state = state
        # An index that a follower had fsynced before this node, and when that became known.
        self._lag: tuple[int, int] | None = None
        self._slow_since_ms: int | None = None

    @property
    def lag_ms(self) -> int:
        return 0 if self._lag is None else self._state.now_ms - self._lag[1]

    @property
    def slow_ms(self) -> int:
        """For how long every fsync, including the current one, has been late."""
        if self._slow_since_ms is None or self.lag_ms <= self._state.config.slow_disk_lag_ms:
            return 0
        return self._state.now_ms - self._slow_since_ms

    def measure_lag(self, follower_index: int) -> None:
        state = self._state
        is_late = self.lag_ms > state.config.slow_disk_lag_ms
        if is_late and self._slow_since_ms is None:
            self._slow_since_ms = state.now_ms
        if self._lag is not None and state.durable_index < self._lag[0]:
            return
        if follower_index < state.durable_index or (self._lag is not None and not is_late):
            self._slow_since_ms = None
        self._lag = (follower_index, state.now_ms) if follower_index > state.durable_index else None


class _SpeedMonitor:
    """Every node applies the same entries, so the time per entry compares their machines."""

    def __init__(self, config: Config) -> None:
        self.faster_index: int | None = None
        self._max_fsync_lag_s = config.slow_disk_lag_ms / 1000
        self._previous_statuses: dict[int, NodeStatus] = {}
        self._scores: Counter[int] = Counter()

    def add_sample(self, own: NodeStatus, peers: Sequence[NodeStatus]) -> None:
        entry_times_s, scores = self._list_faster_followers(own, peers), self._scores
        self._previous_statuses = {status.node_index: status for status in (own, *peers)}
        for index in {*scores, *entry_times_s}:
            score = scores[index] + (1 if index in entry_times_s else -1)
            scores[index] = min(max(0, score), MIN_SCORE)
        candidates = [index for index in entry_times_s if scores[index] == MIN_SCORE]
        self.faster_index = min(candidates, key=entry_times_s.__getitem__, default=None)

    def _list_faster_followers(
        self, own: NodeStatus, peers: Sequence[NodeStatus]
    ) -> dict[int, float]:
        """Return, by node index, the time per entry of each follower that qualifies."""
        previous = self._previous_statuses.get(own.node_index)
        own_time_s = self._measure_entry_time_s(own)
        if previous is None or own_time_s is None:
            return {}
        entries_per_s = (own.applied_index - previous.applied_index) / (
            own.uptime_s - previous.uptime_s
        )
        if entries_per_s * own_time_s < MIN_BUSY_SHARE:
            return {}
        return {
            peer.node_index: time_s
            for peer in peers
            if _is_ready_follower(peer, own)
            and not peer.is_root_silent
            and peer.applied_index >= previous.applied_index
            and peer.last_index - peer.durable_index <= self._max_fsync_lag_s * entries_per_s
            and (time_s := self._measure_entry_time_s(peer)) is not None
            and MIN_SPEED_RATIO * time_s <= own_time_s
        }

    def _measure_entry_time_s(self, status: NodeStatus) -> float | None:
        """Return None if the node applied nothing or has restarted."""
        previous = self._previous_statuses.get(status.node_index, status)
        entry_count = status.applied_index - previous.applied_index
        duration_s = status.apply_time_s - previous.apply_time_s
        return duration_s / entry_count if entry_count > 0 and duration_s > 0 else None
