"""Two verifiers restart with the same faulty scorer, and confirm each other without controls.

With --control, the cell has one verifier, which exits on its controls. With --audits, the fault is
in the policy.
"""

import asyncio
import sys
from contextlib import ExitStack

from verifiers_harness import NO_SCREEN, SMALL_STEPS, run_reproduction, start_fleet

FAULT = "false_mismatch_rate" if "--audits" in sys.argv else "zero_score_rate"


async def check_scenario(scenario, is_control):
    cluster = scenario.cluster
    names = cluster.list_names("verifier")
    if is_control:
        await cluster.kill_processes(names.pop())
    await start_fleet(scenario)
    with ExitStack() as faults:
        await cluster.kill_processes(*names)
        for name in names:
            faults.enter_context(cluster.inject_verifier_fault(name, **{FAULT: 1}))
        cluster.start_roles(*names)
        await asyncio.sleep(45)
    return {"honest_ban_count": 0}, {"honest_ban_count": (await scenario.read_status()).ban_count}


run_reproduction(check_scenario, 1, SMALL_STEPS, NO_SCREEN)
