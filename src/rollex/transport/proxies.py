"""Selects the proxy for a URL from the environment, or from the settings of Windows and macOS.

A proxy that applies is either used or an error. No request falls back to a direct connection.
"""

from urllib.request import getproxies, proxy_bypass

from yarl import URL

from rollex.protocol.errors import UnavailableError

INVALID_URL_DETAIL = (
    "the gateway or proxy URL is invalid; percent-encode any / ? # or @ in a password"
)
# These apply to a URL whose scheme has no proxy. "socks" is that of macOS's or Windows's settings.
_FALLBACK_KEYS = ("all", "socks")
_KEYS = ("http", "https", *_FALLBACK_KEYS)
PROXY_VARIABLES = frozenset(f"{key}_proxy" for key in _KEYS)


def has_proxy() -> bool:
    """Return whether any proxy is configured, even one that applies to no gateway."""
    return not getproxies().keys().isdisjoint(_KEYS)


def find_proxy(url: str, *, is_relay: bool = False) -> URL | None:
    """Return the HTTP proxy for `url`, if any. Raise `UnavailableError` for another kind.

    A gateway chooses a relay's scheme, so the proxy of either scheme applies to a relay.
    """
    try:
        parsed, proxies = URL(url), getproxies()
        keys = parsed.scheme, *(("https", "http") if is_relay else ()), *_FALLBACK_KEYS
        key = next((key for key in keys if key in proxies), None)
        if key is None or _is_exempt(parsed):
            return None
        proxy = URL(proxies[key] if "://" in proxies[key] else f"http://{proxies[key]}")
    except ValueError:
        raise UnavailableError(INVALID_URL_DETAIL) from None
    # An unescaped / ? or # ends the host early, and the rest of the password would be logged.
    if "@" in proxy.path_qs + proxy.fragment:
        raise UnavailableError(INVALID_URL_DETAIL)
    if key == "socks" or proxy.scheme not in ("http", "https"):
        kind = "SOCKS" if key == "socks" or proxy.scheme.startswith("socks") else "non-HTTP"
        raise UnavailableError(
            f"proxy: {key.upper()}_PROXY or the system's settings name a {kind} proxy, which "
            f"rollex neither supports nor bypasses; set {parsed.scheme.upper()}_PROXY to an HTTP "
            f"proxy, or NO_PROXY={parsed.host} to connect directly"
        )
    return proxy


def describe_route(url: str) -> str:
    """Return `url` with its proxy, or with the reason why a configured proxy is not used."""
    if proxy := find_proxy(url):
        return f"{url} through the proxy {proxy.with_user(None)}"
    if not has_proxy():
        return url
    if _is_exempt(URL(url)):
        return f"{url} directly, since NO_PROXY or the system's settings exempt it"
    return f"{url} directly, since neither {URL(url).scheme.upper()}_PROXY nor ALL_PROXY is set"


def _is_exempt(url: URL) -> bool:
    """NO_PROXY may have an IPv6 address with or without brackets."""
    return any(proxy_bypass(host or "") for host in {url.host_port_subcomponent, url.raw_host})
