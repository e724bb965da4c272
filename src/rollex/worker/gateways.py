"""Which gateway to try next, after what delay, and with what timeouts."""

import math
import random
import time
from collections import defaultdict
from collections.abc import Sequence

from rollex.protocol.blobs import compute_digest
from rollex.transport.backoff import Backoff
from rollex.worker.submitter import draw_retry_after

CONNECT_TIMEOUT_S = 2.0
# After this silence another gateway is tried. Until one answers, or the grace period passes too,
# the silent connection stays open. Its limit leaves time to reconnect before the session ends.
FAILOVER_TIMEOUT_S = 0.55
GRACE_PERIOD_S = 3.5
MAX_GRACE_PERIOD_S = 12.0
# Each timeout doubles the next ones, which adapts them to a slow link or an overloaded gateway.
MAX_TIMEOUT_FACTOR = 32.0
TIMEOUT_FACTOR_HALF_LIFE_S = 60.0
# A gateway that delays a pong by n times this is overloaded, and pings and reconnections would add
# to its load. So timeouts and ping intervals grow n times (journal/gateway-overload.md).
NORMAL_PONG_DELAY_S = 0.06
MAX_OVERLOAD_FACTOR = 8.0
# The first retries are quick enough to recover within 3 s; a long outage gets slower ones.
SHORT_OUTAGE_S = 90.0
MAX_SHORT_OUTAGE_DELAY_S = 1.5
MAX_LONG_OUTAGE_DELAY_S = 30.0


class GatewayRotation:
    """Each worker ranks the gateways at random, which spreads the fleet."""

    def __init__(self, gateway_urls: Sequence[str]) -> None:
        self._invite_urls = gateway_urls
        self._rank_salt = random.randbytes(16)
        self._rank_urls(gateway_urls)
        self.current_url = self._urls[0]
        self._blocked_until: defaultdict[str, float] = defaultdict(lambda: -math.inf)
        self._short_backoff = Backoff(0.1, MAX_SHORT_OUTAGE_DELAY_S)
        self._long_backoff = Backoff(2 * MAX_SHORT_OUTAGE_DELAY_S, MAX_LONG_OUTAGE_DELAY_S)
        self._failing_since: float | None = None
        self._timeout_factor = 1.0
        self._factor_set_at = time.monotonic()

    @property
    def has_alternative(self) -> bool:
        return len(self._urls) > 1

    def set_advertised_urls(self, urls: Sequence[str]) -> None:
        """Add `urls` to the invite's. Without `current_url`, they are another network's names."""
        if self.current_url in urls:
            if self.current_url.startswith("https://"):
                # A connection without TLS would expose the invite's token.
                urls = [url for url in urls if url.startswith("https://")]
            self._rank_urls([*self._invite_urls, *urls])

    def select_url(self, url: str) -> None:
        self._rank_urls([*self._urls, url])
        self.current_url = url

    def list_preferred_urls(self) -> list[str]:
        """Return the gateways that rank above the current one, best first."""
        return self._urls[: self._urls.index(self.current_url)]

    def list_next_urls(self) -> list[str]:
        """Return the other gateways in the order of failover."""
        index = self._urls.index(self.current_url)
        return self._urls[index + 1 :] + self._urls[:index]

    def is_blocked(self, url: str) -> bool:
        return time.monotonic() < self._blocked_until[url]

    def get_timeout_factor(self) -> float:
        half_life_count = (time.monotonic() - self._factor_set_at) / TIMEOUT_FACTOR_HALF_LIFE_S
        return max(1.0, self._timeout_factor * float(0.5**half_life_count))

    def get_ping_factor(self) -> float:
        return min(self.get_timeout_factor(), MAX_OVERLOAD_FACTOR)

    def get_connect_timeout(self) -> float:
        return CONNECT_TIMEOUT_S * self.get_timeout_factor()

    def get_failover_timeout(self, transfer_s: float) -> float:
        """`transfer_s` is the time that a ping may spend on the link."""
        return (FAILOVER_TIMEOUT_S + transfer_s) * self.get_timeout_factor()

    def get_silence_timeout(self, transfer_s: float) -> float:
        grace_period_s = min(GRACE_PERIOD_S * self.get_timeout_factor(), MAX_GRACE_PERIOD_S)
        return self.get_failover_timeout(transfer_s) + grace_period_s

    def record_pong_delay(self, delay_s: float) -> None:
        """`delay_s` excludes the time on the link. One late pong may be this machine's fault."""
        max_factor = min(2 * self.get_timeout_factor(), MAX_OVERLOAD_FACTOR)
        self._raise_timeout_factor(min(delay_s / NORMAL_PONG_DELAY_S, max_factor))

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
        self.current_url = next(iter(self.list_next_urls()), self.current_url)
        if is_timeout:
            self._raise_timeout_factor(min(2 * self.get_timeout_factor(), MAX_TIMEOUT_FACTOR))
        if self._failing_since is None:
            self._failing_since = now
        is_short = now - self._failing_since < SHORT_OUTAGE_S
        backoff = self._short_backoff if is_short else self._long_backoff
        return max(backoff.draw_delay(), self._blocked_until[self.current_url] - now)

    def _raise_timeout_factor(self, factor: float) -> None:
        self._timeout_factor = max(factor, self.get_timeout_factor())
        self._factor_set_at = time.monotonic()

    def _rank_urls(self, urls: Sequence[str]) -> None:
        """Rendezvous hashing: a new gateway leaves the order of the others unchanged."""
        self._urls = sorted(
            set(urls), key=lambda url: compute_digest(self._rank_salt + url.encode())
        )
