"""A worker's share of the ledger's commands: a base rate, and more for each lease that it gets."""

import asyncio
import time
from collections.abc import Iterable

from rollex.protocol.limits import MAX_LEASES_PER_SESSION

# A frame costs one unit of its budget, and more if it is large or lists many samples.
BYTES_PER_UNIT = 65_536
SAMPLE_IDS_PER_UNIT = 16

_UNITS_PER_SECOND = 20.0
_MAX_IDLE_UNITS = 100.0
# A commit, a reveal, a new demand and their retries.
_UNITS_PER_LEASE = 6
_MAX_UNITS = 10_000.0
# Reserved segments have a bucket of their own, since a worker's need follows its leases.
_BASE_SEGMENTS_PER_SECOND, _SEGMENTS_PER_LEASE_SECOND = 320, 8
_SEGMENT_BURST_S = 5.0


class MessageBudget:
    """A token bucket. All connections of a key share one, so reconnecting earns nothing."""

    __slots__ = (
        "_last_lease_id",
        "_segments_paid_at",
        "_uncommitted_ids",
        "last_spent_at",
        "unit_count",
    )

    def __init__(self) -> None:
        self.last_spent_at = time.monotonic()
        # No frame is read while this is below 1.
        self.unit_count = _MAX_IDLE_UNITS
        self._last_lease_id = 0
        self._segments_paid_at = 0.0
        self._uncommitted_ids: dict[int, bool] = {}

    async def wait_for_refill(self) -> None:
        self.spend_units(0)
        await asyncio.sleep((1 - self.unit_count) / _UNITS_PER_SECOND)

    def spend_units(self, count: float) -> float:
        """Return the current time."""
        now = time.monotonic()
        if self.unit_count < _MAX_IDLE_UNITS:
            earned = (now - self.last_spent_at) * _UNITS_PER_SECOND
            self.unit_count = min(self.unit_count + earned, _MAX_IDLE_UNITS)
        self.unit_count -= count
        self.last_spent_at = now
        return now

    def take_segments(self, count: int) -> float:
        """Spend `count` segments and return 0, or return the seconds until that is possible."""
        if (now := time.monotonic()) < self._segments_paid_at:
            return self._segments_paid_at - now
        rate = _BASE_SEGMENTS_PER_SECOND + _SEGMENTS_PER_LEASE_SECOND * len(self._uncommitted_ids)
        self._segments_paid_at = max(self._segments_paid_at, now - _SEGMENT_BURST_S) + count / rate
        return 0.0

    def add_lease_units(self, sample_ids: Iterable[int]) -> None:
        """Add units for leases that the ledger has confirmed, once for each."""
        if new_ids := {sample_id for sample_id in sample_ids if sample_id > self._last_lease_id}:
            self.unit_count = min(self.unit_count + _UNITS_PER_LEASE * len(new_ids), _MAX_UNITS)
            self._last_lease_id = max(new_ids)
            self._uncommitted_ids |= dict.fromkeys(new_ids, True)
            # Only this removes lost leases.
            while len(self._uncommitted_ids) > MAX_LEASES_PER_SESSION:
                del self._uncommitted_ids[next(iter(self._uncommitted_ids))]

    def take_first_commit(self, sample_id: int) -> bool:
        """Return whether the key has that lease, and has sent this process no commit for it."""
        return self._uncommitted_ids.pop(sample_id, False)
