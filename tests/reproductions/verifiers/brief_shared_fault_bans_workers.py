"""Both scorers return 0 briefly. The fault ends during the search for controls, which then pass.

Every confirmation that has queued up meanwhile bans its worker. LATENCY_S is that of the verifiers'
links. With --control, the fault lasts for 30 s.
"""

import asyncio
import os
from contextlib import ExitStack

from verifiers_harness import (
    NO_SCREEN,
    SMALL_STEPS,
    Shaper,
    list_events,
    run_reproduction,
    start_fleet,
)

LATENCY_S = float(os.environ.get("LATENCY_S", 0.1))
FAULT_DURATIONS_S = [0.4 + 0.3 * index for index in range(10)]


async def check_scenario(scenario, is_control):
    cluster = scenario.cluster
    names = cluster.list_names("verifier")
    await start_fleet(scenario)
    with Shaper(cluster.list_links(names, cluster.servers), LATENCY_S):
        await scenario.wait_for_versions(1)
        for duration_s in [30] if is_control else FAULT_DURATIONS_S:
            with ExitStack() as faults:
                for name in names:
                    faults.enter_context(cluster.inject_verifier_fault(name, zero_score_rate=1))
                await asyncio.sleep(duration_s)
            await asyncio.sleep(5)
            ban_count = (await scenario.read_status()).ban_count
            exit_count = len(list_events(scenario, "exit"))
            print(f"fault of {duration_s:.1f} s: {ban_count} bans, {exit_count} exits")
            if ban_count or exit_count:
                break
    return {"honest_ban_count": 0}, {"honest_ban_count": ban_count}


run_reproduction(check_scenario, 1, SMALL_STEPS, NO_SCREEN)
