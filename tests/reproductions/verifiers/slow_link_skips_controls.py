"""A sole verifier on a slow link skips its controls, so a scorer that returns 0 bans workers.

LATENCY_S and BYTES_PER_S describe the verifier's links. With --control, they are not shaped.
"""

import asyncio
import os

from verifiers_harness import NO_SCREEN, SMALL_STEPS, Shaper, run_reproduction, start_fleet

LATENCY_S = float(os.environ.get("LATENCY_S", 0.8))
BYTES_PER_S = int(os.environ.get("BYTES_PER_S", 10**9))


async def check_scenario(scenario, is_control):
    cluster = scenario.cluster
    await cluster.kill_processes("verifier-0-1")
    await start_fleet(scenario)
    links = [] if is_control else cluster.list_boundary_links(["verifier-0-0"])
    with Shaper(links, LATENCY_S, BYTES_PER_S):
        await scenario.wait_for_versions(1)
        with cluster.inject_verifier_fault("verifier-0-0", zero_score_rate=1):
            await asyncio.sleep(30)
    return {"honest_ban_count": 0}, {"honest_ban_count": (await scenario.read_status()).ban_count}


run_reproduction(check_scenario, 1, SMALL_STEPS, NO_SCREEN)
