"""The external checkpoints of a failed backup stay listed as needed after later backups succeed.

The backup fails because its directory holds another file. With --control it succeeds.
"""

from pathlib import Path

from deployment import TRAINER_HOST
from scenario import run_script

TRAINER_PATH = Path(__file__).resolve().with_name("external_trainer.py")


def has_bug(scenario, is_control):
    trainer_command = [scenario.python, TRAINER_PATH, scenario.get_host_directory(TRAINER_HOST)]
    scenario.start_ledger_nodes()
    first_uris = scenario.run_program([*trainer_command, 1]).stdout.split()
    (scenario.directory / "first").mkdir()
    if not is_control:
        (scenario.directory / "first" / "notes.txt").touch()
    scenario.run_command("backup", "create", "first", is_checked=is_control)
    for version in range(2, 12):
        scenario.run_command("backup", "create", "backup.tar", "--keep-checkpoints=1")
        needed_uris = scenario.run_program([*trainer_command, version]).stdout.split()
    print(f"list_needed_checkpoints() is {needed_uris}")
    return not set(first_uris).isdisjoint(needed_uris)


run_script(has_bug)
