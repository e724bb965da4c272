"""Behind links with 0.8 s of latency each way, cell 1 supplies nothing but is often shown as ok.

With --control, the latency is 0.1 s. With --status, the learner's link to the cell's stores is so
narrow that it leaves the cell out by design, and status must say so at every poll.
"""

import asyncio
import json
import sys

from cells_harness import (
    CLIENT_SOURCES,
    NO_SCREEN,
    SMALL_STEPS,
    Shaper,
    run_reproduction,
    start_fleet,
)

POLL_COUNT = 10


async def count_consumed_samples(scenario):
    return (await scenario.read_status(1)).sample_counts["consumed"]


async def check_scenario(scenario, is_control):
    cluster, problems = scenario.cluster, []
    await start_fleet(scenario)
    links = cluster.list_boundary_links(cluster.list_cell_roles(1))
    shaper = Shaper(links, 0.1 if is_control else 0.8)
    if "--status" in sys.argv:
        shaper = Shaper(cluster.list_links(CLIENT_SOURCES, cluster.list_names("store", 1)), 0, 4000)
    with shaper:
        await asyncio.sleep(20)
        initial_count = await count_consumed_samples(scenario)
        for _ in range(POLL_COUNT):
            await asyncio.sleep(5)
            output = (await cluster.run_command("status", "--json", is_checked=False))[1]
            problems.append(json.loads(output)["cells"][1]["problem"])
            consumed_count = await count_consumed_samples(scenario) - initial_count
            print(f"version {(await scenario.read_status()).version}", consumed_count, problems[-1])
    if "--status" in sys.argv:
        return {"is_reported": True}, {"is_reported": bool(consumed_count or all(problems))}
    return {"supplies_samples": True}, {"supplies_samples": consumed_count >= 200}


run_reproduction(check_scenario, 2, SMALL_STEPS, NO_SCREEN)
