"""The client requests that a leader holds during one term, from arrival to reply."""

import logging
from collections import deque
from dataclasses import dataclass
from typing import Any

import msgspec

from rollex.consensus.leader import Leader
from rollex.exchange.machine import Exchange
from rollex.ledger.replica_protocol import DONE, NOT_LEADER, NOT_READY, OVERLOADED
from rollex.protocol.commands import Command
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.queries import Query
from rollex.transport.server import Request

MAX_HELD_COUNT = 4096
MAX_QUEUED_COUNT = 65_536
MAX_QUEUED_BYTES = 64 * 2**20

_logger = logging.getLogger(__name__)


@dataclass(slots=True)
class Call:
    request: Request
    message: Command[Any] | Query[Any]
    encoded_message: bytes
    hold_until_ms: int
    # Whether to run it at `hold_until_ms` even if it is not ready.
    is_final: bool


class LeaderRequests:
    """A command is held, queued, proposed and then applied. A query is held and then confirmed."""

    def __init__(self, leader: Leader) -> None:
        self.leader = leader
        self._held: list[Call] = []
        self._queued: deque[Call] = deque()
        self._queued_bytes = 0
        self._proposed: dict[int, Call] = {}
        self._reads: deque[tuple[int, Call]] = deque()

    def add_call(self, call: Call, exchange: Exchange, now_ms: int) -> None:
        if not self._release_call(call, exchange, now_ms):
            if len(self._held) < MAX_HELD_COUNT:
                self._held.append(call)
            else:
                call.request.reply(OVERLOADED)

    def release_held_calls(self, exchange: Exchange, now_ms: int) -> bool:
        """Return whether any call was released."""
        calls = self._held
        self._held = [call for call in calls if not self._release_call(call, exchange, now_ms)]
        return len(self._held) < len(calls)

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
                _answer_query(call.request, call.message, exchange)

    def redirect_calls(self) -> None:
        """Send every client to the next leader."""
        reads = [call for _, call in self._reads]
        for call in (*self._held, *self._queued, *self._proposed.values(), *reads):
            call.request.reply(NOT_LEADER)

    def _release_call(self, call: Call, exchange: Exchange, now_ms: int) -> bool:
        """Return False if the call has to be held for longer."""
        if call.request.connection.is_closed:
            return True
        is_expired = now_ms >= call.hold_until_ms
        if (is_expired and call.is_final) or _is_ready(call.message, exchange):
            self._enqueue_call(call)
            return True
        if is_expired:
            call.request.reply(NOT_READY)
        return is_expired

    def _enqueue_call(self, call: Call) -> None:
        queued_count = len(self._queued) + len(self._reads)
        if queued_count >= MAX_QUEUED_COUNT or self._queued_bytes >= MAX_QUEUED_BYTES:
            call.request.reply(OVERLOADED)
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


def _answer_query(request: Request, query: Query[Any], exchange: Exchange) -> None:
    try:
        request.reply(DONE, msgspec.msgpack.encode(exchange.query(query)))
    except RefusedError as error:
        request.refuse(error)
    except Exception as error:
        # A query changes nothing, so its failure does not have to stop the replica.
        _logger.exception("query %s failed", type(query).__name__)
        request.refuse(RefusedError(Reason.UNAVAILABLE, f"the query failed: {error!r}"))
