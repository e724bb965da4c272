"""A worker's share of the ledger's commands: a base rate, and more for each lease that it gets."""

import asyncio
import time
from collections.abc import Iterable

from rollex.protocol.limits import MAX_LEASES_PER_SESSION

# A frame costs one credit, and more if it is large or lists many samples.
BYTES_PER_CREDIT = 65_536
SAMPLE_IDS_PER_CREDIT = 16

_CREDITS_PER_SECOND = 20.0
_MAX_IDLE_CREDITS = 100.0
# A commit, a reveal, a new demand and their retries.
_CREDITS_PER_LEASE = 6
_MAX_CREDITS = 10_000.0


class MessageBudget:
    """A token bucket. All connections of a key share one, so reconnecting earns nothing."""

    __slots__ = (
        "_credits",
        "_last_credited_id",
        "_uncommitted_ids",
        "last_spent_at",
    )

    def __init__(self) -> None:
        self.last_spent_at = time.monotonic()
        self._credits = _MAX_IDLE_CREDITS
        self._last_credited_id = 0
        self._uncommitted_ids: dict[int, bool] = {}

    @property
    def is_exhausted(self) -> bool:
        return self._credits < 1

    async def wait_for_credit(self) -> None:
        self.spend_credits(0)
        await asyncio.sleep((1 - self._credits) / _CREDITS_PER_SECOND)

    def spend_credits(self, count: float) -> None:
        now = time.monotonic()
        if self._credits < _MAX_IDLE_CREDITS:
            earned = (now - self.last_spent_at) * _CREDITS_PER_SECOND
            self._credits = min(self._credits + earned, _MAX_IDLE_CREDITS)
        self._credits -= count
        self.last_spent_at = now

    def credit_leases(self, sample_ids: Iterable[int]) -> None:
        """Add credits for leases that the ledger has confirmed, once for each."""
        if new_ids := {sample_id for sample_id in sample_ids if sample_id > self._last_credited_id}:
            self._credits = min(self._credits + _CREDITS_PER_LEASE * len(new_ids), _MAX_CREDITS)
            self._last_credited_id = max(new_ids)
            self._uncommitted_ids |= dict.fromkeys(new_ids, True)
            # Only this removes lost leases.
            while len(self._uncommitted_ids) > MAX_LEASES_PER_SESSION:
                del self._uncommitted_ids[next(iter(self._uncommitted_ids))]

    def take_first_commit(self, sample_id: int) -> bool:
        """Return whether the key has that lease, and has sent this process no commit for it."""
        return self._uncommitted_ids.pop(sample_id, False)
