"""Runs a `rollex ledger` command with an undo journal of its unsynced writes.

Usage: journaled_server.py NODE_DIRECTORY ROLLEX_ARGUMENT...
"""

import sys
from pathlib import Path

from rollex.bench.faults.power_loss import JournaledFileSystem
from rollex.bench.roles.conditions import NodeConditions
from rollex.cli.main import main

if __name__ == "__main__":
    directory = Path(sys.argv.pop(1))
    conditions = NodeConditions.open_file(Path(f"{directory.name}.conditions"))
    file_system = JournaledFileSystem(directory.with_suffix(".undo"), directory, conditions)
    with file_system.intercept_disk_calls():
        sys.exit(main())
