"""A sole verifier gives 1 to every parsed answer, and 90% of the wrong answers are unparsed.

With --control, every answer is parsed.
"""

import asyncio

from verifiers_harness import NO_SCREEN, list_events, run_reproduction, start_fleet


async def check_scenario(scenario, is_control):
    cluster = scenario.cluster
    await cluster.kill_processes("verifier-0-1")
    await start_fleet(scenario)
    faults = {"full_score_rate": 1, "unparsed_rate": 0 if is_control else 0.9}
    with cluster.inject_verifier_fault("verifier-0-0", **faults):
        await asyncio.sleep(35)
    await asyncio.sleep(20)
    batches = list_events(scenario, "batch")
    rewards = {event["digest"]: event["reward"] for event in list_events(scenario, "reveal")}
    samples = [sample for event in batches for sample in event["samples"]]
    got = {"wrong_reward_count": sum(s["reward"] != rewards[s["digest"]] for s in samples)}
    return dict.fromkeys(got, 0), got


run_reproduction(check_scenario, 1, {"min_batch_samples": 1, "group_size": 1}, NO_SCREEN)
