"""A sole verifier that gives 1 to every answer exits, but is believed once it finds no control.

With --control, payloads have the default retention instead of `payload_limit_mb = 0`.
"""

import asyncio
import sys

from verifiers_harness import NO_SCREEN, list_events, run_reproduction, start_fleet

RETENTION = {} if "--control" in sys.argv else {"retention.payload_limit_mb": 0}
BATCH_SIZES = {"min_batch_samples": 1, "group_size": 1}


async def check_scenario(scenario, _is_control):
    await scenario.cluster.kill_processes("verifier-0-1")
    await start_fleet(scenario)
    with scenario.cluster.inject_verifier_fault("verifier-0-0", full_score_rate=1):
        await asyncio.sleep(50)
        batches = list_events(scenario, "batch")
    rewards = {event["sample_id"]: event["reward"] for event in list_events(scenario, "reveal")}
    samples = [sample for event in batches for sample in event["samples"]]
    print(f"{len(samples)} samples were trained on; {len(list_events(scenario, 'exit'))} exits")
    got = {
        "wrong_reward_count": sum(s["reward"] != rewards[s["sample_id"]] for s in samples),
        "rejected_count": (await scenario.read_status()).sample_counts["rejected"],
    }
    return dict.fromkeys(got, 0), got


run_reproduction(check_scenario, 1, BATCH_SIZES | RETENTION, NO_SCREEN)
