"""After one stall of its audits, status names a mostly idle verifier's next stall late.

The allowance for the first stall decreases only while the verifier holds audits.
With --control, there is no first stall.
"""

import asyncio
import time

from verifiers_harness import NO_SCREEN, run_reproduction, wait_until

FIRST_STALL_S = 75
# Status allows 60 s.
MAX_DETECTION_S = 80


async def check_scenario(scenario, is_control):
    cluster = scenario.cluster
    await cluster.kill_processes("verifier-0-1")
    invites = await scenario.import_accounts({"lab": 1000})
    scenario.start_trainer()
    for _ in range(4):
        scenario.start_worker(2, invites["lab"])
    await scenario.wait_for_versions(5)

    async def are_audits_stalled():
        return (await scenario.read_status()).are_audits_stalled

    if not is_control:
        with cluster.inject_verifier_fault("verifier-0-0", audit_delay_s=FIRST_STALL_S):
            await wait_until(are_audits_stalled, "the first stall", 120, 1)
        await scenario.wait_for_versions(3)
        await asyncio.sleep(FIRST_STALL_S + 15)
    with cluster.inject_verifier_fault("verifier-0-0", audit_delay_s=600):
        started_at = time.monotonic()
        await wait_until(are_audits_stalled, "the last stall", 200, 1)
    detection_s = time.monotonic() - started_at
    print(f"status named the stall after {detection_s:.0f} s")
    return {"is_late": False}, {"is_late": detection_s > MAX_DETECTION_S}


settings = {"min_batch_samples": 16, "verification.max_audit_rate": 0.05}
run_reproduction(check_scenario, 1, settings, NO_SCREEN)
