"""Refuses a ledger node's directory whose log only an earlier release can replay."""

import shlex
import sys
from pathlib import Path

from rollex.cluster.config.credentials import load_cell_id
from rollex.cluster.config.schema import Config
from rollex.protocol.errors import ConfigError
from rollex.storage.upgrade_barrier import needs_upgrade_barrier

# Release 0.6.1, which prepares the directories of 0.6.0 and earlier.
BARRIER_COMMIT = "6127f0a5be77f717d06780b043f93db621ae4c1a"

_REQUIREMENT = f'"git+file://$PWD@{BARRIER_COMMIT}"'


def check_directory_is_prepared(
    config: Config, replica_directory: Path, local_directory: Path | None = None
) -> None:
    """Call it before anything writes to the node. `local_directory` is that of `rollex up`."""
    if not needs_upgrade_barrier(replica_directory, load_cell_id(config)):
        return
    if local_directory is None:
        steps = (
            "On every ledger machine, run this in a clone of the repository, and start the "
            f"ledger:\n    {shlex.quote(sys.executable)} -m pip install {_REQUIREMENT}\n"
            "Then run this on one of them, and afterwards install this release again:\n"
            "    rollex ledger prepare-upgrade\n"
            "Only if that command has reported that this node missed the barrier, move this one "
            "directory away instead, and keep the blob store beside it"
        )
    else:
        steps = (
            "Run this in a clone of the repository:\n    python3 -m venv rollex-0.6.1\n"
            f"    rollex-0.6.1/bin/pip install {_REQUIREMENT}\n    rollex-0.6.1/bin/rollex ledger "
            f"prepare-upgrade --config {shlex.quote(str(local_directory))}"
        )
    raise ConfigError(
        f"{replica_directory} has the log of an earlier release, which 0.6.1 must prepare for this "
        f"one. Nothing was changed. {steps}"
    )
