"""After a restore, the ban of a machine that enrolled after the backup cannot be repeated.

Before `invite resume`, the command fails. Afterwards it bans the machine that now has the ID.
With --control, the backup follows the enrollments.
"""

from deployment import wait_until
from scenario import run_script


def has_bug(scenario, is_control):
    def list_names():
        return [machine["name"] for machine in scenario.read_json("account", "machines")]

    def ban_worker():
        result = scenario.run_command("ban", "add", "0", "--reason=abuse", is_checked=False)
        print(result.stdout, result.stderr)

    scenario.start_servers()
    scenario.train_until_version(0)
    invite = scenario.create_invite()
    scenario.run_command("backup", "create", "earlier.tar")
    for name in ("abuser", "honest"):
        scenario.start_worker(name, invite)
        wait_until(lambda name=name: name in list_names(), f"the enrollment of {name}")
    scenario.run_command("backup", "create", "later.tar")
    ban_worker()
    scenario.processes["abuser"].wait(60)
    scenario.restore_backup("later.tar" if is_control else "earlier.tar")
    scenario.start_servers()
    ban_worker()
    scenario.run_command("invite", "resume", "--all")
    wait_until(lambda: "honest" in list_names(), "the honest worker's return")
    ban_worker()
    return any(ban["account"].startswith("honest") for ban in scenario.read_json("ban", "list"))


run_script(has_bug)
