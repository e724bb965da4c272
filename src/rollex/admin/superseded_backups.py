"""Preserves a backup whose replacement would lose data, as after the restore of an older one."""

import logging
from dataclasses import dataclass
from pathlib import Path

import msgspec

from rollex.admin.backup_file import duplicate_backup, list_archive_paths, read_backup
from rollex.exchange.machine import SNAPSHOT_FORMAT, Exchange
from rollex.exchange.state import State
from rollex.protocol.blobs import compute_digest
from rollex.protocol.errors import RollexError

SUPERSEDED_PREFIX = "superseded-"

_logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class BackupSummary:
    """Identifies the point in a ledger's history at which a backup was taken."""

    state_digest: bytes
    backup_id: int | None
    backup_count: int
    first_run_id: bytes
    ended_run_count: int
    version: int
    snapshot_format: int
    abandoned_cell_indexes: frozenset[int]

    def is_ancestor_of(self, state: State) -> bool:
        series, root = state.cell.run_series, state.root
        if self.backup_id in root.complete_backups:
            return True
        # A restore or a start with empty disks begins a new series. `--trust-disk` can revert one.
        return (
            self.first_run_id == series.first_run_id
            and self.backup_count < root.backup_count
            and (self.ended_run_count, self.version) <= (series.ended_count, root.version)
        )


ArchiveSummaries = dict[Path, BackupSummary | None]


def read_backup_summary(path: Path) -> BackupSummary | None:
    """Return None if the state is damaged or unreadable. An archive's blobs are not read."""
    try:
        with read_backup(path) as (encoded_states, _):
            state = Exchange.decode_snapshot(encoded_states[0]).state
    except (OSError, RollexError):
        return None
    return BackupSummary(
        compute_digest(encoded_states[0]),
        next(reversed(state.root.complete_backups), None),
        state.root.backup_count,
        state.cell.run_series.first_run_id,
        state.cell.run_series.ended_count,
        state.root.version,
        msgspec.msgpack.decode(encoded_states[0], type=tuple[int, msgspec.Raw])[0],
        frozenset(state.root.abandoned_cell_indexes),
    )


def read_archive_summaries(path: Path) -> ArchiveSummaries:
    return {each: read_backup_summary(each) for each in list_archive_paths(path)}


def preserve_superseded_backup(
    path: Path, previous: ArchiveSummaries, state: State, start_run_id: bytes = b""
) -> None:
    """Duplicate the backup at `path`, unless `state` descends from each of its archives.

    Do so too if `state` lacks the run `start_run_id`, in which the command began.
    """
    has_run_ended = start_run_id not in (b"", state.cell.run_id)
    if has_run_ended:
        _logger.warning(
            "run %s has ended meanwhile, so this backup lacks its records", start_run_id.hex()
        )
    for archive_path, summary in previous.items():
        if summary is None:
            # The digest is the same after a failed attempt, and differs for another file.
            status = archive_path.stat()
            digest = compute_digest(b"%d %d" % (status.st_size, status.st_mtime_ns))
            cause = f"cannot read the state of the previous backup in {path}"
        elif has_run_ended:
            digest = summary.state_digest
            cause = f"the ended run may be only in the previous backup in {path}"
        elif summary.snapshot_format < SNAPSHOT_FORMAT:
            digest = summary.state_digest
            cause = f"the earlier release can restore only the previous backup in {path}"
        elif not summary.abandoned_cell_indexes.issuperset(state.root.abandoned_cell_indexes):
            digest = summary.state_digest
            cause = f"a cell's records are only in the previous backup in {path}"
        elif summary.is_ancestor_of(state):
            continue
        else:
            digest = summary.state_digest
            cause = f"the ledger does not descend from the previous backup in {path}"
        copy_path = duplicate_backup(path, SUPERSEDED_PREFIX + digest.hex()[:16])
        _logger.warning("%s, which is preserved as %s", cause, copy_path)
        return
