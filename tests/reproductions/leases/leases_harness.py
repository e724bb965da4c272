"""Makes the modules of tests/history_check available to the scripts in this directory."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).absolute().parents[2] / "history_check"))
import worker as worker_module
from checker import load_history
from cluster import wait_until
from reproduction import run_reproduction

__all__ = ["list_events", "run_reproduction", "wait_until", "worker_module"]


def list_events(scenario, kind):
    scenario.event_file.flush()
    return [event for event in load_history(scenario.directory) if event["kind"] == kind]
