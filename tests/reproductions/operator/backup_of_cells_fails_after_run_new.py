"""With two cells, a backup that starts again after `run new` sends cell 1 the ended run's ID.

The command is paused once it has opened its output. With --control, the cluster has one cell.
"""

import signal
import sys
import time

from deployment import ScenarioError, wait_until
from scenario import run_script

BLOB_DELETION_DELAY_S = 20


def has_bug(scenario, _is_control):
    scenario.start_servers()
    for name in ("alice", "bob"):
        scenario.start_worker(name, scenario.create_invite(f"--account={name}"))
    scenario.start_trainer(until_version=3, checkpoint_mb=70)
    scenario.wait_for_trainer()
    (output_directory := scenario.directory / "backup").mkdir()
    flags = ["--config", scenario.get_host_directory(scenario.ledger_hosts[0])]
    scenario.spawn_process("backup", [scenario.rollex, "backup", "create", "backup", *flags])
    wait_until((output_directory / "private").exists, "the output", interval_s=0.001)
    scenario.signal_processes(["backup"], signal.SIGSTOP)
    scenario.run_command("run", "new", "--yes")
    scenario.train_until_version(0)
    time.sleep(BLOB_DELETION_DELAY_S)
    scenario.signal_processes(["backup"], signal.SIGCONT)
    exit_code = scenario.processes["backup"].wait(150)
    print(output := (scenario.directory / "backup.log").read_text())
    if "starting again" not in output:
        raise ScenarioError("the backup needed no second attempt")
    return exit_code != 0


run_script(has_bug, cell_count=1 if "--control" in sys.argv else 2)
