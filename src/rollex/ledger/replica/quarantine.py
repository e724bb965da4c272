"""A replica whose state has diverged reports only that, until its directory is replaced."""

import asyncio
import contextlib
import logging
import os
from collections.abc import Callable
from pathlib import Path

import msgspec

from rollex.ledger.blob_feed import FEED_METHOD
from rollex.ledger.client.replica_protocol import NOT_LEADER, Method, NodeStatus
from rollex.ledger.replica import metrics
from rollex.ledger.replica.access import ROLES_BY_METHOD
from rollex.protocol.errors import Reason, RefusedError
from rollex.storage.disk import Disk
from rollex.storage.unreadable_files import read_optional_file
from rollex.transport.security import Security
from rollex.transport.server import Handler, RpcServer

_FILE_NAME = "diverged.txt"

_logger = logging.getLogger(__name__)


def read_quarantine_reason(directory: Path) -> str | None:
    content = read_optional_file(directory / _FILE_NAME)
    return None if content is None else content.decode(errors="replace")


def write_quarantine_reason(directory: Path, disk: Disk, reason: str) -> None:
    try:
        disk.replace_file(directory / _FILE_NAME, reason.encode())
    except OSError as error:
        _logger.error("cannot write %s, so a restart ends the quarantine: %s", _FILE_NAME, error)


async def serve_quarantine_status(
    node_index: int, address: str, security: Security, reason: str
) -> None:
    """Serve until cancelled."""
    _logger.critical("node %d has stopped answering: %s", node_index, reason)
    status = NodeStatus(node_index, "diverged", waiting_reason=reason, process_id=os.getpid())
    metrics.export_status(status)
    handlers = build_status_handlers(lambda: status)
    server = RpcServer(security, handlers, roles_by_method=ROLES_BY_METHOD)
    with contextlib.closing(server):
        await server.listen(address)
        await asyncio.Future()


def build_status_handlers(get_status: Callable[[], NodeStatus]) -> dict[int, Handler]:
    """Return the handlers of a node that answers only status requests."""
    handlers: dict[int, Handler] = dict.fromkeys(
        [*Method, FEED_METHOD],
        lambda request: request.refuse(
            RefusedError(Reason.UNAVAILABLE, get_status().waiting_reason or "")
        ),
    )
    handlers[Method.GET_NODE_STATUS] = lambda request: request.reply(
        msgspec.msgpack.encode(get_status())
    )
    handlers[Method.SUBMIT] = handlers[Method.QUERY] = lambda request: request.reply(NOT_LEADER)
    return handlers
