"""Makes the modules of tests/history_check available, and starts a fleet of trusted workers."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).absolute().parents[2] / "history_check"))
from checker import load_history
from cluster import wait_until
from proxy import Shaper
from reproduction import run_reproduction

__all__ = [
    "Shaper",
    "list_events",
    "list_verdicts",
    "run_reproduction",
    "start_fleet",
    "wait_until",
]

SMALL_STEPS = {"min_batch_samples": 64, "max_batch_samples": 128}
NO_SCREEN = {"withhold_rate": 0}


def list_events(scenario, kind):
    scenario.event_file.flush()
    return [event for event in load_history(scenario.directory) if event["kind"] == kind]


def list_verdicts(scenario):
    """Each verdict is [sample_id, is_audit, outcome, reward, detail]."""
    return [v for event in list_events(scenario, "report_invoked") for v in event["verdicts"]]


async def start_fleet(scenario):
    """Return six workers, and one of another account that forges once it has a `forgery_kind`."""
    invites = await scenario.import_accounts({"lab": 1000, "forger": 1000})
    scenario.start_trainer()
    workers = [scenario.start_worker(8, invites["lab"], generation_s=0.3) for _ in range(6)]
    forger = scenario.start_worker(4, invites["forger"], generation_s=0.3, forgery_rate=1.0)
    await wait_until(lambda: all(w.acknowledged_count > 20 for w in workers), "samples", 120)
    await scenario.wait_for_versions(8)
    return workers, forger
