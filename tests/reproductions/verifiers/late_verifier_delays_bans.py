"""With `payload_limit_mb = 0`, a verifier that starts 2 s after its peer delays bans.

It searches for controls once for each of hundreds of overclaims. The delay depends on timing.
With --control, payloads have the default retention.
"""

import asyncio
import os
import sys

from verifiers_harness import NO_SCREEN, list_events, run_reproduction, wait_until

WORKER_COUNT = 12
RETENTION = {} if "--control" in sys.argv else {"retention.payload_limit_mb": 0}
BATCH_SIZES = {"min_batch_samples": 1, "max_batch_samples": 200, "group_size": 1}


def forge_every_sample(worker):
    module, finish_generation = sys.modules["worker"], worker.finish_generation
    generate_sample = module.generate_sample

    def generate_forged_sample(*arguments):
        tokens, values, _ = generate_sample(*arguments)
        return os.urandom(len(tokens)), values, 1.0

    def finish_forged_generation(submission):
        module.generate_sample = generate_forged_sample
        try:
            return finish_generation(submission)
        finally:
            module.generate_sample = generate_sample

    worker.finish_generation = finish_forged_generation


async def check_scenario(scenario, _is_control):
    cluster = scenario.cluster
    names = cluster.list_names("verifier")
    accounts = {f"lab{index}": 1000 for index in range(2 * WORKER_COUNT)}
    invites = [*(await scenario.import_accounts(accounts)).values()]
    scenario.start_trainer()
    await wait_until(lambda: scenario.read_run_id(1), "the run in cell 1")
    workers = [scenario.start_worker(2, each, generation_s=3) for each in invites[:WORKER_COUNT]]
    await scenario.wait_for_versions(6)
    # The forgeries must be first in the queue.
    for worker in workers:
        worker.is_withholding_reveals = True
    await asyncio.sleep(2)
    await cluster.kill_processes(*names)
    forgers = []
    for invite in invites[WORKER_COUNT:]:
        forgers.append(scenario.start_worker(32, invite, generation_s=0.01))
        forge_every_sample(forgers[-1])
    await asyncio.sleep(8)
    for worker in workers:
        worker.is_withholding_reveals = False
    await asyncio.sleep(4)
    forgers = [forger for forger in forgers if forger.acknowledged_count]
    cluster.start_roles(*names[::2])
    await asyncio.sleep(2)
    cluster.start_roles(*names)
    await asyncio.sleep(34)
    got = {
        "exit_count": len(list_events(scenario, "exit")),
        "honest_ban_count": sum(worker.is_banned for worker in workers),
        "forger_ban_count": sum(forger.is_banned for forger in forgers),
    }
    return {"exit_count": 0, "honest_ban_count": 0, "forger_ban_count": len(forgers)}, got


run_reproduction(check_scenario, 2, BATCH_SIZES | RETENTION, NO_SCREEN)
