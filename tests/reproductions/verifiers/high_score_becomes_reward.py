"""One verifier's scorer gives 1 to every answer, and the learner gets those rewards.

With --sole, it has no peer. With --control, it has no fault.
"""

import asyncio
import sys

from verifiers_harness import NO_SCREEN, SMALL_STEPS, list_events, run_reproduction, start_fleet


async def check_scenario(scenario, is_control):
    if "--sole" in sys.argv:
        await scenario.cluster.kill_processes("verifier-0-1")
    await start_fleet(scenario)
    with scenario.cluster.inject_verifier_fault("verifier-0-0", full_score_rate=not is_control):
        await asyncio.sleep(20)
    await scenario.wait_for_versions(3)
    rewards = {event["sample_id"]: event["reward"] for event in list_events(scenario, "reveal")}
    samples = [sample for event in list_events(scenario, "batch") for sample in event["samples"]]
    print(f"{len(samples)} samples were trained on; {len(list_events(scenario, 'exit'))} exits")
    got = {
        "wrong_reward_count": sum(s["reward"] != rewards[s["sample_id"]] for s in samples),
        "rejected_count": (await scenario.read_status()).sample_counts["rejected"],
    }
    return dict.fromkeys(got, 0), got


run_reproduction(check_scenario, 1, SMALL_STEPS, NO_SCREEN)
