"""A session's throughput: its delivered tokens over the time in which it held leases."""

import time

# One lease would measure one slot. The limit is the same for all, whatever a worker declares.
TRIAL_LEASE_COUNT = 8


class SpeedMeter:
    """A lease that is never delivered keeps the clock running, so hoarding lowers the speed."""

    __slots__ = ("_busy_s", "_token_count", "_updated_at", "held_count", "tokens_per_s")

    def __init__(self) -> None:
        # None until the first delivery, or until `TRIAL_LEASE_COUNT` leases are granted.
        self.tokens_per_s: float | None = None
        self.held_count = 0
        self._token_count = 0
        self._busy_s = 0.0
        self._updated_at = 0.0

    @property
    def has_leases(self) -> bool:
        return self.held_count > 0

    def record_grant(self, lease_count: int) -> None:
        if self.held_count == 0:
            self._updated_at = time.monotonic()
        self.held_count += lease_count
        if self.tokens_per_s is None and self.held_count >= TRIAL_LEASE_COUNT:
            self.tokens_per_s = 0.0

    def record_delivery(self, token_count: int) -> None:
        """Ignore a delivery with no lease from this connection: its duration is unknown."""
        if self.held_count == 0:
            return
        now = time.monotonic()
        self._busy_s += now - self._updated_at
        self._updated_at = now
        self.held_count -= 1
        self._token_count += token_count
        self.tokens_per_s = self._token_count / self._busy_s if self._busy_s else 0.0
