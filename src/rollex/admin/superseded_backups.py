"""Preserves a backup whose replacement would lose data, as after the restore of an older one."""

import logging
from collections.abc import Container, Sequence
from dataclasses import dataclass
from pathlib import Path

import msgspec

from rollex.admin.backup_file import duplicate_backup, list_archive_paths, read_backup
from rollex.exchange.backups import compute_restored_run_id
from rollex.exchange.machine import SNAPSHOT_FORMAT, Exchange
from rollex.exchange.state import State
from rollex.protocol.blobs import compute_digest
from rollex.protocol.cells import RunSeries
from rollex.protocol.errors import RollexError

SUPERSEDED_PREFIX = "superseded-"

_logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class BackupSummary:
    """Identifies the point in a ledger's history at which a backup was taken."""

    encoded_root: bytes
    # The complete backups that it has a record of, oldest first. The last is its own.
    backup_ids: list[int]
    backup_count: int
    series: RunSeries
    has_run: bool
    version: int
    snapshot_format: int
    abandoned_cell_indexes: frozenset[int]
    # By cell, the result of `_measure_progress`.
    progress_by_cell: list[tuple[int, ...]]
    blob_digests: frozenset[bytes]

    def is_ancestor_of(self, state: State) -> bool:
        """Return whether cell 0 has reached `state` from this backup, or from its restore."""
        root, series = state.root, state.cell.run_series
        if (first_run_id := series.first_run_id) != self.series.first_run_id:
            return first_run_id == compute_restored_run_id(first_run_id, self.encoded_root)
        known_ids = {*root.complete_backups, *root.started_backups}
        if not known_ids.isdisjoint(self.backup_ids[-1:]):
            return True
        # Records expire oldest first, so only a reverted ledger has those of earlier backups.
        return (
            root.complete_backups.keys().isdisjoint(self.backup_ids)
            and self.backup_count < root.backup_count
            and (self.series.ended_count, self.version) <= (series.ended_count, root.version)
        )

    def has_same_run(self, state: State) -> bool:
        """For a descendant `state`: return whether no run has ended or begun since."""
        series = state.cell.run_series
        is_restored = series.first_run_id != self.series.first_run_id
        # A restore begins another series, which between two runs counts one ended run.
        ended_count = int(not self.has_run) if is_restored else self.series.ended_count
        return (series.ended_count, state.root.run is not None) == (ended_count, self.has_run)

    def find_lost_content(
        self, states: Sequence[State], lost_digests: Container[bytes]
    ) -> str | None:
        """Describe what may be in this backup and not in one of `states`."""
        state = states[0]
        if self.snapshot_format < SNAPSHOT_FORMAT:
            return "a state that the earlier release can restore"
        if not self.is_ancestor_of(state):
            return "a state from which the ledger does not descend"
        if not self.has_same_run(state):
            return "the records or checkpoints of an ended run"
        for index, progress in enumerate(self.progress_by_cell):
            if index not in self.abandoned_cell_indexes and (
                index >= len(states)
                or index in state.root.abandoned_cell_indexes
                or any(map(int.__gt__, progress, _measure_progress(states[index])))
            ):
                return f"records of cell {index}"
        if any(digest in lost_digests for digest in self.blob_digests):
            return "a blob that the stores have lost"
        return None


ArchiveSummaries = dict[Path, BackupSummary | None]


def read_backup_summary(path: Path) -> BackupSummary | None:
    """Return None if the state is damaged or unreadable. An archive's blobs are not read."""
    try:
        with read_backup(path) as (encoded_states, _):
            states = [Exchange.decode_snapshot(data).state for data in encoded_states]
    except (OSError, RollexError):
        return None
    root, tables = states[0].root, [state.cell.blobs for state in states]
    return BackupSummary(
        encoded_states[0],
        list(root.complete_backups),
        root.backup_count,
        states[0].cell.run_series,
        root.run is not None,
        root.version,
        msgspec.msgpack.decode(encoded_states[0], type=tuple[int, msgspec.Raw])[0],
        frozenset(root.abandoned_cell_indexes),
        list(map(_measure_progress, states)),
        frozenset(digest for table in tables for digest in (*table.pinned, *table.permanent)),
    )


def read_archive_summaries(path: Path) -> ArchiveSummaries:
    return {each: read_backup_summary(each) for each in list_archive_paths(path)}


def preserve_superseded_backup(
    path: Path,
    previous: ArchiveSummaries,
    state: State,
    remote_states: Sequence[State] = (),
    lost_digests: Container[bytes] = (),
    start_run_id: bytes = b"",
) -> None:
    """Duplicate each archive of the backup at `path`, unless the states contain what it does.

    `start_run_id` is the run in which the command began.
    """
    if start_run_id not in (b"", state.cell.run_id):
        _logger.warning(
            "run %s has ended meanwhile, so this backup lacks its records", start_run_id.hex()
        )
    for archive_path, summary in previous.items():
        if summary is None:
            # The digest is the same after a failed attempt, and differs for another file.
            status = archive_path.stat()
            digest = compute_digest(b"%d %d" % (status.st_size, status.st_mtime_ns))
            content = "a state that cannot be read"
        elif lost_content := summary.find_lost_content([state, *remote_states], lost_digests):
            digest, content = compute_digest(summary.encoded_root), lost_content
        else:
            continue
        copy_path = duplicate_backup(path, SUPERSEDED_PREFIX + digest.hex()[:16], archive_path)
        _logger.warning(
            "the previous backup in %s has %s, and is preserved as %s", path, content, copy_path
        )


def _measure_progress(state: State) -> tuple[int, ...]:
    """Return counters that never decrease within a run."""
    cell = state.cell
    return cell.version, cell.last_sample_id, len(cell.workers), len(cell.bans)
