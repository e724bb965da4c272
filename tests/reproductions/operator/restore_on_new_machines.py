"""Checks that a later backup stays usable after an older one is restored on new machines.

The trainer deletes checkpoints as docs/training.md says. With --control, the machines keep their
lists of checkpoints.
"""

from pathlib import Path

from deployment import TRAINER_HOST, ScenarioError
from scenario import run_script

TRAINER_PATH = Path(__file__).resolve().with_name("external_trainer.py")


def has_bug(scenario, is_control):
    trainer_command = [scenario.python, TRAINER_PATH, scenario.get_host_directory(TRAINER_HOST)]
    scenario.start_ledger_nodes()
    for name, version in (("older", 1), ("newer", 3)):
        scenario.run_program([*trainer_command, version])
        (scenario.directory / name).mkdir()
        path = f"{name}/backup.tar"
        scenario.run_command("backup", "create", path, host=scenario.ledger_hosts[0])
    if len(paths := [*scenario.directory.rglob("backup-checkpoints-*.json")]) != 3:
        raise ScenarioError(f"expected three lists of checkpoints; found {paths}")
    for path in [] if is_control else paths:
        path.unlink()
    scenario.restore_backup("older/backup.tar")
    scenario.start_ledger_nodes()
    print("needed:", scenario.run_program([*trainer_command, 6]).stdout)
    scenario.restore_backup("newer/backup.tar")
    scenario.start_ledger_nodes()
    return scenario.run_program([*trainer_command, 4], is_checked=False).returncode


run_script(has_bug)
