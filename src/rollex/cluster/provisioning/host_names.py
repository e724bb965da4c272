"""Checks the names of hosts, and recognizes two spellings of one."""

import contextlib
import ipaddress
import re
import socket
from collections.abc import Iterable

from rollex.cluster.config.schema import LOOPBACK_HOST
from rollex.protocol.errors import ConfigError

# A host is also the name of its directory, so it must not contain a path separator.
_HOST_PATTERN = re.compile(r"[A-Za-z0-9:][A-Za-z0-9.:_-]{0,252}")


def check_host(host: str) -> None:
    has_port = host.count(":") == 1
    if has_port or not _HOST_PATTERN.fullmatch(host):
        raise ConfigError(f"host {host!r} is not a DNS name or an IP address without a port")


def normalize_host(host: str) -> str:
    """Return the same text for every spelling that a resolver takes for the same host."""
    name = host.lower().rstrip(".")
    with contextlib.suppress(ValueError):
        address = ipaddress.IPv6Address(name)
        name = str(address.ipv4_mapped or address)
    # It also reads the short, octal and hexadecimal forms, such as 10.1 and 0xa.0.0.1.
    with contextlib.suppress(OSError):
        name = socket.inet_ntoa(socket.inet_aton(name))
    is_own_machine = name in ("localhost", "::1", "::", "0.0.0.0") or name.endswith(".localhost")
    return LOOPBACK_HOST if is_own_machine else name


def check_distinct_hosts(hosts: Iterable[str], others: Iterable[str], description: str) -> None:
    """Refuse one of `hosts` that is the same machine as another of them, or of `others`."""
    spellings = {normalize_host(host): host for host in others}
    for host in hosts:
        if (name := normalize_host(host)) in spellings:
            raise ConfigError(
                f"one host is listed twice, as {spellings[name]!r} and {host!r}; {description} "
                "need a machine each"
            )
        spellings[name] = host
