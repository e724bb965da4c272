"""The trainer deletes external checkpoints that a backup needs, and a start from one loses all.

OLD_ROLLEX is the `rollex` program of 0.5.0, which takes the backups before the upgrade.
--control takes them with this release, passes --keep-checkpoints to each, and deletes no file.
"""

import os
import re
from pathlib import Path

from deployment import TRAINER_HOST
from scenario import run_script

TIMER_BACKUP_COUNT = 25
TRAINER_PATH = Path(__file__).resolve().with_name("external_trainer.py")


def train_until_version(scenario, version, is_checked=True):
    command = [scenario.python, TRAINER_PATH, scenario.get_host_directory(TRAINER_HOST), version]
    return scenario.run_program(command, is_checked)


def create_backup(scenario, name, *flags):
    host = scenario.ledger_hosts[0]
    return scenario.run_command("backup", "create", name, *flags, host=host).stdout


def list_file_versions(scenario):
    return {int(path.name.split("-")[1]) for path in scenario.directory.glob("checkpoint-*")}


def report_result(description, expected, actual):
    print(f"{description}: expected {expected}; got {actual}")
    return expected != actual


def has_bug(scenario, is_control):
    new_rollex, timer_flag = scenario.rollex, "--keep-checkpoints=100"
    scenario.rollex = new_rollex if is_control else Path(os.environ["OLD_ROLLEX"])
    scenario.start_ledger_nodes()
    train_until_version(scenario, 5)
    create_backup(scenario, "before.tar", timer_flag)
    scenario.kill_servers()
    scenario.rollex = new_rollex
    scenario.start_ledger_nodes()
    train_until_version(scenario, 11)
    versions = list_file_versions(scenario) & {2, 4, 5}
    results = [report_result("files of before.tar after the upgrade", {2, 4, 5}, versions)]

    for _ in range(TIMER_BACKUP_COUNT):
        create_backup(scenario, "timer.tar", timer_flag)
    output = create_backup(scenario, "timer.tar", *[timer_flag] * is_control)
    versions = set(map(int, re.findall(r"Keep it: checkpoint-(\d+)", output)))
    results.append(report_result("printed checkpoints", {8, 10, 11}, versions))
    is_needed = "checkpoint-5-" in train_until_version(scenario, 11).stdout
    results.append(report_result("checkpoint 5 is needed after a manual backup", True, is_needed))

    scenario.restore_backup("before.tar")
    scenario.start_ledger_nodes()
    for path in [] if is_control else scenario.directory.glob("checkpoint-2-*"):
        path.unlink()
    scenario.run_command("run", "new", "--yes", "--from-version=2")
    if train_until_version(scenario, 1, is_checked=False).returncode:
        arguments = ["run", "new", "--yes", "--from-version=5"]
        error = scenario.run_command(*arguments, is_checked=False).stderr
        flags = re.findall(r"--run-id=\w+", error)[:1]
        exit_code = scenario.run_command(*arguments, *flags, is_checked=False).returncode
        exit_code = exit_code or train_until_version(scenario, 1, is_checked=False).returncode
        results.append(report_result("exit code of a start from version 5", 0, exit_code))
    return any(results)


retention = {"keep_checkpoint_every_versions": 2, "kept_checkpoint_count": 2}
run_script(has_bug, {f"run.retention.{key}": value for key, value in retention.items()})
