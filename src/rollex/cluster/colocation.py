"""Refuses to run a ledger node on the machine of another node of its cell."""

import ipaddress
import socket

import psutil

from rollex.cluster.config.schema import Config, is_loopback
from rollex.protocol.errors import ConfigError
from rollex.transport.addresses import parse_address


def check_peers_are_remote(config: Config) -> None:
    """Resolve the peers here, because this is where their names must lead to other machines.

    A peer that is written as a loopback address is exempt: it is local by intent, or a proxy.
    """
    cell, node_index = config.get_own_cell(), config.get_node_index()
    pairs = enumerate(zip(cell.replica_addresses, cell.store_addresses, strict=True))
    peers = {parse_address(each)[0]: i for i, pair in pairs if i != node_index for each in pair}
    for host, index in peers.items():
        for address in () if is_loopback(host) else _resolve_host(host):
            if is_loopback(address) or address in _list_own_addresses():
                raise ConfigError(
                    f"host {host!r} of node {index} resolves to {address}, which is the machine of "
                    f"node {node_index}; the ledger nodes of cell {config.cell_index} need a "
                    "machine each. Correct the name, or move one with `rollex ledger replace`"
                )
    _check_names_are_distinct(config)


def _check_names_are_distinct(config: Config) -> None:
    """Refuse two names of one endpoint. Two ports of one address may lead to two machines."""
    indexes: dict[tuple[frozenset[str], int], int] = {}
    for index, address in enumerate(config.get_own_cell().replica_addresses):
        host, port = parse_address(address)
        resolved = frozenset(_resolve_host(host))
        if not resolved or any(map(is_loopback, resolved)):
            continue
        if (other_index := indexes.setdefault((resolved, port), index)) != index:
            raise ConfigError(
                f"host {host!r} of node {index} resolves to {min(resolved)}, like that of node "
                f"{other_index}; the ledger nodes of cell {config.cell_index} need a machine each. "
                "Correct the name, or move one with `rollex ledger replace`"
            )


def _list_own_addresses() -> set[str]:
    return {
        _normalize_address(entry.address)
        for entries in psutil.net_if_addrs().values()
        for entry in entries
        if entry.family in (socket.AF_INET, socket.AF_INET6)
    }


def _resolve_host(host: str) -> set[str]:
    """A node must start while a peer's name does not resolve, as when that machine is gone."""
    try:
        results = socket.getaddrinfo(host, None, type=socket.SOCK_STREAM)
    except (OSError, UnicodeError):
        return set()
    return {_normalize_address(str(result[4][0])) for result in results}


def _normalize_address(text: str) -> str:
    address = ipaddress.ip_address(text)
    return str(getattr(address, "ipv4_mapped", None) or address)
