"""The standing request for leases, which is also the session's heartbeat."""

import asyncio
import math
import statistics
import time
from collections import deque
from collections.abc import Callable

from rollex.protocol.limits import HEARTBEAT_INTERVAL_S
from rollex.protocol.messages import Demand, Grant, Reservation
from rollex.protocol.samples import Lease
from rollex.worker.channel import Channel

# The latency is a median, so that one outage does not distort it.
LATENCY_WINDOW_SIZE = 7


class Demander:
    """Sends `Demand` only when the gateway's copy is too small or out of date."""

    def __init__(
        self,
        list_reservations: Callable[[], list[Reservation]],
        count_first_tokens: Callable[[], int],
        count_slots: Callable[[], int],
    ) -> None:
        self._list_reservations = list_reservations
        self._count_first_tokens = count_first_tokens
        self._count_slots = count_slots
        self._channel: Channel | None = None
        self._version: int | None = None
        self._count = 0
        # Leases up to this ID are never accepted again.
        self.last_sample_id = 0
        # Leases that the last demand can still yield.
        self._standing_count = 0
        self._sent_at = 0.0
        # Whether a lease may still arrive that was demanded before `version` last changed.
        self.may_get_old_lease = False
        self._heartbeat_timer: asyncio.TimerHandle | None = None
        self._latencies_s: deque[float] = deque(maxlen=LATENCY_WINDOW_SIZE)
        self.unanswered_since = math.inf
        # From a demand to its leases or seeds; 0 until one is measured.
        self.latency_s = 0.0

    def attach_channel(self, channel: Channel) -> None:
        self._channel = channel
        self._send_demand()
        self._send_heartbeat()

    def detach_channel(self) -> None:
        self._channel = None
        self.unanswered_since = math.inf
        self.may_get_old_lease = False
        if self._heartbeat_timer is not None:
            self._heartbeat_timer.cancel()

    def set_demand(
        self,
        version: int | None,
        count: int,
        *,
        is_withdrawal: bool,
        has_new_reservations: bool = False,
    ) -> None:
        """Ask for `count` more leases. Only a withdrawal is worth a message to ask for fewer."""
        is_outdated = (
            has_new_reservations
            or version != self._version
            or count > self._standing_count
            or (is_withdrawal and self._standing_count > 0)
        )
        if version != self._version and self._version is not None and self._channel is not None:
            self.may_get_old_lease |= self._standing_count > 0 or self.unanswered_since != math.inf
        self._version, self._count = version, count
        if is_outdated:
            self._send_demand()

    def accept_grant(self, grant: Grant) -> list[Lease]:
        """Return the leases that no earlier grant carried."""
        if self.unanswered_since != math.inf:
            # A gateway answers other demands without the ledger, and so sooner.
            if grant.leases or grant.reserved:
                self._latencies_s.append(time.monotonic() - self.unanswered_since)
                self.latency_s = statistics.median_low(self._latencies_s)
            self.unanswered_since = math.inf
        if grant.version == self._version:
            self.may_get_old_lease = False
        leases = [lease for lease in grant.leases if lease.sample_id > self.last_sample_id]
        if leases:
            self.last_sample_id = max(lease.sample_id for lease in leases)
            self._standing_count = max(0, self._standing_count - len(leases))
            self._count = max(0, self._count - len(leases))
        # A short grant gives its reason, so in each case this one answers an earlier demand.
        is_short = self._standing_count and grant.wait_reason is None
        if is_short or self.may_get_old_lease or self._list_reservations():
            self.unanswered_since = self._sent_at
        return leases

    def resend_overdue(self, channel: Channel, timeout_s: float) -> None:
        if self.unanswered_since != math.inf and channel.is_overdue(self._sent_at, timeout_s):
            self._send_demand()

    def _send_demand(self) -> None:
        if self._channel is None:
            return
        self._sent_at = time.monotonic()
        self.unanswered_since = min(self.unanswered_since, self._sent_at)
        self._standing_count = self._count
        reserved = self._count_first_tokens(), self._list_reservations()
        requested = self._version, self._count, self.last_sample_id
        self._channel.send(Demand(*requested, *reserved, self._count_slots()))

    def _send_heartbeat(self) -> None:
        # The margin absorbs timers that fire early by their resolution.
        if time.monotonic() - self._sent_at > 0.9 * HEARTBEAT_INTERVAL_S:
            self._send_demand()
        delay_s = self._sent_at + HEARTBEAT_INTERVAL_S - time.monotonic()
        self._heartbeat_timer = asyncio.get_running_loop().call_later(delay_s, self._send_heartbeat)
