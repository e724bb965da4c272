"""Which gateway to try next, after what delay, and with what timeouts."""

import math
import random
import time
from collections.abc import Sequence

from rollex.transport.backoff import Backoff
from rollex.worker.submitter import draw_retry_after

CONNECT_TIMEOUT_S = 2.0
SILENCE_TIMEOUT_S = 0.55
# With one gateway, a new connection helps only if the old one is dead, so it can wait longer.
SINGLE_GATEWAY_SILENCE_TIMEOUT_S = 4.0
# Each timeout doubles the next ones, which adapts them to a slow link or an overloaded gateway.
MAX_TIMEOUT_FACTOR = 32.0
TIMEOUT_FACTOR_HALF_LIFE_S = 60.0
# The first retries are quick enough to recover within 3 s; a long outage gets slower ones.
SHORT_OUTAGE_S = 90.0
MAX_SHORT_OUTAGE_DELAY_S = 1.5
MAX_LONG_OUTAGE_DELAY_S = 30.0


class GatewayRotation:
    """The order of the gateways is random for each worker, which spreads the fleet."""

    def __init__(self, gateway_urls: Sequence[str]) -> None:
        self._urls = random.sample(gateway_urls, len(gateway_urls))
        self._blocked_until = dict.fromkeys(gateway_urls, -math.inf)
        self._short_backoff = Backoff(0.1, MAX_SHORT_OUTAGE_DELAY_S)
        self._long_backoff = Backoff(2 * MAX_SHORT_OUTAGE_DELAY_S, MAX_LONG_OUTAGE_DELAY_S)
        self._failing_since: float | None = None
        self._timeout_factor = 1.0
        self._timed_out_at = time.monotonic()
        self.has_alternative = len(gateway_urls) > 1

    @property
    def current_url(self) -> str:
        return self._urls[0]

    def get_timeout_factor(self) -> float:
        half_life_count = (time.monotonic() - self._timed_out_at) / TIMEOUT_FACTOR_HALF_LIFE_S
        return max(1.0, self._timeout_factor * float(0.5**half_life_count))

    def get_connect_timeout(self) -> float:
        return CONNECT_TIMEOUT_S * self.get_timeout_factor()

    def get_silence_timeout(self, transfer_s: float) -> float:
        """`transfer_s` is the time that a ping may spend on the link."""
        base_s = SILENCE_TIMEOUT_S if self.has_alternative else SINGLE_GATEWAY_SILENCE_TIMEOUT_S
        return (base_s + transfer_s) * self.get_timeout_factor()

    def record_success(self) -> None:
        """Call when the ledger has answered through the current gateway."""
        if self._failing_since is not None:
            self._failing_since = None
            self._short_backoff.reset()
            self._long_backoff.reset()

    def record_failure(self, *, is_timeout: bool, retry_after_s: float | None) -> float:
        """Move to the next gateway, and return the delay before trying it.

        `retry_after_s` binds only the gateway that asked for it.
        """
        now = time.monotonic()
        self._blocked_until[self.current_url] = now + draw_retry_after(retry_after_s)
        self._urls.append(self._urls.pop(0))
        if is_timeout:
            self._timeout_factor = min(2 * self.get_timeout_factor(), MAX_TIMEOUT_FACTOR)
            self._timed_out_at = now
        if self._failing_since is None:
            self._failing_since = now
        is_short = now - self._failing_since < SHORT_OUTAGE_S
        backoff = self._short_backoff if is_short else self._long_backoff
        return max(backoff.draw_delay(), self._blocked_until[self.current_url] - now)
