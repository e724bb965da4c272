"""The `mv` of operations.md leaves ledger-10 and ledger-11, so cell 3 is not restored.

--control moves `ledger-*`, whatever the page in the working directory says.
"""

import json
import re
import subprocess
from pathlib import Path

from deployment import ScenarioError, wait_until
from scenario import run_script


def has_bug(scenario, is_control):
    def list_cell_problems():
        result = scenario.run_command("status", "--json", is_checked=False)
        return [cell["problem"] for cell in json.loads(result.stdout)["cells"]]

    scenario.start_servers()
    scenario.start_worker("worker", scenario.create_invite())
    scenario.train_until_version(2)
    scenario.run_command("backup", "create", "backup.tar", host=scenario.ledger_hosts[0])
    scenario.train_until_version(4)
    scenario.kill_servers()
    text = Path("docs/reference/operations.md").read_text(encoding="utf-8")
    [command] = re.findall(r"^mv /var/lib/rollex/ledger.*", text, re.MULTILINE)
    command = "mv ledger-* discarded" if is_control else command.replace("/var/lib/rollex", ".")
    for host in scenario.ledger_hosts:
        subprocess.run(["sh", "-c", command], cwd=scenario.get_host_directory(host) / "data")
    arguments = ("backup", "restore", "backup.tar")
    output = scenario.run_command(*arguments, host=scenario.ledger_hosts[0]).stdout
    flag = next(word for word in output.split() if word.startswith("--run-id="))
    for host in scenario.ledger_hosts[3::3]:
        scenario.run_command(*arguments, flag, host=host)
    for index, host in enumerate(scenario.ledger_hosts):
        scenario.start_role(f"ledger-{index}", "ledger", host)
    scenario.start_gateways_and_verifiers()
    scenario.start_trainer(until_version=10**6, step_s=1)
    try:
        wait_until(lambda: not any(list_cell_problems()), "four healthy cells", 90, 2)
    except ScenarioError:
        return True
    finally:
        print(scenario.run_command("status", is_checked=False).stdout)
    return False


run_script(has_bug, cell_count=4)
