"""Refuses a ledger node's directory whose log only an earlier release can replay."""

import contextlib
import shlex
import sys
from pathlib import Path

from rollex.cluster.config.credentials import load_cell_id
from rollex.cluster.config.schema import LEDGER_NODE_COUNT, Config
from rollex.consensus.durability import Replay
from rollex.protocol.errors import ConfigError, RollexError
from rollex.storage.disk import Disk
from rollex.storage.snapshot_files import SnapshotFiles
from rollex.storage.unreadable_files import UnreadableFileError
from rollex.storage.upgrade_barrier import needs_upgrade_barrier
from rollex.storage.write_ahead_log import WriteAheadLog, read_format_version

# By the last log format that each prepares: the release, and its commit.
BARRIER_RELEASES = {
    5: ("0.6.1", "6127f0a5be77f717d06780b043f93db621ae4c1a"),
    6: ("0.7.1", "2ecca317ba8b6e29a49189dbb30213109b6cd385"),
}


def is_cell_abandoned(config: Config, cell_index: int, replica_name: str) -> bool:
    """Return whether a snapshot of cell 0 on this machine shows that. It only reads."""
    from rollex.exchange.machine import Exchange

    root_config = config.select_cell(0)
    for node_index in range(LEDGER_NODE_COUNT):
        directory = root_config.get_node_directory(node_index) / replica_name
        with contextlib.suppress(OSError, RollexError):
            log = WriteAheadLog(directory, load_cell_id(root_config), Disk())
            log.replay_records(replay := Replay(None))
            snapshot = replay.build_state().snapshot
            data = b"".join(SnapshotFiles(directory, Disk()).read_chunks(snapshot))
            if cell_index in Exchange.decode_snapshot(data).state.root.abandoned_cell_indexes:
                return True
    return False


def check_directory_is_prepared(
    config: Config, replica_directory: Path, local_directory: Path | None = None
) -> None:
    """Call it before anything writes to the node. `local_directory` is that of `rollex up`."""
    try:
        if not needs_upgrade_barrier(replica_directory, load_cell_id(config)):
            return
    except UnreadableFileError as error:
        if error.is_disk_fault:
            # The replica waits until it can read its files, and then repeats this check.
            return
        raise
    format_version = max(read_format_version(replica_directory), min(BARRIER_RELEASES))
    release, commit = BARRIER_RELEASES[min(format_version, max(BARRIER_RELEASES))]
    requirement = f'"git+file://$PWD@{commit}"'
    if local_directory is None:
        steps = (
            "On every ledger machine, run this in a clone of the repository, and start the "
            f"ledger:\n    {shlex.quote(sys.executable)} -m pip install {requirement}\n"
            "Then run this on one of them, and afterwards install this release again:\n"
            "    rollex ledger prepare-upgrade\n"
            "Only if that command has reported that this node missed the barrier, move this one "
            "directory away instead, and keep the blob store beside it"
        )
    else:
        steps = (
            f"Run this in a clone of the repository:\n    python3 -m venv rollex-{release}\n"
            f"    rollex-{release}/bin/pip install {requirement}\n"
            f"    rollex-{release}/bin/rollex ledger prepare-upgrade "
            f"--config {shlex.quote(str(local_directory))}"
        )
    raise ConfigError(
        f"{replica_directory} has the log of an earlier release, which {release} must prepare for "
        f"this one. Nothing was changed. {steps}"
    )
