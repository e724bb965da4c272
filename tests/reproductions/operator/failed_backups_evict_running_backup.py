"""Eight failed backups evict a running one from the ledger, so its checkpoint may be deleted.

That backup is paused once it has opened its output, and later exits with 0. The others fail because
their directory holds another file. With --control there are seven of them.
"""

import signal
from pathlib import Path

from deployment import TRAINER_HOST, ScenarioError, wait_until
from scenario import run_script

TRAINER_PATH = Path(__file__).resolve().with_name("external_trainer.py")


def has_bug(scenario, is_control):
    trainer_command = [scenario.python, TRAINER_PATH, scenario.get_host_directory(TRAINER_HOST)]
    scenario.start_ledger_nodes()
    scenario.run_program([*trainer_command, 1])
    for name in ("backup", "invalid"):
        (scenario.directory / name).mkdir()
    (scenario.directory / "invalid" / "notes.txt").touch()
    flags = ["--config", scenario.get_host_directory(host := scenario.ledger_hosts[0])]
    scenario.spawn_process("backup", [scenario.rollex, "backup", "create", "backup", *flags])
    wait_until((scenario.directory / "backup" / "private").exists, "the output", interval_s=0.001)
    scenario.signal_processes(["backup"], signal.SIGSTOP)
    if [*scenario.directory.glob("backup/state*")]:
        raise ScenarioError("the backup was paused too late")
    scenario.run_program([*trainer_command, 3])
    for _ in range(7 if is_control else 8):
        scenario.run_command("backup", "create", "invalid", host=host, is_checked=False)
    scenario.signal_processes(["backup"], signal.SIGCONT)
    exit_code = scenario.processes["backup"].wait(60)
    print(output := (scenario.directory / "backup.log").read_text())
    needed_uris = scenario.run_program([*trainer_command, 3]).stdout.split()
    print(f"exit code {exit_code}; list_needed_checkpoints() is {needed_uris}")
    return exit_code == 0 and output.split()[-1] not in needed_uris


run_script(has_bug)
