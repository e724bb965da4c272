"""The client requests that a leader holds during one term, from arrival to reply."""

import logging
from collections import deque
from dataclasses import dataclass
from typing import Any, Protocol

import msgspec

from rollex.consensus.leader import Leader
from rollex.consensus.state import State
from rollex.exchange.machine import Exchange
from rollex.ledger.replica_protocol import DONE, NOT_LEADER, NOT_READY, OVERLOADED
from rollex.protocol.commands import Command
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.queries import Query

MAX_HELD_COUNT = 4096
MAX_QUEUED_COUNT = 65_536
MAX_QUEUED_BYTES = 64 * 2**20

_logger = logging.getLogger(__name__)


class Responder(Protocol):
    def reply(self, *parts: bytes) -> None: ...

    def refuse(self, error: RefusedError) -> None: ...


@dataclass(slots=True)
class Call:
    responder: Responder
    message: Command[Any] | Query[Any]
    encoded_message: bytes
    hold_ms: int
    # Whether to run it after `hold_ms` even if it is not ready.
    is_final: bool


class LeaderRequests:
    """A command is held, queued, proposed and then applied. A query is held and then confirmed."""

    def __init__(self, leader: Leader, state: State) -> None:
        self.leader = leader
        self._state = state
        # Each with the time at which it is released.
        self._held: list[tuple[Call, int]] = []
        self._queued: deque[Call] = deque()
        self._queued_bytes = 0
        self._proposed: dict[int, Call] = {}
        self._reads: deque[tuple[int, Call]] = deque()

    @property
    def has_queued_commands(self) -> bool:
        return bool(self._queued)

    @property
    def has_reads(self) -> bool:
        return bool(self._reads)

    def add_call(self, call: Call, exchange: Exchange) -> None:
        release_at_ms = self._state.now_ms + call.hold_ms
        if not self._release_call(call, release_at_ms, exchange):
            if len(self._held) < MAX_HELD_COUNT:
                self._held.append((call, release_at_ms))
            else:
                call.responder.reply(OVERLOADED)

    def release_held_calls(self, exchange: Exchange) -> bool:
        """Return whether any call was released."""
        held_count = len(self._held)
        self._held = [held for held in self._held if not self._release_call(*held, exchange)]
        return len(self._held) < held_count

    def propose_commands(self) -> None:
        while self._queued and self.leader.can_propose:
            call = self._queued.popleft()
            self._queued_bytes -= len(call.encoded_message)
            self._proposed[self.leader.propose(call.encoded_message)] = call

    def take_proposed_call(self, index: int) -> Call | None:
        """The entry at `index` is that call's command, because a leader never replaces entries."""
        return self._proposed.pop(index, None)

    def answer_reads(self, exchange: Exchange) -> None:
        """Call only when `exchange` has applied every committed entry."""
        while self._reads and self._reads[0][0] <= self.leader.confirmed_read_round:
            call = self._reads.popleft()[1]
            if isinstance(call.message, Query):
                _answer_query(call.responder, call.message, exchange)

    def redirect_calls(self) -> None:
        """Send every client to the next leader."""
        reads = [call for _, call in self._reads]
        held = [call for call, _ in self._held]
        for call in (*held, *self._queued, *self._proposed.values(), *reads):
            call.responder.reply(NOT_LEADER)

    def _release_call(self, call: Call, release_at_ms: int, exchange: Exchange) -> bool:
        """Return False if the call has to be held for longer."""
        is_expired = self._state.now_ms >= release_at_ms
        if (is_expired and call.is_final) or _is_ready(call.message, exchange):
            self._enqueue_call(call)
            return True
        if is_expired:
            call.responder.reply(NOT_READY)
        return is_expired

    def _enqueue_call(self, call: Call) -> None:
        queued_count = len(self._queued) + len(self._reads)
        if queued_count >= MAX_QUEUED_COUNT or self._queued_bytes >= MAX_QUEUED_BYTES:
            call.responder.reply(OVERLOADED)
        elif isinstance(call.message, Query):
            self._reads.append((self.leader.request_read(), call))
        else:
            self._queued.append(call)
            self._queued_bytes += len(call.encoded_message)


def _is_ready(message: Command[Any] | Query[Any], exchange: Exchange) -> bool:
    try:
        return exchange.is_ready(message)
    except RefusedError:
        # Running it reports the refusal from a state that is confirmed to be the latest.
        return True


def _answer_query(responder: Responder, query: Query[Any], exchange: Exchange) -> None:
    try:
        result = msgspec.msgpack.encode(exchange.query(query))
    except RefusedError as error:
        responder.refuse(error)
    except Exception as error:
        # A query changes nothing, so its failure does not have to stop the replica.
        _logger.exception("query %s failed", type(query).__name__)
        responder.refuse(RefusedError(Reason.UNAVAILABLE, f"the query failed: {error!r}"))
    else:
        responder.reply(DONE, result)
