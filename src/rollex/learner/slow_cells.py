"""`SlowCells`: weighs the time that a rank waits for a slow cell against the samples that it gives.

A sample is worth the time in which the other cells supply one while the rank does not wait. A cell
that has cost more than it gave is left out of claims, which limits its net cost to a share of time.
"""

import asyncio
import math
from collections import deque

# A cell is slow while its calls take this much longer than the fastest cell's.
_MAX_EXTRA_LATENCY_S = 0.25
_MAX_COST_SHARE = 1 / 5
# A cell that is slow only briefly may cost this much, and is never left out.
_INITIAL_BALANCE_S = 4.0
# Rates are averaged over this time, which also bounds a cell's credit.
_WINDOW_S = 30.0


class _Account:
    def __init__(self) -> None:
        # One slow call, as in an election, does not make a cell slow.
        self.latencies_s = deque([0.0, 0.0], maxlen=2)
        # Both decay. They are its claimed samples, and the time in which no call waited for it.
        self.sample_count = self.idle_s = 0.0
        self.balance_s = _INITIAL_BALANCE_S
        # Concurrent calls are charged once.
        self.charged_until = -math.inf


class SlowCells:
    def __init__(self, cell_count: int) -> None:
        self._accounts = [_Account() for _ in range(cell_count)]
        self._updated_at: float | None = None

    def record_latency(self, cell_index: int, latency_s: float) -> None:
        self._accounts[cell_index].latencies_s.append(latency_s)

    def record_suspension(self, cell_index: int) -> None:
        """Until the cell answers again, it is neither slow nor the fastest."""
        self._accounts[cell_index].latencies_s.extend([math.inf, math.inf])

    def record_wait(self, cell_index: int, started_at: float, sample_count: int) -> None:
        """Call after a claim of `sample_count` samples, or with 0 after a prepare."""
        now, account = self._update_accounts(), self._accounts[cell_index]
        account.sample_count += sample_count
        if self.is_slow(cell_index):
            cost_s = now - max(started_at, account.charged_until)
            account.idle_s = max(0.0, account.idle_s - cost_s)
            other_count = sum(each.sample_count for each in self._accounts if each is not account)
            gain_s = sample_count * account.idle_s / other_count if other_count >= 1 else _WINDOW_S
            account.balance_s = min(account.balance_s + gain_s - cost_s, _WINDOW_S)
            account.charged_until = now

    def is_slow(self, cell_index: int) -> bool:
        latencies_s = [min(account.latencies_s) for account in self._accounts]
        return min(latencies_s) + _MAX_EXTRA_LATENCY_S < latencies_s[cell_index] < math.inf

    def compute_debt_s(self, cell_index: int) -> float:
        """The cell is left out while this is above 0."""
        self._update_accounts()
        return max(0.0, -self._accounts[cell_index].balance_s) * self.is_slow(cell_index)

    def _update_accounts(self) -> float:
        now = asyncio.get_running_loop().time()
        elapsed_s, self._updated_at = now - (self._updated_at or now), now
        decay = math.exp(-elapsed_s / _WINDOW_S)
        for account in self._accounts:
            account.sample_count *= decay
            account.idle_s = decay * account.idle_s + (1 - decay) * _WINDOW_S
            refill_s = min(_MAX_COST_SHARE * elapsed_s, _INITIAL_BALANCE_S - account.balance_s)
            account.balance_s += max(0.0, refill_s)
        return now
