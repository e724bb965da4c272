"""One of two one-slot verifiers hangs in an audit of the only worker, and training stops.

With --control, no audit hangs.
"""

import asyncio

from verifiers_harness import NO_SCREEN, SMALL_STEPS, run_reproduction


async def check_scenario(scenario, is_control):
    invites = await scenario.import_accounts({"lab": 1000})
    scenario.start_trainer()
    scenario.start_worker(48, invites["lab"], generation_s=0.3)
    await scenario.wait_for_versions(5)
    delay_s, versions = 0 if is_control else 1000, []
    with scenario.cluster.inject_verifier_fault("verifier-0-1", audit_delay_s=delay_s):
        for _ in range(40):
            versions.append((await scenario.read_status()).version)
            await asyncio.sleep(1)
    longest_step_s = max(map(versions.count, versions))
    print(f"{versions[-1] - versions[0]} steps; longest {longest_step_s} s")
    return {"has_step_over_15_s": False}, {"has_step_over_15_s": longest_step_s > 15}


run_reproduction(check_scenario, 1, SMALL_STEPS, NO_SCREEN | {"min_step_s": 2})
