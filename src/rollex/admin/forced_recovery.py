"""The recoveries that can lose acknowledged data. See journal/survivor-recovery.md."""

import asyncio
import dataclasses
import secrets
import tempfile
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

import msgspec

from rollex.admin.backup import (
    DEFAULT_KEPT_BACKUP_COUNT,
    READ_TIMEOUT_S,
    copy_to_backup,
    group_digests,
    list_needed_blobs,
    read_check_payloads,
)
from rollex.admin.backup_file import lock_backup
from rollex.admin.replica_copy import copy_newest_replica, copy_replica
from rollex.cluster.clients import Clients
from rollex.cluster.config.credentials import load_cell_id
from rollex.cluster.config.schema import Config
from rollex.cluster.roles import REPLICA_DIRECTORY_NAME
from rollex.exchange.backups import reduce_to_backup
from rollex.exchange.machine import Exchange
from rollex.exchange.root.backups import record_backup
from rollex.exchange.root.state import RootState
from rollex.exchange.state import State
from rollex.exchange.survivors import end_incomplete_run, mark_lost_records, reconcile_survivor
from rollex.ledger.client.cells import CellClients
from rollex.ledger.client.replica_protocol import NodeStatus
from rollex.protocol.commands import RecordBackup
from rollex.protocol.errors import ConfigError, RollexError
from rollex.protocol.records import Checkpoint
from rollex.storage.disk import Disk
from rollex.storage.locks import lock_directory


@dataclass(frozen=True)
class Survivor:
    """What the newest log of a cell without a leader holds."""

    cell_index: int
    node_index: int
    silent_node_indexes: list[int]
    silent_store_indexes: list[int]
    version: int
    ban_count: int
    worker_count: int


@dataclass(frozen=True)
class SurvivorBackup:
    states: list[State]
    survivors: list[Survivor]
    # The cells that lack what cell 0 has seen of them, or have seen what cell 0 lacks.
    conflicting_cell_indexes: list[int]
    # By kind, the needed blobs that no answering store holds.
    missing_blob_counts: Counter[str]
    # By cell, the bans that it has reported to cell 0 and that its newest log lacks.
    lost_ban_counts: dict[int, int]
    # Those of which a blob is missing, oldest first.
    dropped_checkpoints: list[Checkpoint]
    is_run_ended: bool


async def write_survivor_backup(config: Config, clients: Clients, path: Path) -> SurvivorBackup:
    """Write a backup of what the nodes still hold. It needs no quorum and changes no node."""
    if path.exists():
        raise RollexError(f"{path} exists; pass another --output, so that no backup is replaced")
    statuses = await asyncio.gather(*(cell.ledger.get_node_statuses() for cell in clients.cells))
    host_cell, *remote_cells = map(_exclude_silent_stores, clients.cells, statuses)
    clients = Clients(host_cell.ledger, host_cell.blobs, remote_cells)
    copies = [await _copy_cell(config, clients, 0, statuses[0])]
    for index, nodes in enumerate(statuses[1:], start=1):
        if index in copies[0][0].root.abandoned_cell_indexes:
            copies.append((Exchange().state, None))
        else:
            copies.append(await _copy_cell(config, clients, index, nodes))
    if not any(survivor for _, survivor in copies):
        raise RollexError("every cell has a leader, so there is nothing to recover")
    state, *remote_states = states = [each for each, _ in copies]
    if (last_index := max(state.root.remote_cells, default=0)) >= len(states):
        raise ConfigError(f"this rollex.toml does not list cell {last_index}")
    root_progress, cells = _encode_root_progress(state), config.list_cells()
    lost_ban_counts = {
        index: count
        for index, known in state.root.remote_cells.items()
        if (count := known.report.ban_count - len(states[index].cell.bans)) > 0
    }
    conflicting_indexes = [
        index
        for index, remote in enumerate(remote_states, start=1)
        if not reconcile_survivor(state, remote, index, cells[index].gateway_urls)
    ]
    payloads, deleted_digests = await read_check_payloads(clients, states)
    reduce_to_backup(state, remote_states, deleted_digests=deleted_digests)
    missing = await _find_missing_blobs(clients, states)
    if remote_states and _has_leader(statuses[0]):
        later_state, _ = await _copy_cell(config, clients, 0, statuses[0])
        if _encode_root_progress(later_state) != root_progress:
            raise RollexError("the run goes on in cell 0; stop the learner and gateways first")
    had_run, dropped = state.root.run is not None, []
    if conflicting_indexes or missing:
        dropped = end_incomplete_run(state, remote_states, missing)
    if conflicting_indexes:
        mark_lost_records(state)
    _record_own_backup(state.root)
    with lock_backup(path):
        await copy_to_backup(clients, states, path, payloads)
    return SurvivorBackup(
        states,
        [survivor for _, survivor in copies if survivor],
        conflicting_indexes,
        Counter(missing.values()),
        lost_ban_counts,
        dropped,
        is_run_ended=had_run and state.root.run is None,
    )


async def discard_log(config: Config, clients: Clients) -> Path:
    """Move this node's log away, so that it copies its peers'. Return the log's new directory."""
    node_index = config.get_node_index()
    nodes = await clients.cells[config.cell_index].ledger.get_node_statuses()
    if not all(node and node.has_current_data for i, node in enumerate(nodes) if i != node_index):
        raise RollexError("both other nodes must be in service first; see `rollex status`")
    directory = config.get_node_directory(node_index) / REPLICA_DIRECTORY_NAME
    if not directory.exists():
        raise RollexError(f"{directory} does not exist; run this on the machine of the node")
    try:
        with lock_directory(directory):
            path = directory.rename(tempfile.mkdtemp(prefix="discarded-", dir=directory.parent))
        Disk().sync_directory(directory.parent)
    except OSError as error:
        raise RollexError(f"cannot move {directory} away: {error}") from error
    return path


def _record_own_backup(root: RootState) -> None:
    """Keep its external checkpoints needed. A backup that the survivor missed may name them too."""
    kept_count = root.kept_backup_count or DEFAULT_KEPT_BACKUP_COUNT
    backup_id = secrets.randbits(63)
    for is_complete in (False, True):
        record_backup(root, RecordBackup(backup_id, kept_count, is_complete))


def _has_leader(nodes: list[NodeStatus | None]) -> bool:
    return any(node and node.role == "leader" for node in nodes)


def _exclude_silent_stores(cell: CellClients, nodes: list[NodeStatus | None]) -> CellClients:
    blobs = cell.blobs
    if all(node is None or node.is_store_silent for node in nodes) and any(nodes):
        raise RollexError("no blob store of a cell answers; start `rollex ledger` on its nodes")
    # In descending order, because each exclusion shifts the later indexes.
    for index, node in reversed([*enumerate(nodes)]):
        if node is None or node.is_store_silent:
            blobs = blobs.exclude_store(index)
    return dataclasses.replace(cell, blobs=blobs)


async def _copy_cell(
    config: Config, clients: Clients, cell_index: int, nodes: list[NodeStatus | None]
) -> tuple[State, Survivor | None]:
    ledger, cell_id = clients.cells[cell_index].ledger, load_cell_id(config.select_cell(cell_index))
    indexes = [node.node_index for node in nodes if node]
    if has_leader := _has_leader(nodes):
        copy = await copy_replica(ledger, cell_id, None)
    elif found := await copy_newest_replica(ledger, cell_id, indexes):
        node_index, copy = found
    else:
        raise RollexError(
            f"no node of cell {cell_index} that answers has a log; start `rollex ledger` on the "
            "survivor, or restore a backup"
        )
    copy.replay_log(lambda _command: False)
    state = copy.exchange.state
    if has_leader:
        return state, None
    silent_indexes = [index for index in range(len(nodes)) if index not in indexes]
    store_indexes = [node.node_index for node in nodes if node and node.is_store_silent]
    counts = state.cell.version, len(state.cell.bans), len(state.cell.workers)
    return state, Survivor(cell_index, node_index, silent_indexes, store_indexes, *counts)


def _encode_root_progress(state: State) -> bytes:
    """Return what another cell's copy must not be ahead of."""
    root = state.root
    counts = [(c.count_workers(), len(c.forwarded_bans)) for c in root.remote_cells.values()]
    return msgspec.msgpack.encode((root.epoch, root.version, root.batches, counts))


async def _find_missing_blobs(clients: Clients, states: list[State]) -> dict[bytes, str]:
    """Return the kind of each, by digest."""
    missing = {}
    for cell, state in zip(clients.cells, states, strict=True):
        payloads = {sample.blob_digest for sample in state.cell.samples}
        for digests in filter(None, group_digests(list_needed_blobs(state))):
            found = await cell.blobs.get_blobs(digests, is_bulk=True, timeout_s=READ_TIMEOUT_S)
            for digest in (key for key, data in zip(digests, found, strict=True) if data is None):
                if digest in state.cell.blobs.permanent:
                    missing[digest] = "files of sample records, problems or ban evidence"
                elif digest in payloads:
                    missing[digest] = "bundles of payloads"
                else:
                    missing[digest] = "chunks of weights or checkpoints"
    return missing
