"""Short partitions of both verifiers must not raise the retention of audits above one hour.

`DrainChecks(0)` returns that duration.
"""

import asyncio

from verifiers_harness import run_reproduction

from rollex.protocol.commands import DrainChecks

RUN_SETTINGS = {"verification.min_audit_rate": 0.5, "verification.max_audit_rate": 0.5}


async def check_scenario(scenario, is_control):
    cluster, timeouts_ms = scenario.cluster, []
    links = cluster.list_links(cluster.list_names("verifier"), cluster.list_names("replica"))
    scenario.start_trainer()
    await asyncio.sleep(4)
    for _ in range(60):
        scenario.start_worker(8, None, generation_s=0.4)
    await scenario.wait_for_versions(2)
    for duration_s in [3, 3, 3, 4, 4, 4, 4.5, 4.5]:
        with cluster.block_links([] if is_control else links):
            await asyncio.sleep(duration_s)
        for _ in range(10):
            await asyncio.sleep(0.03)
            checks = await scenario.cells[0].ledger.submit(DrainChecks(0), timeout_s=20)
            timeouts_ms.append(checks.timeout_ms)
        print(f"retention: {max(timeouts_ms[-10:]) / 1000:.3g} s", flush=True)
    return True, max(timeouts_ms) < 3_600_000


run_reproduction(check_scenario, run_settings=RUN_SETTINGS, timeout_s=90)
