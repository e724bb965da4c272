"""A sole verifier bans although none of its controls passes, because they are doubtful.

Its policy has drifted: no audit matches, and a tenth exceed the mismatch margin. With --control,
all exceed it.
"""

import asyncio

from verifiers_harness import NO_SCREEN, SMALL_STEPS, run_reproduction, start_fleet


async def check_scenario(scenario, is_control):
    await scenario.cluster.kill_processes("verifier-0-1")
    await start_fleet(scenario)
    fault = {"false_mismatch_rate": 1 if is_control else 0.1, "false_doubt_rate": 1}
    with scenario.cluster.inject_verifier_fault("verifier-0-0", **fault):
        await asyncio.sleep(40)
    return {"honest_ban_count": 0}, {"honest_ban_count": (await scenario.read_status()).ban_count}


run_reproduction(check_scenario, 1, SMALL_STEPS, NO_SCREEN)
