"""One doubtful floor audit stops admission for two minutes if the other verifier's audits hang.

The retry waits in the queue for that verifier, which polls but reports no audit.
With --control, no sample is doubtful.
"""

import asyncio

from verifiers_harness import NO_SCREEN, SMALL_STEPS, run_reproduction, start_fleet

DURATION_S = 60


async def check_scenario(scenario, is_control):
    _, worker = await start_fleet(scenario)
    versions, blocked_s = [], 0
    with scenario.cluster.inject_verifier_fault("verifier-0-1", audit_delay_s=1000):
        await scenario.wait_for_versions(5)
        worker.forgery_kind = None if is_control else "doubtful"
        for _ in range(DURATION_S):
            status = await scenario.read_status()
            versions.append(status.version)
            blocked_s += status.step.admission_block == "verifiers_busy"
            await asyncio.sleep(1)
    longest_step_s = max(map(versions.count, versions))
    print(f"longest step {longest_step_s} s; admission_block was verifiers_busy for {blocked_s} s")
    return {"has_step_over_20_s": False}, {"has_step_over_20_s": longest_step_s > 20}


# Without spare audits, the first doubt is that of a floor audit.
settings = SMALL_STEPS | {"verification.max_audit_rate": 0.05}
run_reproduction(check_scenario, 1, settings, NO_SCREEN)
