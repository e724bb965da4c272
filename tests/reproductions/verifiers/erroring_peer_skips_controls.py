"""Beside a verifier whose scorer has never worked, one that returns 0 bans without controls.

With --control, the verifier whose scorer fails is stopped instead. With --audits, the faults
are in the policy.
"""

import asyncio
import sys

from verifiers_harness import NO_SCREEN, SMALL_STEPS, run_reproduction, start_fleet

PEER_FAULT = "audit_error_rate" if "--audits" in sys.argv else "score_error_rate"
FAULT = "false_mismatch_rate" if "--audits" in sys.argv else "zero_score_rate"


async def check_scenario(scenario, is_control):
    cluster = scenario.cluster
    if is_control:
        await cluster.kill_processes("verifier-0-1")
    with cluster.inject_verifier_fault("verifier-0-1", **{PEER_FAULT: 1}):
        await start_fleet(scenario)
        with cluster.inject_verifier_fault("verifier-0-0", **{FAULT: 1}):
            await asyncio.sleep(30)
    return {"honest_ban_count": 0}, {"honest_ban_count": (await scenario.read_status()).ban_count}


run_reproduction(check_scenario, 1, SMALL_STEPS, NO_SCREEN)
