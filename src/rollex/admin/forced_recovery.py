"""The recoveries that can lose acknowledged data. See journal/survivor-recovery.md."""

import asyncio
import contextlib
import dataclasses
import secrets
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

import msgspec

from rollex.admin.backup import (
    DEFAULT_KEPT_BACKUP_COUNT,
    READ_TIMEOUT_S,
    abandon_skipped_cells,
    check_skipped_indexes,
    copy_to_backup,
    group_digests,
    list_needed_blobs,
    read_check_payloads,
)
from rollex.admin.replica_copy import CATCH_UP_POLL_INTERVAL_S, copy_newest_replica, copy_replica
from rollex.cluster.clients import ADMIN_TIMEOUT_S, Clients
from rollex.cluster.config.credentials import load_cell_id
from rollex.cluster.config.schema import Config
from rollex.cluster.files import has_entry
from rollex.cluster.roles import REPLICA_DIRECTORY_NAME
from rollex.exchange.abandonment import remove_cells
from rollex.exchange.backup_losses import BackupLosses, reduce_to_intact_backup
from rollex.exchange.machine import Exchange
from rollex.exchange.root.backups import record_backup
from rollex.exchange.root.state import RootState
from rollex.exchange.state import State
from rollex.exchange.survivors import end_incomplete_run, mark_lost_records, reconcile_survivor
from rollex.ledger.client.cells import CellClients
from rollex.ledger.client.replica_protocol import NodeStatus
from rollex.ledger.client.replicas import LedgerClient
from rollex.protocol.commands import AbandonCells, RecordBackup
from rollex.protocol.errors import ConfigError, RollexError
from rollex.storage.atomic_files import lock_output_file
from rollex.storage.replica_storage import move_log_away

_NO_LOG_ADVICE = "that answers has a log; start `rollex ledger` on the survivor"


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
    losses: BackupLosses
    is_run_ended: bool
    # The listed cells of which cell 0 has not heard, and of which no node gives a log.
    unstarted_cell_indexes: list[int]


async def write_survivor_backup(
    config: Config, clients: Clients, path: Path, skipped_indexes: Sequence[int] = ()
) -> SurvivorBackup:
    """Write a backup of what the nodes still hold. It needs no quorum and changes no node.

    In the backup, the cells of `skipped_indexes` are abandoned.
    """
    check_skipped_indexes(clients, skipped_indexes)
    with lock_output_file(path):
        if has_entry(path):
            raise RollexError(
                f"{path} exists; pass another --output, so that no backup is replaced"
            )
        return await _write_survivor_backup(config, clients, path, skipped_indexes)


async def _write_survivor_backup(
    config: Config, clients: Clients, path: Path, skipped_indexes: Sequence[int]
) -> SurvivorBackup:
    statuses = await asyncio.gather(*(wait_for_step_down(cell.ledger) for cell in clients.cells))
    copies, unstarted_indexes = await _copy_cells(config, clients, statuses, skipped_indexes)
    if not (survivors := [survivor for _, survivor in copies.values() if survivor]):
        raise RollexError("every cell has a leader, so there is nothing to recover")
    # The last cells may be left out, like those that are added after a backup.
    cell_count = 1 + max({*range(len(statuses))}.difference(unstarted_indexes))
    states = [copies[i][0] if i in copies else Exchange().state for i in range(cell_count)]
    host_cell, *remote_cells = (
        _exclude_silent_stores(cell, statuses[index]) if index in copies else cell
        for index, cell in enumerate(clients.cells[:cell_count])
    )
    clients = Clients(host_cell.ledger, host_cell.blobs, remote_cells)
    state, *remote_states = states
    root_progress = _encode_root_progress(state)
    lost_ban_counts = {
        index: count
        for index, known in state.root.remote_cells.items()
        if index in copies and (count := known.report.ban_count - len(states[index].cell.bans)) > 0
    }
    conflicting_indexes = await _reconcile_cells(config, states, [*copies][1:], skipped_indexes)
    payloads, deleted_digests = await read_check_payloads(clients, states)
    missing = await _find_missing_blobs(clients, states)
    losses = reduce_to_intact_backup(states, deleted_digests, missing.keys())
    needed_digests = {digest for each in states for digest in list_needed_blobs(each)}
    missing = {digest: kind for digest, kind in missing.items() if digest in needed_digests}
    if remote_states and _has_leader(statuses[0]):
        later_copy = await _copy_cell(config, clients, 0, statuses[0])
        if later_copy is None or _encode_root_progress(later_copy[0]) != root_progress:
            raise RollexError("the run goes on in cell 0; stop the learner and gateways first")
    had_run = state.root.run is not None
    if conflicting_indexes or missing:
        dropped = end_incomplete_run(state, remote_states, missing)
        # The end of the run has deleted all records and evidence.
        losses, payloads = BackupLosses([*dict.fromkeys(losses.checkpoints + dropped)]), {}
    if conflicting_indexes:
        mark_lost_records(state)
    _record_own_backup(state.root)
    await copy_to_backup(clients, states, path, payloads | losses.replacement_blobs)
    return SurvivorBackup(
        states,
        survivors,
        conflicting_indexes,
        Counter(missing.values()),
        lost_ban_counts,
        losses,
        is_run_ended=had_run and state.root.run is None,
        unstarted_cell_indexes=unstarted_indexes,
    )


async def _copy_cells(
    config: Config,
    clients: Clients,
    statuses: list[list[NodeStatus | None]],
    skipped_indexes: Sequence[int],
) -> tuple[dict[int, tuple[State, Survivor | None]], list[int]]:
    """Return the copies by cell index, and the indexes of the cells that have never started."""
    copies, unstarted_indexes = {}, []
    if (root_copy := await _copy_cell(config, clients, 0, statuses[0])) is None:
        raise RollexError(f"no node of cell 0 {_NO_LOG_ADVICE}, or restore a backup")
    copies[0], root = root_copy, root_copy[0].root
    if (last_index := max(root.remote_cells, default=0)) >= len(statuses):
        raise ConfigError(f"this rollex.toml does not list cell {last_index}")
    for index, nodes in enumerate(statuses[1:], start=1):
        if index in root.abandoned_cell_indexes or index in skipped_indexes:
            continue
        if copy := await _copy_cell(config, clients, index, nodes):
            copies[index] = copy
        elif index in root.remote_cells:
            raise RollexError(
                f"no node of cell {index} {_NO_LOG_ADVICE}, restore a backup, or pass "
                f"--skip-cell={index} to abandon the cell"
            )
        else:
            unstarted_indexes.append(index)
    return copies, unstarted_indexes


async def _reconcile_cells(
    config: Config, states: list[State], indexes: list[int], skipped_indexes: Sequence[int]
) -> list[int]:
    """Return those of `indexes` whose cells disagree with cell 0."""

    def list_conflicts() -> list[int]:
        urls = [cell.gateway_urls for cell in config.list_cells()]
        return [i for i in indexes if not reconcile_survivor(states[0], states[i], i, urls[i])]

    conflicting_indexes = list_conflicts()
    if skipped_indexes and conflicting_indexes:
        # The run ends, so the sizes of its batches do not matter.
        remove_cells(states[0], AbandonCells([*skipped_indexes], {}))
    elif skipped_indexes:
        await abandon_skipped_cells(states, skipped_indexes)
        return list_conflicts()
    return conflicting_indexes


async def discard_log(config: Config, clients: Clients) -> Path:
    """Move this node's log away, so that it copies its peers'. Return the log's new directory."""
    node_index = config.get_node_index()
    nodes = await clients.cells[config.cell_index].ledger.get_node_statuses()
    if not all(node and node.has_current_data for i, node in enumerate(nodes) if i != node_index):
        raise RollexError("both other nodes must be in service first; see `rollex status`")
    directory = config.get_node_directory(node_index) / REPLICA_DIRECTORY_NAME
    if not directory.exists():
        raise RollexError(f"{directory} does not exist; run this on the machine of the node")
    return move_log_away(directory)


def _record_own_backup(root: RootState) -> None:
    """Keep its external checkpoints needed. A backup that the survivor missed may name them too."""
    kept_count = root.kept_backup_count or DEFAULT_KEPT_BACKUP_COUNT
    backup_id = secrets.randbits(63)
    for is_complete in (False, True):
        record_backup(root, RecordBackup(backup_id, kept_count, is_complete))


async def wait_for_step_down(ledger: LedgerClient) -> list[NodeStatus | None]:
    """Return the statuses once no node leads without a follower, as it does just after their loss.

    A node that still leads after the timeout has followers that only this machine cannot reach.
    """
    nodes = await ledger.get_node_statuses()
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(ADMIN_TIMEOUT_S):
            while _has_leader(nodes) and not any(n and n.role == "follower" for n in nodes):
                await asyncio.sleep(CATCH_UP_POLL_INTERVAL_S)
                nodes = await ledger.get_node_statuses()
    return nodes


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
) -> tuple[State, Survivor | None] | None:
    """Return None if no node that answers has a log."""
    ledger, cell_id = clients.cells[cell_index].ledger, load_cell_id(config.select_cell(cell_index))
    indexes = [node.node_index for node in nodes if node and node.can_serve_log]
    if has_leader := _has_leader(nodes):
        copy = await copy_replica(ledger, cell_id, None)
    elif found := await copy_newest_replica(ledger, cell_id, indexes):
        node_index, copy = found
    else:
        return None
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
