"""One slow honest machine of a second account stalls a fleet whose problem set has faulty problems.

Every worker fails one problem in eight. The fleet is one account with 48 slots at 0.3 s a sample,
and the slow machine has 2 slots at 4 s. With --control, it belongs to the fleet's account.
"""

import asyncio

from leases_harness import run_reproduction, wait_until, worker_module

worker_module.FAULTY_PROBLEM_FAILURE_RATE = 1.0
DURATION_S = 120


async def check_scenario(scenario, is_control):
    invites = await scenario.import_accounts({"lab": 1000, "home": 1000})
    scenario.start_trainer()
    workers = [scenario.start_worker(8, invites["lab"], generation_s=0.3) for _ in range(6)]
    slow = scenario.start_worker(2, invites["lab" if is_control else "home"], generation_s=4)
    await wait_until(lambda: slow.acknowledged_count >= 2, "samples of the slow machine", 120)
    for worker in [*workers, slow]:
        worker.faulty_problem_interval = 8
    versions = []
    for index in range(DURATION_S):
        versions.append((await scenario.read_status()).version)
        if index % 10 == 0:
            counts = sum(worker.acknowledged_count for worker in workers), slow.acknowledged_count
            print(
                f"{index} s: version {versions[-1]}, acknowledged {counts}, "
                f"waits {workers[0].wait_reason} and {slow.wait_reason}",
                flush=True,
            )
        await asyncio.sleep(1)
    longest_step_s = max(map(versions.count, versions))
    print(f"{versions[-1] - versions[0]} steps in {DURATION_S} s; longest {longest_step_s} s")
    return {"has_step_over_10_s": False}, {"has_step_over_10_s": longest_step_s > 10}


settings = {"environment": {"name": "synthetic", "options": {"problem_count": 20000}}}
settings |= {"min_batch_samples": 64, "max_batch_samples": 64}
run_reproduction(check_scenario, 1, settings, {"withhold_rate": 0})
