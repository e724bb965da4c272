"""Network addresses, written as "host:port" or "[ipv6]:port"."""

from rollex.protocol.errors import RollexError

MAX_PORT = 65_535


def parse_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    if not (host and port.isdecimal() and int(port) <= MAX_PORT):
        raise RollexError(f"address {address!r} is not host:port with a port up to {MAX_PORT}")
    return host.removeprefix("[").removesuffix("]"), int(port)


def format_address(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"
