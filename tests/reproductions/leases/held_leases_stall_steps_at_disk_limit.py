"""One slow account takes the leases that `disk_limit_mb` admits, and none of them is reclaimed.

Six fast accounts fill a step each second. The slow one has 1,024 slots and delivers nothing within
the scenario. With --control, the disk limit is 500 MB instead of 0.2 MB.
"""

import asyncio
import sys

from leases_harness import run_reproduction

DURATION_S, MAX_STEP_S = 100, 20
# The sample records of about 50 steps exceed the limit, and the ledger then refuses to publish.
STEP_COUNT = 25


async def check_scenario(scenario, is_control):
    invites = await scenario.import_accounts({f"lab{index}": 1000 for index in range(7)})
    slow_invite, *fast_invites = invites.values()
    scenario.start_trainer()
    workers = [scenario.start_worker(16, invite, generation_s=0.3) for invite in fast_invites]
    await scenario.wait_for_versions(10)
    slow_workers = [scenario.start_worker(256, slow_invite, generation_s=10**4) for _ in range(4)]
    versions = []
    for index in range(DURATION_S):
        status = await scenario.read_status()
        versions.append(status.version)
        if index % 10 == 0:
            held_count = sum(len(worker.submissions) for worker in slow_workers)
            print(
                f"{index} s: version {status.version}, {status.sample_counts['leased']} leased, "
                f"{held_count} given to the slow account, others wait for {workers[0].wait_reason}",
                flush=True,
            )
        if versions[-1] - versions[0] >= STEP_COUNT:
            break
        await asyncio.sleep(1)
    longest_step_s = max(map(versions.count, versions))
    print(f"{versions[-1] - versions[0]} steps in {len(versions)} s; longest {longest_step_s} s")
    return {"has_stalled_step": False}, {"has_stalled_step": longest_step_s > MAX_STEP_S}


settings = {"retention.disk_limit_mb": 500 if "--control" in sys.argv else 0.2}
settings |= {"min_batch_samples": 200, "max_batch_samples": 400}
run_reproduction(check_scenario, 1, settings, {"withhold_rate": 0})
