"""Back up a running cluster, with all of its cells. See journal/backup-and-restore.md."""

import asyncio
import logging
import secrets
from collections import Counter
from collections.abc import Awaitable, Callable, Container, Iterator, Sequence, Set
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from rollex.admin.abandonment import build_abandonment
from rollex.admin.backup_file import (
    BackupWriter,
    lock_backup,
    open_backup_writer,
    verify_blob_files,
)
from rollex.admin.backup_losses import describe_losses
from rollex.admin.cells import call_cells, list_cell_indexes, update_cell
from rollex.admin.checkpoint_record import write_checkpoint_record
from rollex.admin.replica_copy import ReplicaCopy, SourceChangedError, copy_replica
from rollex.admin.samples import create_file_source
from rollex.admin.superseded_backups import preserve_superseded_backup, read_archive_summaries
from rollex.cluster.clients import ADMIN_TIMEOUT_S, Clients
from rollex.cluster.config.credentials import load_cell_id
from rollex.cluster.config.schema import Config
from rollex.exchange.abandonment import list_cell_batches, remove_cells
from rollex.exchange.backup_losses import reduce_to_intact_backup
from rollex.exchange.backups import reconcile_cell
from rollex.exchange.cell.batches.seals import get_batch
from rollex.exchange.cell.verification.checks import list_lasting_checks
from rollex.exchange.machine import Exchange
from rollex.exchange.root.backups import record_backup
from rollex.exchange.root.cells import check_no_cell_is_ahead
from rollex.exchange.state import State
from rollex.ledger.client.cells import CellClients
from rollex.ledger.client.samples import read_deletable_blobs
from rollex.ledger.client.staging import keep_staging
from rollex.protocol.batches import BatchId, StoredBatch
from rollex.protocol.commands import FollowRoot, RecordBackup
from rollex.protocol.envelopes import Envelope, LogCommand
from rollex.protocol.errors import ConfigError, Reason, RefusedError, RollexError
from rollex.protocol.queries import GetBatch, GetPosition, ListCellBatches

DEFAULT_KEPT_BACKUP_COUNT = 24
MAX_ATTEMPTS = 5
MAX_READ_BYTES = 32 * 2**20
READ_TIMEOUT_S = 120.0
# A blob that the ledger lists and no store holds in this many attempts was lost, not deleted.
_LOST_BLOB_ATTEMPT_COUNT = 2

_PreservePrevious = Callable[[State, list[State], Set[bytes]], None]

_logger = logging.getLogger(__name__)


class MissingBlobsError(SourceChangedError):
    def __init__(self, digests: list[bytes]) -> None:
        others = f" and {len(digests) - 1} others" if len(digests) > 1 else ""
        super().__init__(f"no store holds blob {digests[0].hex()}{others}")
        self.digests = digests


async def write_backup(
    config: Config,
    clients: Clients,
    path: Path,
    kept_count: int | None,
    skipped_indexes: Sequence[int] = (),
) -> list[State]:
    """Write each cell's state and the blobs that it needs to `path`, and return the states.

    They include every command that was acknowledged before the call. A `kept_count` of None
    stands for that of the previous backup, and at least DEFAULT_KEPT_BACKUP_COUNT. In the backup,
    the cells of `skipped_indexes` are abandoned.
    """
    check_skipped_indexes(clients, skipped_indexes)
    # Name a cell that is down before any work is done.
    positions = await call_cells(
        clients, lambda c: c.ledger.query(GetPosition(), timeout_s=ADMIN_TIMEOUT_S), skipped_indexes
    )
    with lock_backup(path):
        previous = await asyncio.to_thread(read_archive_summaries, path)
        preserve = partial(
            preserve_superseded_backup, path, previous, start_run_id=positions[0].run_id
        )
        # Before the ledger pins anything for this backup, since a large directory takes minutes.
        intact_names = await verify_blob_files(path)
        attempt_backup = partial(
            _attempt_backup,
            config,
            clients,
            path,
            intact_names,
            kept_count,
            skipped_indexes,
            preserve,
        )
        miss_counts, lost_digests = Counter[bytes](), set[bytes]()
        for index in range(MAX_ATTEMPTS - 1):
            try:
                return await attempt_backup(index < MAX_ATTEMPTS // 2, lost_digests)
            except SourceChangedError as error:
                _logger.warning("starting again: %s", error)
                miss_counts.update(error.digests if isinstance(error, MissingBlobsError) else ())
                lost_digests = {d for d, n in miss_counts.items() if n >= _LOST_BLOB_ATTEMPT_COUNT}
        return await attempt_backup(False, lost_digests)


async def _attempt_backup(
    config: Config,
    clients: Clients,
    path: Path,
    intact_names: Container[str],
    kept_count: int | None,
    skipped_indexes: Sequence[int],
    preserve_previous: _PreservePrevious,
    keeps_suspicions: bool,
    lost_digests: Set[bytes],
) -> list[State]:
    # `rollex run new` may have ended the run of an earlier attempt.
    for cell in clients.cells:
        cell.ledger.leave_run()
    start = RecordBackup(secrets.randbits(63), DEFAULT_KEPT_BACKUP_COUNT, is_complete=False)
    async with keep_staging(clients.ledger, start.backup_id):
        await clients.ledger.submit(start, timeout_s=ADMIN_TIMEOUT_S)
        return await _complete_backup(
            config,
            clients,
            path,
            intact_names,
            kept_count,
            skipped_indexes,
            preserve_previous,
            start,
            keeps_suspicions,
            lost_digests,
        )


async def _complete_backup(
    config: Config,
    clients: Clients,
    path: Path,
    intact_names: Container[str],
    kept_count: int | None,
    skipped_indexes: Sequence[int],
    preserve_previous: _PreservePrevious,
    start: RecordBackup,
    keeps_suspicions: bool,
    lost_digests: Set[bytes],
) -> list[State]:
    state, *remote_states = await _copy_states(config, clients, start.backup_id, skipped_indexes)
    # Its restore would continue the run with samples of the lost steps recorded as consumed.
    check_no_cell_is_ahead(state.root)
    payloads, deleted_digests = await read_check_payloads(clients, [state, *remote_states])
    checks = (entry for each in (state, *remote_states) for entry in list_lasting_checks(each.cell))
    suspected = (sample for _, check, sample in checks if check.is_suspected)
    if keeps_suspicions and any(sample.blob_digest in deleted_digests for sample in suspected):
        raise SourceChangedError("a pending mismatch was decided before its payload was read")
    # Before the completion, which drops the oldest backup: this one may yet fail.
    await write_checkpoint_record(config, clients.ledger, state.root)
    kept_count = kept_count or max(start.kept_count, state.root.kept_backup_count)
    completion = replace(start, kept_count=kept_count, is_complete=True)
    record_backup(state.root, completion)
    losses = reduce_to_intact_backup([state, *remote_states], deleted_digests, lost_digests)
    payloads |= losses.replacement_blobs
    await asyncio.to_thread(preserve_previous, state, remote_states, lost_digests)
    record_copy = partial(_record_progress, clients, replace(start, is_copied=True))
    await copy_to_backup(
        clients, [state, *remote_states], path, payloads, record_copy, intact_names
    )
    for description in describe_losses([state, *remote_states], losses):
        _logger.warning("this backup lacks what no store holds: %s", description)
    try:
        await _record_progress(clients, completion)
    except RollexError as error:
        _logger.warning(
            "the backup is whole, but the checkpoints of older ones may stay listed as needed: %s",
            error,
        )
    return [state, *remote_states]


async def _copy_states(
    config: Config, clients: Clients, backup_id: int, skipped_indexes: Sequence[int]
) -> list[State]:
    """Return every cell's state at the start of the backup. That of an abandoned cell is empty."""
    indexes = [i for i in await list_cell_indexes(clients) if i not in skipped_indexes]
    root_copy, *copies = await asyncio.gather(*(_copy_cell(config, clients, i) for i in indexes))
    state, cells = _replay_root(root_copy, backup_id), config.list_cells()
    if (last_index := max(state.root.remote_cells, default=0)) >= len(cells):
        raise ConfigError(f"this rollex.toml does not list cell {last_index}")
    if state.root.remote_cells.keys() - {*indexes, *skipped_indexes}:
        raise SourceChangedError("a cell was abandoned during the backup")
    states = [state, *(Exchange().state for _ in cells[1:])]
    for index, copy in zip(indexes[1:], copies, strict=True):
        states[index] = _replay_remote_cell(copy, state.root.backup_count)

    def reconcile_cells() -> None:
        for index in indexes[1:]:
            reconcile_cell(state, states[index], index, cells[index].gateway_urls)

    reconcile_cells()
    if skipped_indexes:
        await abandon_skipped_cells(states, skipped_indexes)
        reconcile_cells()
    return states


def check_skipped_indexes(clients: Clients, skipped_indexes: Sequence[int]) -> None:
    if unknown_indexes := set(skipped_indexes) - set(range(1, len(clients.cells))):
        raise ConfigError(f"--skip-cell is {min(unknown_indexes)}; expected a listed cell above 0")


async def abandon_skipped_cells(states: list[State], skipped_indexes: Sequence[int]) -> None:
    """Reconcile the other cells before and after this."""

    async def read_part(index: int, batch_id: BatchId) -> StoredBatch:
        return get_batch(states[index].cell, GetBatch(batch_id))

    batches = list_cell_batches(states[0].root, ListCellBatches([*skipped_indexes]))
    remove_cells(states[0], await build_abandonment([*skipped_indexes], batches, read_part))


async def read_check_payloads(
    clients: Clients, states: list[State]
) -> tuple[dict[bytes, bytes], set[bytes]]:
    """Return their bundles by digest, and the deleted ones. A check's pin ends with its result."""
    payloads, deleted_digests = {}, set()
    for cell, state in zip(clients.cells, states, strict=True):
        samples = (sample for _, _, sample in list_lasting_checks(state.cell))
        pinned = state.cell.blobs.pinned
        sizes = {s.blob_digest: pinned.get_shard(s.blob_digest)[s.blob_digest] for s in samples}
        for digests in filter(None, group_digests(sizes)):
            found = await read_deletable_blobs(
                cell.ledger, cell.blobs, digests, timeout_s=READ_TIMEOUT_S
            )
            for digest, data in zip(digests, found, strict=True):
                if data is None:
                    deleted_digests.add(digest)
                else:
                    payloads[digest] = data
    return payloads, deleted_digests - payloads.keys()


async def _record_progress(clients: Clients, command: RecordBackup) -> None:
    """The backup is whole even if `rollex run new` has ended its run since the copy.

    The command has an effect only in a ledger that has recorded the start of this backup.
    """
    try:
        await clients.ledger.submit(command, timeout_s=ADMIN_TIMEOUT_S)
    except RefusedError as error:
        if error.reason is not Reason.OTHER_RUN:
            raise
        clients.ledger.leave_run()
        await clients.ledger.submit(command, timeout_s=ADMIN_TIMEOUT_S)


async def copy_to_backup(
    clients: Clients,
    states: list[State],
    path: Path,
    payloads: dict[bytes, bytes] | None = None,
    record_copy: Callable[[], Awaitable[None]] | None = None,
    intact_names: Container[str] = (),
) -> None:
    """`payloads` are private blobs that have already been read, by digest.

    The previous backup at `path` is replaced only after `record_copy` has returned.
    """
    public_digests = await _list_public_digests(clients, states[0])
    listed_digests: set[bytes] = set()
    missing_digests: list[bytes] = []
    needed_digests = {digest for state in states for digest in list_needed_blobs(state)}
    snapshots = (Exchange(state).encode_snapshot() for state in states)
    with open_backup_writer(
        path, *snapshots, needed_digests=needed_digests, intact_names=intact_names
    ) as writer:
        for digest, data in (payloads or {}).items():
            await asyncio.to_thread(writer.add_blob, digest, data, is_public=False)
            listed_digests.add(digest)
        # Checkpoints and batches are deleted soonest, and permanent blobs last.
        for list_blobs in (_list_pinned_blobs, _list_permanent_blobs):
            for cell, state in zip(clients.cells, states, strict=True):
                sizes = list_blobs(state)
                new_sizes = {key: size for key, size in sizes.items() if key not in listed_digests}
                # File I/O must not block the event loop, which renews the backup's staging.
                absent_sizes = {
                    key: size
                    for key, size in new_sizes.items()
                    if not await asyncio.to_thread(
                        writer.reuse_blob, key, is_public=key in public_digests
                    )
                }
                listed_digests.update(sizes)
                for digests in filter(None, group_digests(absent_sizes)):
                    try:
                        await _copy_blobs(cell, digests, public_digests, writer)
                    except MissingBlobsError as error:
                        # Go on, so that one attempt finds all of them.
                        missing_digests += error.digests
        if missing_digests:
            raise MissingBlobsError(missing_digests)
        if record_copy is not None:
            await record_copy()


async def _copy_cell(config: Config, clients: Clients, cell_index: int) -> ReplicaCopy:
    ledger = clients.cells[cell_index].ledger
    if cell_index > 0:
        # This update marks the end of the backup in the cell's log, unless an earlier one has.
        await update_cell(clients, cell_index)
    node_index = config.ledger.node_index if config.has_ledger_node(cell_index) else None
    return await copy_replica(ledger, load_cell_id(config.select_cell(cell_index)), node_index)


def _replay_root(copy: ReplicaCopy, backup_id: int) -> State:
    """Return the state at the entry that started the backup.

    With one cell, a snapshot just after that entry will do.
    """
    root = copy.exchange.state.root
    is_too_late = backup_id in root.started_backups and bool(root.remote_cells)
    copy.replay_log(lambda _command: backup_id in copy.exchange.state.root.started_backups)
    root = copy.exchange.state.root
    if is_too_late or (backup_id, root.checkpoint) not in root.started_backups.items():
        raise SourceChangedError("the copied log lacks the entry that started the backup")
    return copy.exchange.state


def _replay_remote_cell(copy: ReplicaCopy, backup_count: int) -> State:
    """Return the state before the first update that left the root after the backup started."""

    def is_later_update(entry: LogCommand) -> bool:
        command = entry.command if isinstance(entry, Envelope) else entry
        return isinstance(command, FollowRoot) and command.update.backup_count >= backup_count

    state = copy.exchange.state
    if state.cell.backup_count >= backup_count or not copy.replay_log(is_later_update):
        raise SourceChangedError("a cell's copied log lacks the entry that ends the backup")
    return state


def list_needed_blobs(state: State) -> dict[bytes, int]:
    return _list_pinned_blobs(state) | _list_permanent_blobs(state)


def _list_pinned_blobs(state: State) -> dict[bytes, int]:
    return dict(state.root.checkpoint_blobs) | dict(state.cell.blobs.pinned.items())


def _list_permanent_blobs(state: State) -> dict[bytes, int]:
    return state.cell.blobs.permanent


def group_digests(sizes: dict[bytes, int]) -> Iterator[list[bytes]]:
    digests: list[bytes] = []
    byte_count = 0
    for digest, size in sizes.items():
        digests.append(digest)
        byte_count += size
        if byte_count >= MAX_READ_BYTES:
            yield digests
            digests, byte_count = [], 0
    yield digests


async def _list_public_digests(clients: Clients, state: State) -> set[bytes]:
    """Return the blobs that workers download: the weights and the run's public files."""
    digests = set[bytes]()
    if (run := state.cell.run) is None:
        return digests
    for file in run.list_public_files():
        index = await create_file_source(clients).fetch_index(file.index_digest)
        digests.update([file.index_digest], index.list_digests(range(index.chunk_count)))
    for pinned in (*state.root.artifacts, *state.root.evidence_artifacts.values()):
        digests.update(digest for digest, _ in pinned.blobs)
    return digests


async def _copy_blobs(
    cell: CellClients, digests: list[bytes], public_digests: set[bytes], writer: BackupWriter
) -> None:
    found = await read_deletable_blobs(cell.ledger, cell.blobs, digests, timeout_s=READ_TIMEOUT_S)
    for digest, data in zip(digests, found, strict=True):
        if data is not None:
            is_public = digest in public_digests
            await asyncio.to_thread(writer.add_blob, digest, data, is_public=is_public)
    if missing_digests := [d for d, data in zip(digests, found, strict=True) if data is None]:
        raise MissingBlobsError(missing_digests)
