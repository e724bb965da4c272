"""A replica whose disk fails a read at the start writes nothing until its files are dispensable."""

import asyncio
import contextlib
import itertools
import logging
import os
from collections.abc import Sequence
from pathlib import Path

from rollex.consensus.config import Config
from rollex.ledger.client.replica_protocol import NodeStatus
from rollex.ledger.replica import metrics
from rollex.ledger.replica.access import ROLES_BY_METHOD
from rollex.ledger.replica.peers import CALL_TIMEOUT_S, Peers
from rollex.ledger.replica.quarantine import build_status_handlers
from rollex.protocol.errors import RollexError
from rollex.storage.disk import Disk
from rollex.storage.replica_storage import move_log_away
from rollex.storage.store_marker import StoreMarker
from rollex.storage.unreadable_files import (
    UnreadableFileError,
    list_optional_directory,
    read_optional_file,
)
from rollex.transport.security import Security
from rollex.transport.server import RpcServer

RETRY_INTERVAL_S = 1.0
# An error that ends within this many retries costs no copy from the peers.
MIN_RETRY_COUNT = 5

_logger = logging.getLogger(__name__)


async def wait_until_readable_or_dispensable(
    error: UnreadableFileError,
    config: Config,
    listen_address: str,
    replica_addresses: Sequence[str],
    security: Security,
) -> bool:
    """Serve only status requests meanwhile. Return whether the read still fails."""
    reason = (
        f"{error}; it retries, and copies its peers' data instead once both have intact disks. If "
        "they do not, repair the disk, or move this node's directory away"
    )
    _logger.error("node %d is recovering: %s", config.node_index, reason)
    status = NodeStatus(
        config.node_index,
        "recovering",
        waiting_reason=reason,
        process_id=os.getpid(),
        is_log_readable=False,
    )
    metrics.export_status(status)
    handlers = build_status_handlers(lambda: status)
    server = RpcServer(security, handlers, roles_by_method=ROLES_BY_METHOD)
    peers = Peers(config, replica_addresses, security, lambda _: None)
    with contextlib.closing(server), contextlib.closing(peers):
        await server.listen(listen_address)
        for retry_count in itertools.count(1):
            await asyncio.sleep(RETRY_INTERVAL_S)
            if await asyncio.to_thread(_is_readable, error.path):
                break
            if retry_count >= MIN_RETRY_COUNT:
                statuses = await peers.list_statuses(CALL_TIMEOUT_S)
                if sum(each.is_disk_intact for each in statuses) == len(config.peer_indexes):
                    return True
    return False


def discard_unreadable_files(path: Path, directory: Path, store_marker: StoreMarker | None) -> None:
    """Make the store's directory count as lost if it has `path`, and otherwise the replica's."""
    if store_marker is None or not path.is_relative_to(store_marker.directory):
        _logger.warning("moved the unreadable log to %s", move_log_away(directory))
        return
    try:
        store_marker.delete_counter(Disk())
    except OSError as error:
        raise RollexError(f"cannot read or change {store_marker.directory}: {error}") from error


def _is_readable(path: Path) -> bool:
    try:
        (list_optional_directory if path.is_dir() else read_optional_file)(path)
    except OSError:
        return False
    return True
