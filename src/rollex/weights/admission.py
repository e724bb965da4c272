"""Starts downloads of bulk files one after another, at the rate at which senders can serve them.

Downloads that share the uplinks equally all finish last. In order, the last one finishes at about
the same time, and the workers that generate the most resume long before
(journal/bulk-downloads.md).
"""

import asyncio
import time

from rollex.weights.distribution import Distribution

# Downloads start until the senders have this much work ahead of them.
MAX_BACKLOG_S = 4.0
# Fewer receivers than this may be limited by their own links, so they never wait.
MIN_RECEIVER_COUNT = 4
# Bounds the delay that false slot counts, or a capacity that is underestimated, can cause.
MAX_WAIT_S = 120.0
# Transfers that did not wait add to the backlog only up to this.
_MAX_RESERVED_S = 20.0
_POLL_INTERVAL_S = 0.1


class AdmissionQueue:
    """A leaky bucket of uplink time. It never waits for a receiver to finish."""

    def __init__(self) -> None:
        # When the senders will have served all that was admitted.
        self._idle_at = 0.0
        # The bytes per slot and the file of each waiting receiver, in order of arrival.
        self._waiters: dict[asyncio.Future[None], tuple[float, Distribution]] = {}
        self._timer: asyncio.TimerHandle | None = None

    def reserve_time(self, duration_s: float) -> None:
        """Account for a transfer that starts now, whether or not it waited."""
        now = time.monotonic()
        self._idle_at = min(max(self._idle_at, now), now + _MAX_RESERVED_S) + duration_s

    def try_admit(self, distribution: Distribution) -> bool:
        """Admit a receiver unless it has to wait."""
        return not self._waiters and self._admit_receiver(distribution, 0)

    async def wait_for_turn(
        self, distribution: Distribution, slot_count: int, waiting_since: float
    ) -> None:
        """Return when a receiver may start. Fewer bytes for each of its slots go first."""
        turn: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self._waiters[turn] = distribution.index.size / slot_count, distribution
        self._schedule_poll()
        try:
            await asyncio.wait([turn], timeout=waiting_since + MAX_WAIT_S - time.monotonic())
        finally:
            self._waiters.pop(turn, None)

    def _admit_receiver(self, distribution: Distribution, starting_count: int) -> bool:
        is_admitted = (
            distribution.receiver_count + starting_count < MIN_RECEIVER_COUNT
            or self._idle_at < time.monotonic() + MAX_BACKLOG_S
        )
        if is_admitted:
            self.reserve_time(distribution.estimate_transfer_s())
        return is_admitted

    def _schedule_poll(self) -> None:
        if self._timer is None and self._waiters:
            self._timer = asyncio.get_running_loop().call_later(_POLL_INTERVAL_S, self._grant_turns)

    def _grant_turns(self) -> None:
        self._timer = None
        ranked = sorted(self._waiters.items(), key=lambda item: item[1][0])
        for starting_count, (turn, (_, distribution)) in enumerate(ranked):
            if not self._admit_receiver(distribution, starting_count):
                break
            del self._waiters[turn]
            turn.set_result(None)
        self._schedule_poll()
