"""A sole verifier becomes faulty on links so slow that a read takes over 3 s, and bans workers.

With --audits, the fault is in its policy instead of its scorer. With --control, links are fast.
"""

import asyncio
import sys

from verifiers_harness import (
    NO_SCREEN,
    SMALL_STEPS,
    Shaper,
    list_events,
    run_reproduction,
    start_fleet,
)

FAULT = {"false_mismatch_rate" if "--audits" in sys.argv else "zero_score_rate": 1}


async def check_scenario(scenario, is_control):
    cluster = scenario.cluster
    await cluster.kill_processes("verifier-0-1")
    await start_fleet(scenario)
    links = [] if is_control else cluster.list_boundary_links(["verifier-0-0"])
    with Shaper(links, 0.1, 25_000), cluster.inject_verifier_fault("verifier-0-0", **FAULT):
        await asyncio.sleep(60)
    ban_count = (await scenario.read_status()).ban_count
    got = {"honest_ban_count": ban_count, "has_exited": bool(list_events(scenario, "exit"))}
    return {"honest_ban_count": 0, "has_exited": True}, got


run_reproduction(check_scenario, 1, SMALL_STEPS, NO_SCREEN)
