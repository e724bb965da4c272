"""Cell 1 has almost every worker and a slow link to the learner; cell 0 has one slow worker.

The learner discards every read of cell 1, because cell 0 always has a ready group by then, and
fills its steps from cell 0 alone. With --control, cell 0 has no worker.
"""

import asyncio
import os

from cells_harness import CLIENT_SOURCES, NO_SCREEN, Shaper, run_reproduction, start_fleet
from scenario import WORKER_IDS_PER_CELL

SETTINGS = {"min_batch_samples": 200, "max_batch_samples": 400}
# A step's payloads from cell 1 take about 10 s.
BYTES_PER_S = int(os.environ.get("BYTES_PER_S", 12_000))
DURATION_S, MIN_STEP_COUNT = 120, 5


async def check_scenario(scenario, is_control):
    cluster = scenario.cluster
    workers = await start_fleet(scenario, 16)
    await scenario.wait_for_versions(10)
    slow_worker, *others = [w for w in workers if w.worker_id < WORKER_IDS_PER_CELL]
    await scenario.stop_workers(*others, *[slow_worker] * is_control)
    slow_worker.slot_count, slow_worker.generation_s = 2, 1.0
    # The leases of the stopped workers expire after 30 s.
    await asyncio.sleep(35)
    links = cluster.list_links(CLIENT_SOURCES[:2], cluster.list_names("store", 1))
    with Shaper(links, bytes_per_s=BYTES_PER_S):
        await asyncio.sleep(10)
        before = [await scenario.read_status(index) for index in range(2)]
        await asyncio.sleep(DURATION_S)
        after = [await scenario.read_status(index) for index in range(2)]
        print((await cluster.run_command("status"))[1])
    step_count = after[0].version - before[0].version
    counts = [
        last.sample_counts["consumed"] - first.sample_counts["consumed"]
        for first, last in zip(before, after, strict=True)
    ]
    print(f"{step_count} steps in {DURATION_S} s; consumed samples by cell: {counts}")
    return {"has_progress": True}, {"has_progress": step_count >= MIN_STEP_COUNT}


run_reproduction(check_scenario, 2, SETTINGS, NO_SCREEN)
