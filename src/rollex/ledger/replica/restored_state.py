"""A restored node's first start, at which it moves its snapshot past its peers' logs.

A peer that kept an earlier disk then installs the snapshot, instead of extending its own log.
"""

import asyncio
import contextlib
import logging
import math
import os
import secrets
import time
from collections.abc import Sequence
from pathlib import Path

import msgspec

from rollex.consensus.config import Config
from rollex.consensus.durability import Record, Write
from rollex.consensus.log import GENERATION_SIZE, MIN_SKIPPED_TERMS, Snapshot
from rollex.consensus.recovery import PERMISSION_TIMEOUT_MS
from rollex.ledger.client.replica_protocol import Method, NodeStatus
from rollex.ledger.replica import metrics
from rollex.ledger.replica.access import ROLES_BY_METHOD
from rollex.ledger.replica.peers import CALL_TIMEOUT_S, Peers
from rollex.ledger.replica.permissions import decode_permission
from rollex.ledger.replica.quarantine import build_status_handlers
from rollex.protocol.errors import CorruptDataError, RollexError
from rollex.storage.disk import Disk
from rollex.storage.replica_storage import ReplicaStorage
from rollex.storage.unreadable_files import read_optional_file
from rollex.transport.security import Security
from rollex.transport.server import Request, RpcServer

POLL_INTERVAL_S = 0.1

_PENDING_FILE_NAME = "restore-pending"

_logger = logging.getLogger(__name__)


def write_pending_snapshot(
    storage: ReplicaStorage, directory: Path, chunks: list[bytes], time_ms: int
) -> None:
    storage.load_state()
    _write_snapshot(storage, chunks, time_ms, generation=1)
    Disk().replace_file(directory / _PENDING_FILE_NAME, b"")


def is_restore_pending(directory: Path) -> bool:
    return read_optional_file(directory / _PENDING_FILE_NAME) is not None


async def complete_pending_restore(
    storage: ReplicaStorage,
    directory: Path,
    config: Config,
    listen_address: str,
    replica_addresses: Sequence[str],
    security: Security,
) -> list[int] | None:
    """Return the peers that answered, if the operator let the restore complete without one."""
    durable, chunks = storage.load_state()
    if not chunks:
        raise CorruptDataError(f"the restored snapshot in {directory} is damaged; restore again")
    with contextlib.closing(Peers(config, replica_addresses, security, lambda _: None)) as peers:
        statuses = await _wait_for_peers(peers, config, listen_address, security)
    numbers = [number for status in statuses for number in (status.term, status.last_index)]
    last_generation = max(durable.snapshot.index, *numbers) // GENERATION_SIZE
    try:
        _write_snapshot(storage, chunks, durable.snapshot.time_ms, last_generation + 1)
        (directory / _PENDING_FILE_NAME).unlink()
        Disk().sync_directory(directory)
    except OSError as error:
        raise RollexError(f"cannot complete the restore in {directory}: {error}") from error
    indexes = [status.node_index for status in statuses]
    return indexes if len(indexes) < len(config.peer_indexes) else None


async def _wait_for_peers(
    peers: Peers, config: Config, listen_address: str, security: Security
) -> list[NodeStatus]:
    """Serve only status requests until the peers' statuses allow the restore, and return them."""
    started_at = time.monotonic()
    trusted_indexes: set[int] = set()
    trusted_until = -math.inf
    reason = _find_waiting_reason(config, [], is_disk_trusted=False)
    status = NodeStatus(
        config.node_index, "recovering", waiting_reason=reason, process_id=os.getpid()
    )

    def get_status() -> NodeStatus:
        return msgspec.structs.replace(status, uptime_s=time.monotonic() - started_at)

    def handle_trust_disk(request: Request) -> None:
        nonlocal trusted_indexes, trusted_until
        trusted_indexes = {*decode_permission(request, get_status())} - {config.node_index}
        trusted_until = time.monotonic() + PERMISSION_TIMEOUT_MS / 1000
        request.reply(msgspec.msgpack.encode(get_status()))

    handlers = build_status_handlers(get_status)
    handlers[Method.TRUST_DISK] = handle_trust_disk
    server = RpcServer(security, handlers, roles_by_method=ROLES_BY_METHOD)
    metrics.export_status(status)
    with contextlib.closing(server):
        await server.listen(listen_address)
        while True:
            statuses = await peers.list_statuses(CALL_TIMEOUT_S)
            have_answered = trusted_indexes <= {each.node_index for each in statuses}
            is_disk_trusted = have_answered and time.monotonic() <= trusted_until
            if (reason := _find_waiting_reason(config, statuses, is_disk_trusted)) is None:
                return statuses
            if (refusal := peers.find_refusal()) is not None:
                reason = f"cannot join a peer ({refusal.detail})"
            if reason != status.waiting_reason:
                status = msgspec.structs.replace(status, waiting_reason=reason)
                _logger.info("node %d is recovering: %s", config.node_index, reason)
            await asyncio.sleep(POLL_INTERVAL_S)


def _find_waiting_reason(
    config: Config, statuses: list[NodeStatus], is_disk_trusted: bool
) -> str | None:
    silent_indexes = sorted({*config.peer_indexes} - {status.node_index for status in statuses})
    if silent_indexes and not (is_disk_trusted and statuses):
        return (
            f"it was restored, and needs a reply from node {' and '.join(map(str, silent_indexes))}"
            "; start the ledger there or, if one machine is lost permanently, run "
            "`rollex ledger recover --trust-disk`"
        )
    # This directory may be an old copy, of a restore that the cluster has long completed.
    if sum(map(_has_used_log, statuses)) >= config.quorum_size:
        return (
            "it was restored, but both other nodes have data; stop them and move their "
            "directories away to complete the restore, or this node's to cancel it"
        )
    return None


def _has_used_log(status: NodeStatus) -> bool:
    """Whether the node has more than an empty log or a newly restored snapshot."""
    return status.last_index > (status.snapshot_index if status.role == "recovering" else 0)


def _write_snapshot(
    storage: ReplicaStorage, chunks: list[bytes], time_ms: int, generation: int
) -> None:
    start = generation * GENERATION_SIZE
    # Raft takes equal positions for equal states. Of several concurrent restores, one must win.
    index = start + secrets.randbelow(GENERATION_SIZE // 2)
    # The first entry commits a term gap, after which no earlier disk's log is accepted. Its size is
    # random, so that a disk of an earlier restore with this generation shares no entry's term.
    term = start + MIN_SKIPPED_TERMS + secrets.randbelow(GENERATION_SIZE // 2)
    snapshot = Snapshot(index, start, time_ms, len(chunks), ledger_id=secrets.randbits(63))
    record = Record(term, None, snapshot, index + 1, [])
    storage.delete_files(storage.perform_write(Write(record, chunks, is_disk_current=False)))
