"""The `mv` command of the restore procedure in docs/reference/operations.md."""

import re
import subprocess
from pathlib import Path

from rollex.cluster.config.schema import LEDGER_NODE_COUNT
from rollex.cluster.provisioning.directories import HOST_DATA_DIRECTORY, create_local_cluster
from rollex.protocol.cells import MAX_CELL_COUNT


def test_command_moves_the_directory_of_any_node_at_every_restore(tmp_path):
    text = (Path(__file__).parents[3] / "docs/reference/operations.md").read_text(encoding="utf-8")
    [command] = re.findall(rf"^mv {HOST_DATA_DIRECTORY}/ledger.*", text, re.MULTILINE)
    config = create_local_cluster(tmp_path)
    last_index = MAX_CELL_COUNT * LEDGER_NODE_COUNT - 1
    for node_index in (0, 0, 0, last_index):
        directory = config.get_node_directory(node_index)
        (directory / "replica").mkdir(parents=True)
        script = command.replace(HOST_DATA_DIRECTORY, ".")
        subprocess.run(["sh", "-c", script], cwd=config.data_directory, check=True)
        assert not directory.exists()
    assert len(list(config.data_directory.glob("*/ledger-*/replica"))) == 4
