"""Makes the modules of tests/history_check available, and starts trusted workers in every cell."""

import asyncio
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).absolute().parents[2] / "history_check"))
from cluster import CLIENT_SOURCES, wait_until
from proxy import DelayRule, Shaper
from reproduction import run_reproduction

__all__ = ["CLIENT_SOURCES", "DelayRule", "Shaper", "run_reproduction", "start_fleet", "wait_until"]

SMALL_STEPS = {"min_batch_samples": 64, "max_batch_samples": 400}
NO_SCREEN = {"withhold_rate": 0}


async def start_fleet(scenario, worker_count=12):
    """Return the workers. Each has its own account."""
    invites = await scenario.import_accounts({f"lab{index}": 1000 for index in range(worker_count)})
    scenario.start_trainer()
    await wait_until(lambda: scenario.read_run_id(len(scenario.cells) - 1), "the run in each cell")
    # Cell 0 places accounts only in the cells that have reported to it.
    await asyncio.sleep(2)
    workers = [scenario.start_worker(8, invite) for invite in invites.values()]
    await scenario.wait_for_versions(5)
    return workers
