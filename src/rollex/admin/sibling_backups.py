"""Tells a restored ledger about the backups that are stored beside the one it is restored from."""

import contextlib
from pathlib import Path

from rollex.admin.backup_file import read_backup
from rollex.exchange.machine import Exchange
from rollex.exchange.root.backups import adopt_checkpoints, list_needed_checkpoints
from rollex.exchange.root.state import RootState
from rollex.protocol.errors import RollexError
from rollex.protocol.queries import ListNeededCheckpoints


def adopt_sibling_checkpoints(root: RootState, path: Path) -> None:
    """Keep the trainer from deleting the external checkpoints of the backups beside `path`.

    The state in `path` has no record of the backups that were taken after it.
    """
    # Most directories also hold entries that are no backups, or that this user cannot read.
    with contextlib.suppress(OSError):
        for sibling_path in sorted(path.absolute().parent.iterdir()):
            with contextlib.suppress(OSError, RollexError):
                if sibling_path.is_file() or sibling_path.is_dir():
                    with read_backup(sibling_path) as (encoded_states, _):
                        sibling = Exchange.decode_snapshot(encoded_states[0]).state.root
                    adopt_checkpoints(
                        root, list_needed_checkpoints(sibling, ListNeededCheckpoints())
                    )
