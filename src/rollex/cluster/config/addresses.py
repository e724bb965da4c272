"""Follows the ledger addresses in rollex.toml, so that replacing a node restarts no other."""

import contextlib
from collections.abc import Callable

from rollex.cluster.config.reloading import Reloader
from rollex.cluster.config.schema import Config, load_config
from rollex.protocol.errors import ConfigError


def create_address_resolver(config: Config) -> Callable[[str], str]:
    """Map a ledger address of `config` to the one that its file now has at the same position."""
    if (source := config.source) is None:
        return str
    addresses: dict[str, str] = {}

    def read_addresses() -> dict[str, str]:
        # A file that is being copied, or is deleted, changes nothing. A process without TLS must
        # not leave loopback, which the override makes an error.
        with contextlib.suppress(ConfigError):
            current = load_config(source.path, {"tls": config.tls}).list_ledger_addresses()
            addresses.update(zip(source.addresses, current, strict=False))
        return addresses

    reloader = Reloader(read_addresses, source.path)
    return lambda address: reloader.get_value().get(address, address)
