"""Samples without a claimed score displace a sole verifier's controls, so a faulty scorer bans.

A worker claims no score where it is not reproducible, as with Math-Verify. Here that applies to
31 of 32 problems. With --control, workers claim every score.
"""

import asyncio

from verifiers_harness import NO_SCREEN, SMALL_STEPS, run_reproduction

CLAIMED_PROBLEM_INTERVAL = 32


def omit_most_claims(worker):
    finish_generation = worker.finish_generation

    def finish_without_claim(submission):
        is_unclaimed = submission.lease[2] % CLAIMED_PROBLEM_INTERVAL != 0
        submission.lease = [*submission.lease[:-1], is_unclaimed]
        return finish_generation(submission)

    worker.finish_generation = finish_without_claim


async def check_scenario(scenario, is_control):
    await scenario.cluster.kill_processes("verifier-0-1")
    invites = await scenario.import_accounts({"lab": 1000})
    scenario.start_trainer()
    for _ in range(6):
        worker = scenario.start_worker(8, invites["lab"], generation_s=0.3)
        if not is_control:
            omit_most_claims(worker)
    await scenario.wait_for_versions(8)
    with scenario.cluster.inject_verifier_fault("verifier-0-0", zero_score_rate=1):
        await asyncio.sleep(30)
    return {"honest_ban_count": 0}, {"honest_ban_count": (await scenario.read_status()).ban_count}


run_reproduction(check_scenario, 1, SMALL_STEPS, NO_SCREEN)
