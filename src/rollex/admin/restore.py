"""Turn a backup into one ledger node's directory, from which the other two nodes then recover."""

import asyncio
import contextlib
import secrets
import shutil
from collections.abc import Iterator
from pathlib import Path

from rollex.admin.backup_file import read_backup
from rollex.admin.checkpoint_record import adopt_recorded_checkpoints, mark_copied_records_as_used
from rollex.admin.sibling_backups import adopt_sibling_checkpoints
from rollex.cluster.clients import Clients
from rollex.cluster.config.credentials import load_cell_id
from rollex.cluster.config.schema import Config
from rollex.cluster.files import delete_tree, has_entry
from rollex.cluster.roles import REPLICA_DIRECTORY_NAME, STORE_DIRECTORY_NAME
from rollex.exchange.backups import (
    RESTORED_RUN_ID_PREFIX_BYTES,
    begin_restored_run,
    compute_restored_run_id,
)
from rollex.exchange.machine import Exchange
from rollex.exchange.state import State
from rollex.ledger.replica.restored_state import write_pending_snapshot
from rollex.protocol.errors import ConfigError, CorruptDataError, RefusedError, RollexError
from rollex.storage.atomic_files import lock_output_file
from rollex.storage.blob_batch import Blob
from rollex.storage.disk import Disk
from rollex.storage.pack_directory import PackDirectory
from rollex.storage.pack_writer import MAX_GROUP_BYTES, PackWriter
from rollex.storage.replica_storage import ReplicaStorage
from rollex.storage.snapshot_files import CHUNK_BYTES

# The epoch skips one to two times this, so that it matches no learner of a lost run.
_MIN_SKIPPED_EPOCHS = 2**32


class _MissingCellError(ConfigError):
    pass


async def restore_node(
    config: Config, clients: Clients, path: Path, run_id: bytes | None = None
) -> list[State]:
    """Create this node's directory from the backup at `path`, and return every cell's state.

    The directory appears only once complete. Outside cell 0, `run_id` is that of cell 0's restore.
    """
    if (run_id is None) != (config.cell_index == 0):
        raise ConfigError(
            "restore cell 0 first, without --run-id, and then each other cell with the --run-id "
            "that this prints"
        )
    await _check_cell_is_stopped(config, clients)
    directory = config.get_node_directory(config.get_node_index())
    Disk().create_directory(directory.parent)
    with lock_output_file(directory):
        return await _write_node_directory(config, directory, path, run_id)


async def restore_machine(
    configs: list[Config], clients: Clients, path: Path, run_id: bytes | None = None
) -> dict[int, list[State]]:
    """Restore the node of each of `configs`. Return the results of `restore_node` by cell index.

    Of several cells, it leaves out those that the backup lacks or has abandoned.
    """
    if len(configs) > 1:
        for config in configs:
            await _check_cell_is_stopped(config, clients)
            _check_is_absent(config.get_node_directory(config.get_node_index()))
    results: dict[int, list[State]] = {}
    for config in configs:
        try:
            states = await restore_node(config, clients, path, run_id)
        except _MissingCellError:
            if config is configs[-1] and not results:
                raise
            continue
        results[config.cell_index] = states
        run_id = run_id or states[0].cell.run_series.first_run_id
    return results


async def _check_cell_is_stopped(config: Config, clients: Clients) -> None:
    nodes = await clients.cells[config.cell_index].ledger.get_node_statuses()
    if running := [node.node_index for node in nodes if node]:
        raise RollexError(f"ledger nodes {running} are running; a restore needs all three stopped")


def _check_is_absent(directory: Path) -> None:
    if has_entry(directory):
        raise RollexError(f"{directory} exists; move it away to replace it with the backup")


async def _write_node_directory(
    config: Config, directory: Path, path: Path, run_id: bytes | None
) -> list[State]:
    _check_is_absent(directory)
    partial_directory = directory.with_name(f"{directory.name}.partial")
    try:
        delete_tree(partial_directory)
        with read_backup(path) as (encoded_states, blobs):
            states = _restore_states(config, encoded_states, run_id)
            adopt_sibling_checkpoints(states[0].root, path)
            adopt_recorded_checkpoints(config, states[0].root)
            exchange = Exchange(states[config.cell_index])
            digests = {*exchange.blobs.pinned, *exchange.blobs.permanent}
            own_blobs = (blob for blob in blobs if blob.digest in digests)
            stored_digests = await _write_blobs(partial_directory / STORE_DIRECTORY_NAME, own_blobs)
            if missing := digests - stored_digests:
                raise CorruptDataError(f"it lacks {len(missing)} blobs")
        _write_replica(partial_directory, config, exchange)
        partial_directory.rename(directory)
        Disk().sync_directory(directory.parent)
        if config.cell_index == 0:
            mark_copied_records_as_used(config)
    except OSError as error:
        raise RollexError(f"cannot restore {path} to {directory}: {error}") from error
    finally:
        shutil.rmtree(partial_directory, ignore_errors=True)
    return states


def _restore_states(
    config: Config, encoded_states: list[bytes], run_id: bytes | None
) -> list[State]:
    cell_count = len(encoded_states)
    if cell_count > len(config.list_cells()):
        raise ConfigError(f"the backup has {cell_count} cells, more than this rollex.toml lists")
    if config.cell_index >= cell_count:
        raise _MissingCellError(f"the backup lacks cell {config.cell_index}; start it with no data")
    # The ID ends with a checksum of the backup, so that cells cannot be restored from two.
    random_bytes = secrets.token_bytes(RESTORED_RUN_ID_PREFIX_BYTES) if run_id is None else run_id
    checked_run_id = compute_restored_run_id(random_bytes, encoded_states[0])
    if run_id not in (None, checked_run_id):
        raise ConfigError("--run-id is mistyped, or cell 0 was restored from another backup")
    state, *remote_states = (Exchange.decode_snapshot(data).state for data in encoded_states)
    if config.cell_index in state.root.abandoned_cell_indexes:
        raise _MissingCellError(
            f"cell {config.cell_index} is abandoned in this backup; leave it stopped"
        )
    epoch = state.root.epoch + _MIN_SKIPPED_EPOCHS + secrets.randbelow(_MIN_SKIPPED_EPOCHS)
    # Another cell gets the root's epoch with its first update, and must not be ahead of it.
    begin_restored_run(state, checked_run_id, epoch if run_id is None else 0, remote_states)
    return [state, *remote_states]


async def _write_blobs(directory: Path, blobs: Iterator[Blob]) -> set[bytes]:
    with contextlib.closing(PackDirectory(Disk(), directory)) as packs:
        writer = PackWriter(packs, "bulk", reserve_share=0.5)
        commits = asyncio.create_task(writer.run_commits())
        results: asyncio.Queue[RefusedError | None] = asyncio.Queue()
        try:
            while group := _take_blobs(blobs):
                writer.queue_blobs(group, results.put_nowait)
                if error := await results.get():
                    raise error
        finally:
            commits.cancel()
            await asyncio.wait([commits])
        return set(packs.index)


def _take_blobs(blobs: Iterator[Blob]) -> list[Blob]:
    group = []
    byte_count = 0
    while byte_count < MAX_GROUP_BYTES and (blob := next(blobs, None)) is not None:
        group.append(blob)
        byte_count += len(blob.data)
    return group


def _write_replica(node_directory: Path, config: Config, exchange: Exchange) -> None:
    data = exchange.encode_snapshot()
    chunks = [data[offset : offset + CHUNK_BYTES] for offset in range(0, len(data), CHUNK_BYTES)]
    directory, unused_marker = node_directory / REPLICA_DIRECTORY_NAME, node_directory / "marker"
    count = config.get_replacement_count(config.get_node_index())
    with contextlib.closing(
        ReplicaStorage(directory, unused_marker, load_cell_id(config), Disk(), count)
    ) as storage:
        write_pending_snapshot(storage, directory, chunks, exchange.time_ms)
