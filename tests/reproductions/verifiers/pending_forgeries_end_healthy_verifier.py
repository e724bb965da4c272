"""With `payload_limit_mb = 0`, a restarted healthy verifier exits on forged pending controls.

With --control, payloads have the default retention. With --two, the cell has two verifiers.
"""

import asyncio
import os
import sys

from verifiers_harness import NO_SCREEN, list_events, run_reproduction

FORGER_COUNT = 6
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
    if "--two" not in sys.argv:
        await cluster.kill_processes(names.pop())
    invites = await scenario.import_accounts({"lab": 1000, "forger": 1000})
    scenario.start_trainer()
    workers = [scenario.start_worker(2, invites["lab"], generation_s=3) for _ in range(6)]
    await scenario.wait_for_versions(6)
    # The honest workers are slower, so the forgeries are first in the queue.
    for worker in workers:
        worker.is_withholding_reveals = True
    await asyncio.sleep(2)
    await cluster.kill_processes(*names)
    for _ in range(FORGER_COUNT):
        forge_every_sample(scenario.start_worker(32, invites["forger"], generation_s=0.01))
    await asyncio.sleep(8)
    for worker in workers:
        worker.is_withholding_reveals = False
    await asyncio.sleep(15)
    cluster.start_roles(*names)
    await asyncio.sleep(10)
    version = (await scenario.read_status()).version
    await asyncio.sleep(45)
    status = await scenario.read_status()
    print(f"{status.version - version} steps in 45 s; {status.sample_counts}")
    got = {"exit_count": len(list_events(scenario, "exit")), "ban_count": status.ban_count}
    return {"exit_count": 0, "ban_count": FORGER_COUNT}, got


run_reproduction(check_scenario, 1, BATCH_SIZES | RETENTION, NO_SCREEN)
