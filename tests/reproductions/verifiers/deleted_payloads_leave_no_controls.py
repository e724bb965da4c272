"""With `payload_limit_mb = 0`, a sole verifier that restarts with a fault finds no controls.

With --control, payloads have the default retention. With --audits, the fault is in the policy.
"""

import asyncio
import sys

from verifiers_harness import NO_SCREEN, SMALL_STEPS, run_reproduction, start_fleet

FAULT = "false_mismatch_rate" if "--audits" in sys.argv else "zero_score_rate"
RETENTION = {} if "--control" in sys.argv else {"retention.payload_limit_mb": 0}
# The learner consumes every verified sample while the verifier is down.
BATCH_SIZES = SMALL_STEPS | {"min_batch_samples": 4, "max_batch_samples": 800, "group_size": 1}


async def check_scenario(scenario, _is_control):
    cluster = scenario.cluster
    await cluster.kill_processes("verifier-0-1")
    await start_fleet(scenario)
    await cluster.kill_processes("verifier-0-0")
    await asyncio.sleep(30)
    print((await scenario.read_status()).sample_counts)
    with cluster.inject_verifier_fault("verifier-0-0", **{FAULT: 1}):
        cluster.start_roles("verifier-0-0")
        await asyncio.sleep(40)
    return {"honest_ban_count": 0}, {"honest_ban_count": (await scenario.read_status()).ban_count}


run_reproduction(check_scenario, 1, BATCH_SIZES | RETENTION, NO_SCREEN)
