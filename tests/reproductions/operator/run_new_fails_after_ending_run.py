"""`run new` exits with 1 after it has ended the run, if another cell has lost its data.

--control leaves that cell stopped instead of starting it with empty disks.
"""

import shutil

from deployment import wait_until
from scenario import run_script


def has_bug(scenario, is_control):
    def count_leaders():
        output = scenario.run_command("status", is_checked=False).stdout
        return sum(line.split()[2:3] == ["leader"] for line in output.splitlines())

    scenario.start_servers()
    for name in ("alice", "bob"):
        scenario.start_worker(name, scenario.create_invite(f"--account={name}"))
    scenario.train_until_version(4)
    wait_until(lambda: len(scenario.read_json("account", "machines")) == 2, "both enrollments")
    scenario.kill_processes("ledger-3", "ledger-4", "ledger-5")
    if not is_control:
        for index in range(3, 6):
            shutil.rmtree(scenario.get_node_directory(index))
            scenario.start_role(f"ledger-{index}", "ledger", scenario.ledger_hosts[index])
        wait_until(lambda: count_leaders() == 2, "a leader in cell 1")
    result = scenario.run_command("run", "new", "--yes", is_checked=False)
    print(f"exit code {result.returncode}: {result.stdout}{result.stderr}")
    sample = scenario.run_command("sample", "show", 1, is_checked=False)
    has_ended = "there is no run yet" in sample.stderr
    print(f"expected exit code 0 exactly if the run has ended; has_ended is {has_ended}")
    return has_ended != (result.returncode == 0)


run_script(has_bug, cell_count=2)
