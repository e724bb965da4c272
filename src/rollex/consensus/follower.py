"""A node's replication from one leader in one term."""

from rollex.consensus.log import Position
from rollex.consensus.messages import Append, AppendReply, SnapshotChunk
from rollex.consensus.state import InconsistentLogError, State


class Follower:
    def __init__(self, state: State, leader_index: int) -> None:
        self.leader_index = leader_index
        self.heard_at_ms = state.now_ms
        self._state = state
        self._match_index = 0
        self._read_round = 0
        self._conflict_hint: Position | None = None
        self._reported_durable_index = 0
        self._is_reply_due = False

    def handle_append(self, append: Append) -> None:
        state = self._state
        self.heard_at_ms = state.now_ms
        self._check_position(append.previous)
        if (index := state.find_contradicted_index(append)) is not None:
            raise InconsistentLogError(index)
        match_index = state.accept_append(append)
        # The reply to new entries can wait for their fsync. Any other reply is needed now.
        if match_index is None or not append.entries or append.read_round > self._read_round:
            self._is_reply_due = True
        self._read_round = max(self._read_round, append.read_round)
        if match_index is None:
            self._conflict_hint = state.find_conflict_hint(append.previous)
        else:
            self._record_match(match_index, append.commit_index)

    def observe_leader(self) -> None:
        self.heard_at_ms = self._state.now_ms
        self._is_reply_due = True

    def request_reply(self) -> None:
        """Reply without waiting for an fsync, so that the leader keeps its quorum."""
        self._is_reply_due = True

    def handle_chunk(self, chunk: SnapshotChunk) -> None:
        self.observe_leader()
        self._check_position(Position(chunk.snapshot.term, chunk.snapshot.index))
        match_index = self._state.accept_chunk(chunk)
        if match_index is not None:
            self._record_match(match_index, match_index)

    def send_reply(self) -> None:
        state = self._state
        durable_index = min(self._match_index, state.durable_index)
        if not self._is_reply_due and durable_index <= self._reported_durable_index:
            return
        reply = AppendReply(
            state.node_index,
            state.term,
            state.incarnation,
            state.is_voter,
            self._read_round,
            self._match_index,
            durable_index,
            self._conflict_hint,
            *state.get_snapshot_progress(),
            state.applied_time_ms,
        )
        state.send(self.leader_index, reply)
        self._reported_durable_index = durable_index
        self._conflict_hint = None
        self._is_reply_due = False

    def _check_position(self, position: Position) -> None:
        if self._state.contradicts_commit(position):
            raise InconsistentLogError(position.log_index)

    def _record_match(self, match_index: int, leader_commit_index: int) -> None:
        state = self._state
        self._conflict_hint = None
        if match_index > self._match_index:
            self._match_index = match_index
            state.discard_partial_snapshot()
        state.commit_index = max(state.commit_index, min(leader_commit_index, self._match_index))
