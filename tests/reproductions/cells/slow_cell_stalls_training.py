"""The learner's link to the stores of cell 1 is slow, and training almost stops beside cell 0.

Cell 0 alone fills a step each second. With --control, the link is cut instead.
"""

import asyncio

from cells_harness import (
    CLIENT_SOURCES,
    NO_SCREEN,
    SMALL_STEPS,
    Shaper,
    run_reproduction,
    start_fleet,
)

# A step's payloads from cell 1 take about 20 s.
BYTES_PER_S = 1500
DURATION_S, MIN_STEP_COUNT = 45, 15


async def check_scenario(scenario, is_control):
    cluster = scenario.cluster
    await start_fleet(scenario)
    links = cluster.list_links(CLIENT_SOURCES[:2], cluster.list_names("store", 1))
    with cluster.block_links(links) if is_control else Shaper(links, bytes_per_s=BYTES_PER_S):
        first_version = (await scenario.read_status()).version
        await asyncio.sleep(DURATION_S)
        step_count = (await scenario.read_status()).version - first_version
        output = (await cluster.run_command("status"))[1]
    print(*(line for line in output.splitlines() if line.startswith(("Cell", "train"))), sep="\n")
    print(f"{step_count} steps in {DURATION_S} s")
    return {"has_progress": True}, {"has_progress": step_count >= MIN_STEP_COUNT}


run_reproduction(check_scenario, 2, SMALL_STEPS, NO_SCREEN)
