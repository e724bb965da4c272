"""Preserves a backup whose replacement would lose data, as after the restore of an older one."""

import logging
from dataclasses import dataclass
from pathlib import Path

from rollex.admin.backup_file import duplicate_backup, read_backup
from rollex.exchange.machine import Exchange
from rollex.exchange.state import State
from rollex.protocol.blobs import compute_digest
from rollex.protocol.errors import CorruptDataError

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


def read_backup_summary(path: Path) -> BackupSummary | None:
    """Return None if `path` holds no intact backup."""
    if not (path.is_file() or path.is_dir()):
        return None
    try:
        with read_backup(path) as (encoded_states, _):
            state = Exchange.decode_snapshot(encoded_states[0]).state
    except CorruptDataError:
        return None
    return BackupSummary(
        compute_digest(encoded_states[0]),
        next(reversed(state.root.complete_backups), None),
        state.root.backup_count,
        state.cell.run_series.first_run_id,
        state.cell.run_series.ended_count,
        state.root.version,
    )


def preserve_superseded_backup(path: Path, previous: BackupSummary | None, state: State) -> None:
    """Duplicate the backup `previous` at `path`, unless `state` descends from it."""
    if previous is not None and not previous.is_ancestor_of(state):
        copy_path = duplicate_backup(path, SUPERSEDED_PREFIX + previous.state_digest.hex()[:16])
        _logger.warning(
            "the ledger does not descend from the previous backup in %s, which is preserved as %s",
            path,
            copy_path,
        )
