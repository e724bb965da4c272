"""A rotation from a copy of `fleet/` that predates two rotations locks enrolled workers out.

With --control, the copy is taken after those rotations.
"""

import shutil

from deployment import ScenarioError, wait_until
from scenario import run_script


def has_bug(scenario, is_control):
    def rotate_credentials():
        scenario.run_command("credentials", "rotate")
        scenario.run_command("credentials", "retire")

    directory, copy_directory = (
        scenario.fleet_directory / "credentials",
        scenario.directory / "copy",
    )
    shutil.copytree(directory, copy_directory)
    rotate_credentials()
    rotate_credentials()
    if is_control:
        shutil.copytree(directory, copy_directory, dirs_exist_ok=True)
    scenario.start_servers()
    scenario.start_worker("worker", scenario.create_invite())
    scenario.train_until_version(2)
    shutil.copytree(copy_directory, directory, dirs_exist_ok=True)
    rotate_credentials()
    scenario.start_trainer(until_version=12)
    try:
        wait_until(lambda: scenario.processes["trainer"].poll() == 0, "version 12", 45)
    except ScenarioError:
        print((scenario.directory / "worker.log").read_text().splitlines()[-1])
        return True
    return False


run_script(has_bug)
