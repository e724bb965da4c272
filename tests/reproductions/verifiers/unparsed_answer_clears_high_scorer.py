"""One unparsed answer restores trust in a verifier that gives 1 to every parsed answer.

That verifier has exited as faulty, and restarts unrepaired. With --control, every answer is parsed.
A run is inconclusive if the verifier never exits, or keeps exiting because a control remains.
"""

import asyncio

from verifiers_harness import NO_SCREEN, list_events, run_reproduction, start_fleet, wait_until

RESTART_DELAY_S = 20
SETTINGS = {"min_batch_samples": 1, "group_size": 1, "retention.payload_limit_mb": 0}


async def check_scenario(scenario, is_control):
    cluster = scenario.cluster
    await cluster.kill_processes("verifier-0-1")
    await start_fleet(scenario)
    faults = {"full_score_rate": 1, "unparsed_rate": 0 if is_control else 0.01}
    with cluster.inject_verifier_fault("verifier-0-0", **faults):
        await wait_until(lambda: list_events(scenario, "exit"), "the faulty verifier's exit")
        await cluster.kill_processes("verifier-0-0")
        await asyncio.sleep(RESTART_DELAY_S)
        cluster.start_roles("verifier-0-0")
        await asyncio.sleep(30)
        batches = list_events(scenario, "batch")
        status = await scenario.read_status()
    rewards = {event["digest"]: event["reward"] for event in list_events(scenario, "reveal")}
    samples = [sample for event in batches for sample in event["samples"]]
    print([event["log"][-110:] for event in list_events(scenario, "exit")])
    print(f"{len(samples)} samples were trained on; {status.are_underclaims_requeued=}")
    got = {"wrong_reward_count": sum(s["reward"] != rewards[s["digest"]] for s in samples)}
    return dict.fromkeys(got, 0), got


run_reproduction(check_scenario, 1, SETTINGS, NO_SCREEN)
