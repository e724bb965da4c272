"""What the scripts here share. Each uses up to 12 ports from PORT_BASE."""

import json
import signal
import sys
import traceback
from pathlib import Path

from deployment import TRAINER_HOST, Deployment, ScenarioError

SETTINGS = {
    "run.policy": {"name": "synthetic", "options": {"median_tokens": 20}},
    "run.environment": {"name": "synthetic"},
    "run.group_size": 4,
    "run.min_batch_samples": 32,
    "run.max_batch_samples": 32,
}


class Scenario(Deployment):
    def start_servers(self):
        self.start_ledger_nodes()
        self.start_gateways_and_verifiers()

    def start_trainer(self, config_path=None, **options):
        options["config_path"] = str(config_path or self.get_host_directory(TRAINER_HOST))
        script_path = Path(__file__).resolve().with_name("trainer.py")
        self.spawn_process("trainer", [self.python, script_path, json.dumps(options)])

    def wait_for_trainer(self):
        if exit_code := self.processes["trainer"].wait(180):
            raise ScenarioError(f"the trainer exited with {exit_code}")

    def train_until_version(self, version, config_path=None):
        self.start_trainer(config_path, until_version=version)
        self.wait_for_trainer()

    def start_worker(self, name, invite):
        flags = [f"--invite={invite}", f"--data-dir={name}", f"--name={name}", "--cores=1"]
        self.spawn_process(name, [self.rollex, "worker", *flags, "--no-peers", "--dedicated"])


def run_script(has_bug, settings=None, cell_count=1):
    """Exit with 1 if `has_bug(scenario, is_control)` is true, 0 if false and 2 if it raises."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        with Scenario(Path(sys.executable).with_name("rollex"), cell_count) as scenario:
            scenario.initialize_fleet(SETTINGS | (settings or {}))
            exit_code = int(bool(has_bug(scenario, "--control" in sys.argv)))
    except Exception:
        traceback.print_exc()
        exit_code = 2
    print(["PASS", "BUG", "HARNESS FAILURE"][exit_code])
    sys.exit(exit_code)
