"""Cell 1's only verifier gets a fault in every check, and bans once it finds no control sample.

Cell 0 goes on publishing, so the samples that passed before the fault become too old.
VERIFIER_FAULT is a JSON object for `Cluster.inject_verifier_fault`. With --control, the trainer is
paused during the fault, as a run with one cell would be.
"""

import asyncio
import json
import os
import signal

from verifiers_harness import NO_SCREEN, SMALL_STEPS, run_reproduction, wait_until

FAULT = json.loads(os.environ.get("VERIFIER_FAULT", '{"false_mismatch_rate": 1}'))
FAULT_DURATION_S = int(os.environ.get("FAULT_DURATION_S", 90))


async def check_scenario(scenario, is_control):
    cluster = scenario.cluster
    await cluster.kill_processes("verifier-1-1")
    invites = await scenario.import_accounts({f"lab{index}": 1000 for index in range(12)})
    scenario.start_trainer()
    await wait_until(lambda: scenario.read_run_id(1), "the run in cell 1")
    workers = [scenario.start_worker(8, invite) for invite in invites.values()]
    await scenario.wait_for_versions(10)
    with cluster.inject_verifier_fault("verifier-1-0", **FAULT):
        if is_control:
            await asyncio.sleep(1)
            cluster.signal_processes(signal.SIGSTOP, *scenario.list_trainers())
        for _ in range(FAULT_DURATION_S // 10):
            await asyncio.sleep(10)
            version, ban_count = (await scenario.read_status()).version, count_bans(workers)
            scenario.print_progress(f"version {version}; {ban_count} honest workers are banned")
    return {"honest_ban_count": 0}, {"honest_ban_count": count_bans(workers)}


def count_bans(workers):
    return sum(worker.is_banned for worker in workers)


run_reproduction(check_scenario, 2, SMALL_STEPS, NO_SCREEN)
