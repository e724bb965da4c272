"""One term of leadership: commitment, ledger time, read rounds and leadership transfer."""

from rollex.consensus.log import Entry
from rollex.consensus.messages import AppendReply, TransferLeadership
from rollex.consensus.progress import Progress
from rollex.consensus.state import State


class Leader:
    def __init__(self, state: State) -> None:
        self._state = state
        self.followers = {index: Progress(state, index) for index in state.config.peer_indexes}
        self._first_index = state.log.last_index + 1
        self._stamped_at_ms = state.now_ms
        self._read_round = 0
        self._is_read_round_open = False
        # The chosen successor, and when the transfer is abandoned.
        self._transfer: tuple[Progress, int] | None = None
        self._is_transfer_sent = False
        # While set, entries repeat the ledger time of the last one.
        self.is_time_paused = False
        self.propose(b"")

    @property
    def has_committed(self) -> bool:
        """Whether `commit_index` covers everything that earlier leaders committed."""
        return self._state.commit_index >= self._first_index

    def has_applied_earlier_terms(self, applied_index: int) -> bool:
        return applied_index >= self._first_index

    @property
    def can_propose(self) -> bool:
        state = self._state
        uncommitted_bytes = state.log.count_bytes(state.commit_index, state.log.last_index)
        return self._transfer is None and uncommitted_bytes < state.config.max_uncommitted_bytes

    @property
    def has_quorum(self) -> bool:
        heard_at_ms = self._select_quorum_value([f.heard_at_ms for f in self.followers.values()])
        return self._state.now_ms - heard_at_ms < self._state.config.quorum_timeout_ms

    @property
    def is_sending_snapshot(self) -> bool:
        return any(follower.is_receiving_snapshot for follower in self.followers.values())

    @property
    def follower_durable_index(self) -> int:
        """The index that would be committed if this node had fsynced it too."""
        return self._select_quorum_value([f.quorum_index for f in self.followers.values()])

    @property
    def follower_apply_lag_ms(self) -> int:
        """The least lag of a follower's state machine. That of a silent follower counts as 0."""
        return min(0 if f.is_silent else f.apply_lag_ms for f in self.followers.values())

    @property
    def confirmed_read_round(self) -> int:
        """Reads of this round or an earlier one may run once `commit_index` is applied."""
        if not self.has_committed:
            return 0
        return self._select_quorum_value([f.read_round for f in self.followers.values()])

    def propose(self, command: bytes) -> int:
        """Append `command`, stamped with ledger time, and return its index."""
        state, log = self._state, self._state.log
        last_time_ms = log.get_entry(log.last_index).time_ms
        max_time_ms = state.commit_time_ms + state.config.max_uncommitted_ms
        if state.applied_time_ms is not None:
            max_time_ms = min(max_time_ms, state.applied_time_ms + state.config.max_unapplied_ms)
        elapsed_ms = 0 if self.is_time_paused else state.now_ms - self._stamped_at_ms
        time_ms = min(last_time_ms + elapsed_ms, max_time_ms)
        self._stamped_at_ms = state.now_ms
        ledger_id = 0 if log.last_index else state.incarnation
        log.append_entries([Entry(state.term, max(time_ms, last_time_ms), command, ledger_id)])
        return log.last_index

    def request_read(self) -> int:
        """Return a round whose heartbeats are all sent after this call."""
        if not self._is_read_round_open:
            self._read_round += 1
            self._is_read_round_open = True
        return self._read_round

    def handle_reply(self, reply: AppendReply) -> None:
        self.followers[reply.sender].handle_reply(reply)
        self.advance_commit_index()

    def advance_commit_index(self) -> None:
        state = self._state
        index = min(self.follower_durable_index, state.durable_index)
        # Counting copies commits only entries of the current term (Raft, section 5.4.2).
        if index >= self._first_index and index > state.commit_index:
            state.commit_index = index

    def send_messages(self) -> None:
        state = self._state
        self._is_read_round_open = False
        for follower in self.followers.values():
            follower.send_messages(self._read_round)
        if self._transfer is not None and not self._is_transfer_sent:
            successor = self._transfer[0]
            if successor.match_index == state.log.last_index:
                state.send(successor.peer_index, TransferLeadership(state.node_index, state.term))
                self._is_transfer_sent = True

    def start_transfer(self, successor_index: int, link_delay_ms: int = 0) -> None:
        """Stop proposing until that node campaigns, or for an election timeout and the delay."""
        expires_at_ms = self._state.now_ms + self._state.config.election_timeout_ms + link_delay_ms
        self._transfer = (self.followers[successor_index], expires_at_ms)
        self._is_transfer_sent = False

    def expire_transfer(self) -> None:
        if self._transfer is not None and self._state.now_ms >= self._transfer[1]:
            self._transfer = None

    def _select_quorum_value(self, follower_values: list[int]) -> int:
        """Return the greatest value reached by enough followers for a quorum with this node."""
        return sorted(follower_values)[1 - self._state.config.quorum_size]
