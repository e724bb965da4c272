"""One gateway connection, and the pings that tell a dead gateway from a ledger outage."""

import asyncio
import math
import time
from collections import deque
from typing import NamedTuple, Protocol

import msgspec

from rollex.protocol.errors import RefusedError, UnavailableError
from rollex.protocol.messages import (
    Commit,
    Demand,
    GatewayMessage,
    Ping,
    Pong,
    Reveal,
    WorkerMessage,
    decode_gateway_message,
)
from rollex.worker.link import Connection

# The period of the watchdog, and the age of an unanswered request at which pings start.
CHECK_INTERVAL_S = 0.2
PING_INTERVAL_S = 0.35
OUTAGE_PING_INTERVAL_S = 1.0
# The watchdog's period just after a ping. A stall of this process is measured to within it.
_STALL_CHECK_INTERVAL_S = 0.05

_encoder = msgspec.msgpack.Encoder()
_PING_FRAME = _encoder.encode(Ping())


class Requester(Protocol):
    """The owner of the requests that a `Channel` carries."""

    def find_oldest_request_time(self) -> float:
        """Return when the oldest unanswered request was sent; infinity if there is none."""

    def handle_silence(self, silence_s: float, unconfirmed_bytes: int) -> None:
        """React to an unanswered ping, before which `unconfirmed_bytes` may be queued.

        `silence_s` is 0 once a frame arrives, or no request is left.
        """

    def get_ping_factor(self) -> float:
        """Return the factor, at least 1, by which pings start later and are less frequent."""

    def record_ping_time(self, round_trip_s: float, unconfirmed_bytes: int) -> None:
        """Note how long a pong took, with at most `unconfirmed_bytes` queued before its ping."""

    def handle_pong(self, channel: "Channel") -> None:
        """React to new values of `is_overdue` and `outage_started_at`."""


class _SentPing(NamedTuple):
    sent_at: float
    # The channel's totals at that time.
    sent_bytes: int
    stall_s: float


class Channel:
    """The watchdog has a timer only while a request or a ping is unanswered.

    It ends the connection by expiring `deadline`, which must enclose the calls to `receive`.
    """

    def __init__(
        self, connection: Connection, requester: Requester, deadline: asyncio.Timeout
    ) -> None:
        self._connection = connection
        self._requester = requester
        self._deadline = deadline
        self._timer: asyncio.TimerHandle | None = None
        self._timer_due_at = 0.0
        self._sent_bytes = 0
        self._pinged_at = -math.inf
        # A gateway answers every ping, in order.
        self._unanswered_pings: deque[_SentPing] = deque()
        # Of the last answered ping: the gateway has all that was sent before it.
        self._confirmed_at = -math.inf
        self._confirmed_bytes = 0
        # How long this process has stalled while the watchdog ran.
        self._stall_s = 0.0
        self._silent_since: float | None = None
        self._outage_ended_at = -math.inf
        # If set, requests are dropped. The next channel repeats them, as after any reconnection.
        self.is_draining = False
        self.outage_started_at: float | None = None

    def send(self, message: WorkerMessage) -> None:
        if self.is_draining and isinstance(message, Commit | Reveal | Demand):
            return
        frame = _encoder.encode(message)
        self._sent_bytes += len(frame)
        self._connection.send(frame)
        if self._timer is None:
            self._schedule_check()

    async def receive(self) -> GatewayMessage:
        """Return the next message other than `Pong`, or raise `UnavailableError`."""
        while True:
            message = await receive_message(self._connection)
            self._end_silence()
            if not isinstance(message, Pong):
                return message
            self._handle_pong(message)

    def is_overdue(self, sent_at: float, timeout_s: float) -> bool:
        """Whether a gateway with a working ledger has had a request for `timeout_s`."""
        if self.outage_started_at is not None:
            return False
        return self._confirmed_at - max(sent_at, self._outage_ended_at) > timeout_s

    def end_outage(self) -> None:
        if self.outage_started_at is not None:
            self.outage_started_at = None
            self._outage_ended_at = time.monotonic()

    def expire_deadline(self) -> None:
        """End the connection by raising `TimeoutError` from the block of `deadline`."""
        if not self._deadline.expired():
            self._deadline.reschedule(0)

    def stop_watchdog(self) -> None:
        if self._timer is not None:
            self._timer.cancel()

    def _end_silence(self) -> None:
        if self._silent_since is not None:
            self._silent_since = None
            self._requester.handle_silence(0.0, 0)

    def _handle_pong(self, pong: Pong) -> None:
        if self._unanswered_pings:
            ping = self._unanswered_pings.popleft()
            unconfirmed_bytes = self._sent_bytes - self._confirmed_bytes
            # Any time after `_timer_due_at` is a stall too.
            received_at = min(time.monotonic(), self._timer_due_at)
            round_trip_s = received_at - ping.sent_at - (self._stall_s - ping.stall_s)
            self._requester.record_ping_time(round_trip_s, unconfirmed_bytes)
            self._confirmed_at, self._confirmed_bytes = ping.sent_at, ping.sent_bytes
        if pong.is_ledger_reachable:
            self.end_outage()
        elif self.outage_started_at is None:
            self.outage_started_at = time.monotonic()
        self._requester.handle_pong(self)

    def _schedule_check(self) -> None:
        now = time.monotonic()
        delay_s = _STALL_CHECK_INTERVAL_S if self._has_recent_ping(now) else CHECK_INTERVAL_S
        self._timer_due_at = now + delay_s
        self._timer = asyncio.get_running_loop().call_later(delay_s, self._check_gateway)

    def _check_gateway(self) -> None:
        now = time.monotonic()
        oldest_request_time = self._requester.find_oldest_request_time()
        if oldest_request_time == math.inf and not self._has_recent_ping(now):
            self._end_silence()
            if not self._unanswered_pings:
                self._timer = None
                return
        # While this process was stalled, an answer may have reached its socket.
        stall_s = max(0.0, now - self._timer_due_at)
        self._stall_s += stall_s
        if self._silent_since is not None:
            self._silent_since += stall_s
            unconfirmed_bytes = self._sent_bytes - self._confirmed_bytes
            self._requester.handle_silence(now - self._silent_since, unconfirmed_bytes)
        elif self._is_ping_due(now, oldest_request_time):
            self._connection.send(_PING_FRAME)
            self._pinged_at = self._silent_since = now
            self._unanswered_pings.append(_SentPing(now, self._sent_bytes, self._stall_s))
        self._schedule_check()

    def _has_recent_ping(self, now: float) -> bool:
        return now - self._pinged_at < PING_INTERVAL_S

    def _is_ping_due(self, now: float, oldest_request_time: float) -> bool:
        factor = self._requester.get_ping_factor()
        interval_s = factor * PING_INTERVAL_S
        if self.outage_started_at is not None:
            interval_s = max(interval_s, OUTAGE_PING_INTERVAL_S)
        is_late = now - oldest_request_time >= factor * CHECK_INTERVAL_S
        return is_late and now - self._pinged_at >= interval_s


async def receive_message(connection: Connection) -> GatewayMessage:
    try:
        return decode_gateway_message(await connection.receive())
    except RefusedError as error:
        raise UnavailableError(f"the server's {error.detail}") from error
