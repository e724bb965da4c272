"""The only verifier gets a lasting fault that its self-test misses, and bans every honest worker.

VERIFIER_FAULT is a JSON object for `Cluster.inject_verifier_fault`. With --control, there is none.
A forger starts once the fault has ended, and must be banned.
"""

import asyncio
import json
import os

from verifiers_harness import NO_SCREEN, SMALL_STEPS, run_reproduction, start_fleet

FAULT = json.loads(os.environ.get("VERIFIER_FAULT", '{"false_mismatch_rate": 1}'))
FAULT_DURATION_S = 30


async def check_scenario(scenario, is_control):
    await scenario.cluster.kill_processes("verifier-0-1")
    workers, forger = await start_fleet(scenario)
    with scenario.cluster.inject_verifier_fault("verifier-0-0", **({} if is_control else FAULT)):
        await asyncio.sleep(FAULT_DURATION_S)
    forger.forgery_kind = "tokens"
    for _ in range(60):
        if not forger.is_banned:
            await asyncio.sleep(1)
    got = {
        "honest_ban_count": sum(worker.is_banned for worker in workers),
        "is_ban_missing": not forger.is_banned,
    }
    return dict.fromkeys(got, 0), got


run_reproduction(check_scenario, 1, SMALL_STEPS, NO_SCREEN)
