"""The first hourly backup after an upgrade replaces the only one that 0.5.0 can restore.

OLD_ROLLEX is the `rollex` program of 0.5.0. --control omits the backup after the upgrade.
"""

import os
from pathlib import Path

from deployment import ScenarioError
from scenario import run_script


def has_bug(scenario, is_control):
    old_rollex, new_rollex = Path(os.environ["OLD_ROLLEX"]), scenario.rollex
    (path := scenario.directory / "backup").mkdir()
    for scenario.rollex in (old_rollex, new_rollex):
        scenario.start_ledger_nodes()
        scenario.train_until_version(0)
        if scenario.rollex == old_rollex or not is_control:
            scenario.run_command("backup", "create", path, host=scenario.ledger_hosts[0])
        scenario.kill_servers()
    print(sorted(entry.name for entry in path.iterdir()))
    scenario.rollex = old_rollex
    try:
        scenario.restore_backup(next(path.glob("superseded-*"), path))
    except ScenarioError as error:
        print(error)
        return True
    return False


run_script(has_bug)
