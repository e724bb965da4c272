"""A search for controls that finds none is repeated for each sample, and training stops meanwhile.

Workers claim no score for wrong answers, as with Math-Verify. One of two verifiers gives 0 for 2 s,
and the other searches before each refutation. With --forger, the verifier is alone and healthy,
honest workers claim no score, and one worker overclaims. With --control, workers claim every score.
LATENCY_S is that of the verifiers' links.
"""

import asyncio
import os
import sys
import time

from verifiers_harness import NO_SCREEN, Shaper, run_reproduction, wait_until

HAS_FORGER = "--forger" in sys.argv
LATENCY_S = float(os.environ.get("LATENCY_S", 0))
RUN_SETTINGS = {"min_batch_samples": 200, "max_batch_samples": 400}


def omit_claims(worker):
    module, finish_generation = sys.modules["worker"], worker.finish_generation
    generate_sample = module.generate_sample

    def finish_without_claim(submission):
        def generate_unclaimed_sample(*arguments):
            tokens, values, reward = generate_sample(*arguments)
            return tokens, values, None if HAS_FORGER or reward == 0 else reward

        module.generate_sample = generate_unclaimed_sample
        try:
            return finish_generation(submission)
        finally:
            module.generate_sample = generate_sample

    worker.finish_generation = finish_without_claim


async def check_scenario(scenario, is_control):
    cluster = scenario.cluster
    if HAS_FORGER:
        await cluster.kill_processes("verifier-0-1")
    invites = await scenario.import_accounts({"lab": 1000, "forger": 1000})
    scenario.start_trainer()
    workers = [scenario.start_worker(16, invites["lab"], generation_s=0.3) for _ in range(6)]
    for worker in [] if is_control else workers:
        omit_claims(worker)
    await wait_until(lambda: sum(w.acknowledged_count for w in workers) > 4096, "samples", 150)
    links = cluster.list_links(cluster.list_names("verifier"), cluster.servers)
    with Shaper(links if LATENCY_S else [], LATENCY_S):
        if HAS_FORGER:
            scenario.start_worker(64, invites["forger"], forgery_kind="score", forgery_rate=1.0)
        else:
            with cluster.inject_verifier_fault("verifier-0-1", zero_score_rate=1):
                await asyncio.sleep(2)
        versions, end_time = [], time.monotonic() + 60
        while time.monotonic() < end_time:
            versions.append((await scenario.read_status()).version)
            await asyncio.sleep(1)
    longest_step_s = max(map(versions.count, versions))
    ban_count = (await scenario.read_status()).ban_count
    print(f"{versions[-1] - versions[0]} steps; longest {longest_step_s} s; {ban_count} bans")
    return {"has_step_over_10_s": False}, {"has_step_over_10_s": longest_step_s > 10}


run_reproduction(check_scenario, 1, RUN_SETTINGS, NO_SCREEN)
