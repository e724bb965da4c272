"""The leader's replication to one follower: probing, pipelining and snapshot transfer."""

from rollex.consensus.messages import AppendReply
from rollex.consensus.state import State


class Progress:
    """Sends, in order of precedence, a snapshot, a probe, or entries without awaiting replies."""

    def __init__(self, state: State, peer_index: int) -> None:
        self.peer_index = peer_index
        # These three come only from replies that the follower sent as a voter.
        self.quorum_index = 0
        self.read_round = 0
        self.heard_at_ms = state.now_ms

        self.match_index = 0
        self.applied_time_ms: int | None = None
        # As of its last reply. A follower that is down may need a snapshot, but receives none.
        self.is_receiving_snapshot = False
        self._state = state
        self._incarnation: int | None = None
        self._durable_index = 0
        self._sent_index = state.log.last_index
        self._sent_read_round = 0
        # True until the follower confirms that its log matches up to `_sent_index`.
        self._is_probing = False
        self._snapshot_progress = (0, 0)
        self._next_send_at_ms = state.now_ms

    @property
    def needs_snapshot(self) -> bool:
        return self._sent_index < self._state.log.base_index

    @property
    def is_silent(self) -> bool:
        return self._state.now_ms - self.heard_at_ms >= self._state.config.election_timeout_ms

    @property
    def apply_lag_ms(self) -> int:
        return self._state.measure_lag_ms(self.applied_time_ms)

    def handle_reply(self, reply: AppendReply) -> None:
        state = self._state
        if reply.incarnation != self._incarnation:
            # The follower restarted, perhaps with less on its disk than it had confirmed.
            self._incarnation = reply.incarnation
            self.quorum_index = self.match_index = self._durable_index = 0
        if reply.is_voter:
            self.quorum_index = max(self.quorum_index, reply.durable_index)
            self.read_round = max(self.read_round, reply.read_round)
            self.heard_at_ms = state.now_ms
        self.applied_time_ms = reply.applied_time_ms
        self.match_index = max(self.match_index, reply.match_index)
        self._durable_index = max(self._durable_index, reply.durable_index)

        if reply.conflict_hint is not None:
            index = state.log.find_possible_match(reply.conflict_hint)
            # While probing, a hint that is no lower answers an earlier `Append`.
            if index < self._sent_index:
                self._sent_index, self._is_probing = index, True
                self._next_send_at_ms = state.now_ms
        elif reply.match_index >= self._sent_index:
            self._sent_index, self._is_probing = reply.match_index, False
        self.is_receiving_snapshot = self.needs_snapshot
        snapshot_progress = (reply.snapshot_index, reply.chunk_count)
        if self.needs_snapshot and snapshot_progress != self._snapshot_progress:
            self._snapshot_progress = snapshot_progress
            self._next_send_at_ms = state.now_ms

    def send_messages(self, read_round: int) -> None:
        state, config = self._state, self._state.config
        is_due = state.now_ms >= self._next_send_at_ms
        if self.needs_snapshot:
            if is_due:
                state.send(self.peer_index, state.build_chunk(*self._snapshot_progress))
                self._next_send_at_ms = state.now_ms + config.retry_interval_ms
            return
        is_due |= read_round > self._sent_read_round
        while (can_send_entries := self._can_send_entries()) or is_due:
            max_bytes = config.max_append_bytes if can_send_entries else 0
            append = state.build_append(self._sent_index, max_bytes, read_round)
            state.send(self.peer_index, append)
            self._sent_index += len(append.entries)
            self._sent_read_round = read_round
            self._next_send_at_ms = state.now_ms + config.heartbeat_interval_ms
            is_due = False

    def _can_send_entries(self) -> bool:
        log = self._state.log
        if self._is_probing or self._sent_index == log.last_index:
            return False
        if self._durable_index < log.base_index:
            return False
        inflight_bytes = log.count_bytes(self._durable_index, self._sent_index)
        return inflight_bytes < self._state.config.max_inflight_bytes
