"""The earlier of two overlapping backups overwrites every node's record of the later one.

After the restore of the earlier backup, the trainer may delete the later one's checkpoint. The
earlier command is paused once it has begun to copy its node. With --control it ends first.
"""

import signal
from pathlib import Path

from deployment import TRAINER_HOST, ScenarioError, wait_until
from scenario import run_script

TRAINER_PATH = Path(__file__).resolve().with_name("external_trainer.py")


def has_bug(scenario, is_control):
    def list_needed_versions(until_version):
        arguments = TRAINER_PATH, scenario.get_host_directory(TRAINER_HOST), until_version
        uris = scenario.run_program([scenario.python, *arguments]).stdout.split()
        return sorted(int(uri.split("-")[1]) for uri in uris)

    scenario.start_servers()
    list_needed_versions(1)
    for name in ("older", "newer", "temporary"):
        (scenario.directory / name).mkdir()
    temporary_directory = scenario.directory / "temporary"
    command = ["env", f"TMPDIR={temporary_directory}", scenario.rollex, "backup", "create"]
    flags = ["--config", scenario.get_host_directory(scenario.ledger_hosts[0])]
    scenario.spawn_process("backup", [*command, "older/backup.tar", *flags])
    if is_control:
        scenario.processes["backup"].wait(60)
    else:
        wait_until(lambda: [*temporary_directory.glob("rollex-*")], "the copy", interval_s=0.001)
        scenario.signal_processes(["backup"], signal.SIGSTOP)
    list_needed_versions(3)
    scenario.run_command("backup", "create", "newer/backup.tar", host=scenario.ledger_hosts[1])
    scenario.signal_processes(["backup"], signal.SIGCONT)
    if scenario.processes["backup"].wait(60):
        raise ScenarioError("the earlier backup has failed")
    print((scenario.directory / "backup.log").read_text())
    print("needed before the restore:", list_needed_versions(4))
    scenario.restore_backup("older/backup.tar")
    scenario.start_servers()
    print("needed after the restore: ", versions := list_needed_versions(0))
    return 3 not in versions


run_script(has_bug)
