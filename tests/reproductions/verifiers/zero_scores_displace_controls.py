"""A sole verifier's scorer begins to return 0 for every sample, and bans once workers have joined.

The newcomers' samples of reward 0 pass, and become the nearest controls, which pass too.
With --control, no worker joins during the fault.
"""

import asyncio

from verifiers_harness import NO_SCREEN, SMALL_STEPS, run_reproduction

FAULT_DURATION_S = 70


async def check_scenario(scenario, is_control):
    await scenario.cluster.kill_processes("verifier-0-1")
    invites = await scenario.import_accounts({"lab": 1000} | {f"new{i}": 1000 for i in range(70)})
    scenario.start_trainer()
    invite = invites.pop("lab")
    workers = [scenario.start_worker(8, invite, generation_s=0.3) for _ in range(6)]
    await scenario.wait_for_versions(8)
    with scenario.cluster.inject_verifier_fault("verifier-0-0", zero_score_rate=1):
        for second in range(FAULT_DURATION_S):
            if not is_control:
                workers.append(scenario.start_worker(8, invites.popitem()[1], generation_s=0.3))
            await asyncio.sleep(1)
            if second % 10 == 9:
                status = await scenario.read_status()
                scenario.print_progress(f"version {status.version}; {status.ban_count} bans")
    return {"honest_ban_count": 0}, {"honest_ban_count": status.ban_count}


run_reproduction(check_scenario, 1, SMALL_STEPS, NO_SCREEN)
