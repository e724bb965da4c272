"""Creates the listening sockets of every role."""

import contextlib
import errno
import socket

from rollex.protocol.errors import RollexError
from rollex.transport.addresses import format_address

WILDCARD_HOSTS = ("", "0.0.0.0", "::")
_MISSING_FAMILY_ERRNOS = (errno.EAFNOSUPPORT, errno.EADDRNOTAVAIL)


def create_listeners(
    host: str, port: int, backlog: int, *, reuse_port: bool = False
) -> list[socket.socket]:
    """Listen on one port at each address of `host`. A wildcard means IPv4 and IPv6 alike.

    Each family has its own socket, so IPv4 clients do not appear with IPv4-mapped addresses.
    An address that this machine lacks is skipped if another one can be bound.
    """
    listeners: list[socket.socket] = []
    errors: list[OSError] = []
    with contextlib.ExitStack() as stack:
        try:
            addresses = socket.getaddrinfo(
                None if host in WILDCARD_HOSTS else host,
                port,
                type=socket.SOCK_STREAM,
                flags=socket.AI_PASSIVE,
            )
            for family, *_, address in dict.fromkeys(addresses):
                # With `port` 0, the first socket chooses the port of the others.
                bound_port = listeners[0].getsockname()[1] if listeners else port
                try:
                    listener = socket.create_server(
                        (address[0], bound_port, *address[2:]),
                        family=family,
                        backlog=backlog,
                        reuse_port=reuse_port,
                    )
                except OSError as error:
                    if error.errno not in _MISSING_FAMILY_ERRNOS:
                        raise
                    errors.append(error)
                else:
                    listeners.append(stack.enter_context(listener))
            if not listeners:
                raise errors[0]
        except OSError as error:
            raise RollexError(f"cannot listen on {format_address(host, port)}: {error}") from error
        stack.pop_all()
    return listeners
