"""An upgraded run is refused, although `disk_limit_mb` is over 2.5 times its checkpoint's size.

OLD_ROLLEX is the `rollex` program of 0.5.0, which trains until after the second snapshot.
Weights and checkpoints have 22 MB each, and the limit is 100 MB. --control skips the upgrade.
"""

import json
import os
from pathlib import Path

from deployment import TRAINER_HOST, ScenarioError, wait_until
from scenario import run_script

TRAINER_PATH = Path(__file__).resolve().parents[1] / "storage" / "trainer.py"
TRAINER_OPTIONS = {"weights_bytes": 22 * 10**6, "checkpoint_bytes": 22 * 10**6}


def train_until_version(scenario, expected_version):
    def get_version():
        return max((e["version"] for e in scenario.read_events("trainer", "published")), default=0)

    arguments = [scenario.get_host_directory(TRAINER_HOST), json.dumps(TRAINER_OPTIONS)]
    scenario.spawn_process("trainer", [scenario.python, TRAINER_PATH, *arguments])
    trainer = scenario.processes["trainer"]
    wait_until(lambda: trainer.poll() or get_version() >= expected_version, "the trainer")
    lines = (scenario.directory / "trainer.log").read_text().splitlines()
    print(f"version {get_version()} of {expected_version}", *lines[-1:])
    return get_version() >= expected_version


def has_bug(scenario, is_control):
    new_rollex, scenario.rollex = scenario.rollex, Path(os.environ["OLD_ROLLEX"])
    scenario.start_servers()
    scenario.start_worker("worker", scenario.create_invite())
    if not train_until_version(scenario, 20):
        raise ScenarioError("0.5.0 refused the run")
    scenario.kill_servers()
    scenario.rollex = scenario.rollex if is_control else new_rollex
    scenario.start_servers()
    return not train_until_version(scenario, 40)


run_script(has_bug, {"run.retention.disk_limit_mb": 100})
