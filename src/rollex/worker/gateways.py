"""A worker's ranking of the gateways, and its timeouts for them. Neither reads a clock."""

import math
from collections.abc import Sequence

from rollex.protocol.blobs import compute_digest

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


class GatewayRanking:
    """Each worker has a random `salt`, and so its own order, which spreads the fleet."""

    def __init__(self, invite_urls: Sequence[str], salt: bytes) -> None:
        self._salt = salt
        self._invite_urls = invite_urls
        self._set_base_urls(invite_urls)

    def set_advertised_urls(self, urls: Sequence[str]) -> None:
        """Add `urls` to the invite's. Without `current_url`, they are another network's names."""
        if self.current_url in urls:
            self._rank_urls([*self._base_urls, *self._filter_secure_urls(urls)])

    def replace_urls(self, urls: Sequence[str]) -> bool:
        """Use only the gateways of the worker's own cell. Return whether that changes anything."""
        urls = self._filter_secure_urls(urls)
        if not urls or self.current_url in urls:
            return False
        self._set_base_urls(urls)
        return True

    def add_invite_urls(self) -> None:
        """Also try the gateways of cell 0, which know if the worker's own cell is abandoned."""
        self._rank_urls([*self._urls, *self._invite_urls])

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

    def _set_base_urls(self, urls: Sequence[str]) -> None:
        self._base_urls = urls
        self._rank_urls(urls)
        self.current_url = self._urls[0]

    def _filter_secure_urls(self, urls: Sequence[str]) -> list[str]:
        """Plain HTTP would expose the invite's token, and control characters drive the terminal."""
        needs_tls = self.current_url.startswith("https://")
        prefix = "https://" if needs_tls else ""
        return [url for url in urls if url.startswith(prefix) and url.isprintable()]

    def _rank_urls(self, urls: Sequence[str]) -> None:
        """Rendezvous hashing: a new gateway leaves the order of the others unchanged."""
        self._urls = sorted(set(urls), key=lambda url: compute_digest(self._salt + url.encode()))


class GatewayTimeouts:
    def __init__(self) -> None:
        self._factor = 1.0
        self._factor_set_at = -math.inf

    def get_factor(self, now: float) -> float:
        half_life_count = (now - self._factor_set_at) / TIMEOUT_FACTOR_HALF_LIFE_S
        return max(1.0, self._factor * float(0.5**half_life_count))

    def get_ping_factor(self, now: float) -> float:
        return min(self.get_factor(now), MAX_OVERLOAD_FACTOR)

    def get_connect_timeout(self, now: float) -> float:
        return CONNECT_TIMEOUT_S * self.get_factor(now)

    def get_failover_timeout(self, now: float, transfer_s: float) -> float:
        """`transfer_s` is the time that a ping may spend on the link."""
        return (FAILOVER_TIMEOUT_S + transfer_s) * self.get_factor(now)

    def get_silence_timeout(self, now: float, transfer_s: float) -> float:
        grace_period_s = min(GRACE_PERIOD_S * self.get_factor(now), MAX_GRACE_PERIOD_S)
        return self.get_failover_timeout(now, transfer_s) + grace_period_s

    def record_pong_delay(self, now: float, delay_s: float) -> None:
        """`delay_s` excludes the time on the link. One late pong may be this machine's fault."""
        self._raise_factor(now, min(delay_s / NORMAL_PONG_DELAY_S, MAX_OVERLOAD_FACTOR))

    def record_timeout(self, now: float) -> None:
        self._raise_factor(now, MAX_TIMEOUT_FACTOR)

    def _raise_factor(self, now: float, max_factor: float) -> None:
        factor = self.get_factor(now)
        self._factor, self._factor_set_at = max(factor, min(2 * factor, max_factor)), now
