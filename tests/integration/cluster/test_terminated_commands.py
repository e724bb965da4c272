"""A command that SIGTERM or SIGHUP ends releases its pins and deletes its partial output."""

import asyncio
import sys

from rollex.admin.replica_copy import copy_replica
from rollex.cluster.config.credentials import load_cell_id
from tests.support.cluster import train_steps

# Runs `rollex`, which gets the signal while it awaits the named function.
PROGRAM_SOURCE = """
import asyncio, signal, sys
from unittest import mock
from rollex.cli.main import main

async def raise_signal_and_wait(*_arguments, **_options):
    signal.raise_signal(signal_number)
    await asyncio.Event().wait()

signal_number = signal.Signals[sys.argv.pop(1)]
signal.signal(signal_number, signal.SIG_DFL)
with mock.patch(sys.argv.pop(1), raise_signal_and_wait):
    main()
"""


async def test_terminated_command_leaves_no_staging_and_no_file(cluster, tmp_path):
    await train_steps(cluster.config_path, 0)
    (output_directory := tmp_path / "output").mkdir()
    for *arguments, name in (
        ("SIGTERM", "rollex.admin.backup._copy_blobs", "backup", "create", "backup.tar"),
        ("SIGHUP", "rollex.admin.runs.fetch_weights", "weights", "export", "model.safetensors"),
    ):
        command = [PROGRAM_SOURCE, *arguments, output_directory / name, "-c", cluster.directory]
        process = await asyncio.create_subprocess_exec(sys.executable, "-c", *command)
        assert await process.wait() == 130
        assert not [*output_directory.iterdir()]
    copy = await copy_replica(cluster.ledger, load_cell_id(cluster.config), None)
    copy.replay_log(lambda _command: False)
    assert copy.exchange.state.root.backup_count == 1
    assert not copy.exchange.state.cell.stagings
