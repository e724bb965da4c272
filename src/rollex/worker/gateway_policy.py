"""When a worker changes its gateway, as a state machine without I/O.

A connection that ends, as when an isolated gateway refuses it, is replaced after a delay. In every
other case the worker makes a move: it keeps its connection until another gateway has answered.

    DISCONNECTED -> CONNECTED <-> DIALING -> DIALED -> DRAINING -> CLOSING -> DISCONNECTED

The host reports events and calls `take_action` after each, and again at `get_deadline`
(journal/gateway-policy.md).
"""

import math
from collections.abc import Sequence
from enum import Enum, IntEnum, auto
from random import Random
from typing import NamedTuple

from rollex.protocol.limits import HEARTBEAT_INTERVAL_S
from rollex.transport.backoff import Backoff
from rollex.worker.gateways import GatewayRanking, GatewayTimeouts

# The first retries are quick enough to recover within 3 s; a long outage gets slower ones.
SHORT_OUTAGE_S = 90.0
MAX_SHORT_OUTAGE_DELAY_S = 1.5
MAX_LONG_OUTAGE_DELAY_S = 30.0
# A gateway without a ledger may be the only such gateway. The worker tries another one before its
# session can time out, and then with exponential backoff.
FIRST_OUTAGE_MOVE_DELAY_S = 16.0
FIRST_REBALANCING_DELAY_S = 30.0
MAX_MOVE_DELAY_S = 240.0
# Rebalancing delays keep growing across connections, unless the last one is older than this.
_BACKOFF_RESET_S = 600.0
# Rebalancing is skipped while a request is older, since repeating it would add to an overload.
MAX_REBALANCING_REQUEST_AGE_S = 0.5
# Requests that are still unanswered after this long are repeated on the new connection.
DRAIN_TIMEOUT_S = 2.0
# A worker leaves once requests over this age have added up to a time in this range. That time also
# falls at this rate. A prompt pong excuses the link, and the gateway handles delays behind it.
LATE_REQUEST_AGE_S, LATE_TIME_RANGE_S, _LATE_TIME_DECAY_RATE = 1.0, (45.0, 135.0), 0.25
# This much before a late request counts too, since a worker with little work has few requests.
_MAX_IDLE_S = 5.0
# One long upload or outage is no slow gateway.
_MAX_LATE_TIME_PER_REQUEST_S = 20.0
# For this long only a failover returns to that gateway, which bounds the moves on a slow own link.
SLOW_GATEWAY_MEMORY_S = 1800.0
_DRAIN_POLL_INTERVAL_S = 0.01
_DOWNLOAD_POLL_INTERVAL_S = 0.25


class Phase(Enum):
    DISCONNECTED = auto()
    CONNECTED = auto()
    DIALING = auto()
    DIALED = auto()
    DRAINING = auto()
    CLOSING = auto()


class MoveReason(IntEnum):
    """A move for a greater reason replaces one for a lesser reason."""

    # A gateway of a higher rank may be available.
    REBALANCING = auto()
    # The gateway's answers are late, even to pings.
    SLOWNESS = auto()
    # The gateway answers, but cannot reach the ledger.
    OUTAGE = auto()
    # The gateway does not answer pings.
    SILENCE = auto()


class Action(Enum):
    # Connect to `target_url`, and then call `handle_dial_result`.
    DIAL = auto()
    # Cancel that attempt, or close its connection.
    ABORT = auto()
    # Send no further request on the current connection. `CLOSE` always follows.
    DRAIN = auto()
    # End the current connection, and then call `handle_disconnect`.
    CLOSE = auto()


class Reconnection(NamedTuple):
    """Connect after `min_delay_s` once there is a request, and after `max_delay_s` in any case.

    A dead gateway's workers thus reconnect gradually, the urgent ones first
    (journal/gateway-recovery.md).
    """

    min_delay_s: float
    max_delay_s: float


class _Lateness:
    """For how long one connection has recently had late requests."""

    def __init__(self, now: float) -> None:
        # None until the first pong.
        self.is_link_fast: bool | None = None
        self._oldest_request_time = math.inf
        self._late_s, self._updated_at, self._counted_until = 0.0, now, now
        # The last late request, and up to what it may raise `_late_s`.
        self._request_time, self._max_late_s = math.inf, 0.0

    def update_time_s(self, now: float, oldest_request_time: float) -> float:
        self._late_s = max(0.0, self._late_s - _LATE_TIME_DECAY_RATE * (now - self._updated_at))
        self._updated_at, self._oldest_request_time = now, oldest_request_time
        if now - oldest_request_time > LATE_REQUEST_AGE_S:
            if oldest_request_time != self._request_time:
                self._request_time = oldest_request_time
                self._max_late_s = self._late_s + _MAX_LATE_TIME_PER_REQUEST_S
            if not self.is_link_fast:
                added_s = now - max(oldest_request_time - _MAX_IDLE_S, self._counted_until)
                self._late_s = min(self._late_s + added_s, self._max_late_s)
            self._counted_until = now
        return self._late_s

    def get_deadline(self, now: float) -> float:
        """A slow link gets few pings, so a timer must see each request once it is late."""
        if self.is_link_fast is not False:
            return math.inf
        late_at = self._oldest_request_time + LATE_REQUEST_AGE_S + _DRAIN_POLL_INTERVAL_S
        return late_at if now < late_at < math.inf else now + LATE_REQUEST_AGE_S


class GatewayPolicy:
    def __init__(self, invite_urls: Sequence[str], random: Random) -> None:
        self.ranking = GatewayRanking(invite_urls, salt := random.randbytes(16))
        self.timeouts = GatewayTimeouts()
        self.phase = Phase.DISCONNECTED
        self.target_url = ""
        self._random = random
        # The reasons that apply to this connection, and when each next starts a move.
        self._due_times: dict[MoveReason, float] = {}
        self._move_reason = MoveReason.REBALANCING
        self._untried_urls: list[str] = []
        self._is_target_connected = False
        self._is_connection_dead = False
        self._drain_started_at = 0.0
        self._blocked_until: dict[str, float] = {}
        self._slow_until: dict[str, float] = {}
        self._lateness = _Lateness(0.0)
        # From the salt, so that the workers of one gateway leave gradually.
        self._max_late_s = Random(salt).uniform(*LATE_TIME_RANGE_S)
        self._granted_at = self._rebalancing_scheduled_at = -math.inf
        self._failing_since = math.inf
        self._short_backoff = Backoff(0.1, MAX_SHORT_OUTAGE_DELAY_S, random)
        self._long_backoff = Backoff(2 * MAX_SHORT_OUTAGE_DELAY_S, MAX_LONG_OUTAGE_DELAY_S, random)
        self._outage_backoff = Backoff(FIRST_OUTAGE_MOVE_DELAY_S, MAX_MOVE_DELAY_S, random)
        self._rebalancing_backoff = Backoff(FIRST_REBALANCING_DELAY_S, MAX_MOVE_DELAY_S, random)

    def handle_connect(self, now: float) -> None:
        """Call when a connection to `ranking.current_url` comes into use."""
        self.phase, self._due_times, self._is_connection_dead = Phase.CONNECTED, {}, False
        self._lateness = _Lateness(now)
        self._schedule_rebalancing(now)

    def handle_gateway_list(self, now: float, urls: Sequence[str]) -> None:
        self.ranking.set_advertised_urls(urls)
        self._schedule_rebalancing(now)

    def handle_redirection(self, urls: Sequence[str]) -> bool:
        """Return whether to end the connection, and connect at once to `ranking.current_url`."""
        if is_redirected := self.ranking.replace_urls(urls):
            self.phase, self._is_target_connected = Phase.DISCONNECTED, False
        return is_redirected

    def handle_grant(self, now: float) -> None:
        """Call for each grant. A gateway sends none while its ledger calls go unanswered."""
        self._granted_at, self._failing_since = now, math.inf
        self._short_backoff.reset()
        self._long_backoff.reset()

    def handle_pong(self, delay_s: float) -> None:
        """`delay_s` excludes the time in which the ping waited behind this worker's uploads."""
        self._lateness.is_link_fast = delay_s < LATE_REQUEST_AGE_S

    def handle_reachability(self, now: float, is_ledger_reachable: bool) -> None:
        if is_ledger_reachable:
            self._due_times.pop(MoveReason.OUTAGE, None)
            self._outage_backoff.reset()
        elif MoveReason.OUTAGE not in self._due_times:
            self._due_times[MoveReason.OUTAGE] = now + self._outage_backoff.draw_delay()

    def handle_silence(self, now: float, silence_s: float, transfer_s: float = 0.0) -> None:
        """`silence_s` is the age of an unanswered ping, or 0 once any frame has arrived."""
        self._is_connection_dead = silence_s > self.timeouts.get_silence_timeout(now, transfer_s)
        if silence_s > self.timeouts.get_failover_timeout(now, transfer_s):
            self._due_times.setdefault(MoveReason.SILENCE, now)
        elif silence_s == 0:
            self._due_times.pop(MoveReason.SILENCE, None)

    def handle_dial_result(self, is_connected: bool) -> None:
        self.phase, self._is_target_connected = Phase.DIALED, is_connected

    def handle_disconnect(
        self, now: float, *, is_timeout: bool, retry_after_s: float = 0.0
    ) -> Reconnection | None:
        """Select the next gateway, after a connection or an attempt at one has ended.

        Return None if a move ended a connection that worked. `retry_after_s` binds only the gateway
        that asked for it.
        """
        ranking, was_closing = self.ranking, self.phase is Phase.CLOSING
        has_target, self._is_target_connected = self._is_target_connected, False
        self.phase = Phase.DISCONNECTED
        self._blocked_until[ranking.current_url] = now + retry_after_s
        if now - self._failing_since >= SHORT_OUTAGE_S:
            ranking.add_invite_urls()
        next_url = next(iter(ranking.list_next_urls()), ranking.current_url)
        ranking.select_url(self.target_url if has_target else next_url)
        if has_target and was_closing and self._move_reason is not MoveReason.SILENCE:
            return None
        if is_timeout:
            self.timeouts.record_timeout(now)
        self._failing_since = min(self._failing_since, now)
        return Reconnection(0.0, 0.0) if has_target else self._draw_reconnection(now)

    def take_action(
        self, now: float, oldest_request_time: float, is_downloading: bool
    ) -> Action | None:
        """Call until it returns None. `oldest_request_time` is infinity without a request."""
        late_s = self._lateness.update_time_s(
            now, math.inf if is_downloading else oldest_request_time
        )
        if late_s > self._max_late_s:
            self._lateness = _Lateness(now)
            self._due_times.setdefault(MoveReason.SLOWNESS, now)
        match self.phase:
            case Phase.CONNECTED if self._is_connection_dead:
                return self._close_connection()
            case Phase.CONNECTED if reason := self._find_due_reason(now, is_downloading):
                return self._start_move(now, reason, now - oldest_request_time)
            case Phase.DIALING | Phase.DIALED if self._is_move_obsolete(now, is_downloading):
                self._end_move(now)
                return Action.ABORT
            case Phase.DIALED if not self._is_target_connected:
                return self._dial_next_url(now)
            case Phase.DIALED if self._move_reason <= MoveReason.SLOWNESS:
                self.phase, self._drain_started_at = Phase.DRAINING, now
                return Action.DRAIN
            case Phase.DIALED:
                return self._close_connection()
            case Phase.DRAINING:
                if max(oldest_request_time, now - DRAIN_TIMEOUT_S) > self._drain_started_at:
                    return self._close_connection()
        return None

    def get_deadline(self, now: float) -> float:
        if self.phase is Phase.DRAINING:
            return now + _DRAIN_POLL_INTERVAL_S
        if self.phase is not Phase.CONNECTED:
            return math.inf
        due_at = min(self._due_times.values(), default=math.inf)
        due_at = due_at if due_at > now else now + _DOWNLOAD_POLL_INTERVAL_S
        return min(due_at, self._lateness.get_deadline(now))

    def _find_due_reason(self, now: float, is_downloading: bool) -> MoveReason | None:
        due_reasons = [reason for reason, due_at in self._due_times.items() if due_at <= now]
        reason = max(due_reasons, default=None)
        # A move would abort the download.
        return None if reason is MoveReason.REBALANCING and is_downloading else reason

    def _is_move_obsolete(self, now: float, is_downloading: bool) -> bool:
        reason = self._move_reason
        return (
            self._due_times.get(reason) != math.inf
            or (self._find_due_reason(now, is_downloading) or reason) > reason
            or (reason is MoveReason.REBALANCING and is_downloading)
            or (self._is_connection_dead and not self._is_target_connected)
        )

    def _start_move(self, now: float, reason: MoveReason, request_age_s: float) -> Action | None:
        self._move_reason, self._due_times[reason] = reason, math.inf
        if reason is not MoveReason.REBALANCING:
            urls = self.ranking.list_next_urls()
        elif request_age_s < MAX_REBALANCING_REQUEST_AGE_S:
            urls = self.ranking.list_preferred_urls()
        else:
            urls = []
        if reason is MoveReason.SLOWNESS:
            self._slow_until[self.ranking.current_url] = now + SLOW_GATEWAY_MEMORY_S
        if reason <= MoveReason.SLOWNESS:
            urls = [url for url in urls if self._slow_until.get(url, now) <= now]
        self._untried_urls = [url for url in urls if self._blocked_until.get(url, now) <= now]
        return self._dial_next_url(now)

    def _dial_next_url(self, now: float) -> Action | None:
        if not self._untried_urls:
            self._end_move(now)
            return None
        self.phase, self.target_url = Phase.DIALING, self._untried_urls.pop(0)
        return Action.DIAL

    def _end_move(self, now: float) -> None:
        """Stay. One silence causes one move, and the other reasons recur after their backoff."""
        self.phase, self._is_target_connected = Phase.CONNECTED, False
        if self._move_reason is not MoveReason.SILENCE:
            self._due_times.pop(self._move_reason, None)
            self._schedule_rebalancing(now)

    def _close_connection(self) -> Action:
        self.phase = Phase.CLOSING
        return Action.CLOSE

    def _schedule_rebalancing(self, now: float) -> None:
        if MoveReason.REBALANCING not in self._due_times and self.ranking.list_preferred_urls():
            if now - self._rebalancing_scheduled_at > _BACKOFF_RESET_S:
                self._rebalancing_backoff.reset()
            self._rebalancing_scheduled_at = now
            self._due_times[MoveReason.REBALANCING] = now + self._rebalancing_backoff.draw_delay()

    def _draw_reconnection(self, now: float) -> Reconnection:
        is_short = now - self._failing_since < SHORT_OUTAGE_S
        backoff_s = (self._short_backoff if is_short else self._long_backoff).draw_delay()
        min_delay_s = max(backoff_s, self._blocked_until.get(self.ranking.current_url, now) - now)
        # The heartbeat may be one interval late.
        heartbeat_at = self._granted_at + self._random.uniform(1, 2) * HEARTBEAT_INTERVAL_S
        return Reconnection(min_delay_s, max(min_delay_s, heartbeat_at - now))
