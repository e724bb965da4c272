"""The client requests of one term of leadership, until they go to the applier."""

from collections import deque

import msgspec

from rollex.consensus.leader import Leader
from rollex.consensus.state import State
from rollex.ledger.client.replica_protocol import DONE, NOT_LEADER, NOT_READY, OVERLOADED
from rollex.ledger.replica.calls import Call
from rollex.ledger.replica.jobs import JobQueue

MAX_LONG_POLL_COUNT = 4096
MAX_QUEUED_COUNT = 65_536
MAX_QUEUED_BYTES = 64 * 2**20


class LeaderRequests:
    """A long poll is watched until it is ready. Then a command is proposed, or a query confirmed.

    Commands are proposed in order of arrival. Each client has few in flight, so no load of
    acknowledgements can starve the seals and verdicts that free capacity.
    """

    def __init__(self, leader: Leader, state: State, jobs: JobQueue) -> None:
        self.leader = leader
        self._state = state
        self._jobs = jobs
        # By watch ID, each with the time at which it expires.
        self._long_polls: dict[int, tuple[Call, int]] = {}
        self._commands: deque[Call] = deque()
        self.queued_bytes = 0
        self.has_urgent_command = False
        # By log index. The entry is that call's command, because a leader never replaces entries.
        self.proposed_calls: dict[int, Call] = {}
        self._reads: deque[tuple[int, Call]] = deque()

    def add_call(self, call: Call) -> None:
        if call.wait_ms == 0 and call.is_final:
            self._enqueue_call(call)
        elif len(self._long_polls) < MAX_LONG_POLL_COUNT:
            self._long_polls[self._jobs.add_watch(call)] = (call, self._state.now_ms + call.wait_ms)
        else:
            call.responder.reply(OVERLOADED)

    def release_long_polls(self, watch_ids: list[int]) -> None:
        for watch_id in watch_ids:
            if (poll := self._long_polls.pop(watch_id, None)) is not None:
                self._enqueue_call(poll[0])

    def expire_long_polls(self) -> None:
        now_ms = self._state.now_ms
        for watch_id in [key for key, (_, at_ms) in self._long_polls.items() if at_ms <= now_ms]:
            call = self._end_long_poll(watch_id)
            if call.is_final:
                self._enqueue_call(call)
            else:
                call.responder.reply(NOT_READY)

    def propose_commands(self) -> list[Call]:
        """Return the calls that were proposed."""
        calls = []
        while self.leader.can_propose and self._commands:
            calls.append(call := self._commands.popleft())
            self.queued_bytes -= len(call.encoded_message)
            self.proposed_calls[self.leader.propose(call.encoded_message)] = call
        self.has_urgent_command &= bool(self._commands)
        return calls

    def defer_commands(self) -> None:
        """Have the clients of the queued commands try again later."""
        while self._commands:
            self._commands.popleft().responder.reply(OVERLOADED)
        self.queued_bytes = 0

    def release_reads(self) -> None:
        while self._reads and self._reads[0][0] <= self.leader.confirmed_read_round:
            call = self._reads.popleft()[1]
            if self._can_answer_position(call):
                call.responder.reply(DONE, msgspec.msgpack.encode(self._jobs.run_position))
            else:
                self._jobs.add_query(call)

    def redirect_calls(self) -> None:
        """Send every client to the next leader."""
        for call in (
            *map(self._end_long_poll, list(self._long_polls)),
            *self._commands,
            *[call for _, call in self._reads],
            *self.proposed_calls.values(),
        ):
            call.responder.reply(NOT_LEADER)

    def _can_answer_position(self, call: Call) -> bool:
        """Whether `call` reads the run's position, and need not wait behind the applier's jobs.

        An entry of this term shows to no client before its report. So the last report is as new as
        any answer that a client has had, once it covers the earlier terms.
        """
        return (
            call.reading_cell_index is not None
            and call.reading_cell_index not in self._jobs.abandoned_cell_indexes
            and self.leader.has_applied_earlier_terms(self._jobs.applied_index)
        )

    def _end_long_poll(self, watch_id: int) -> Call:
        self._jobs.end_watch(watch_id)
        return self._long_polls.pop(watch_id)[0]

    def _enqueue_call(self, call: Call) -> None:
        queued_count = len(self._commands) + len(self._reads) + self._jobs.query_count
        if queued_count >= MAX_QUEUED_COUNT or self.queued_bytes >= MAX_QUEUED_BYTES:
            call.responder.reply(OVERLOADED)
        elif call.is_query:
            self._reads.append((self.leader.request_read(), call))
        else:
            self.queued_bytes += len(call.encoded_message)
            self._commands.append(call)
            self.has_urgent_command |= call.is_urgent
