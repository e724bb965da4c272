"""With one ledger node unreachable, each forged sample blocks a sole verifier's slot for 1 s.

That goes on after the ban. A new key forges every FORGER_INTERVAL_S. With --control, all nodes are
reachable. With --two-verifiers, no verifier runs controls.
"""

import asyncio
import os
import signal
import sys

from verifiers_harness import NO_SCREEN, SMALL_STEPS, list_verdicts, run_reproduction, start_fleet

DURATION_S = 60
FORGER_INTERVAL_S = int(os.environ.get("FORGER_INTERVAL_S", 3))


async def check_scenario(scenario, is_control):
    cluster = scenario.cluster
    if "--two-verifiers" not in sys.argv:
        await cluster.kill_processes("verifier-0-1")
    await start_fleet(scenario)
    index = (await scenario.find_leader_index(0) + 1) % 3
    if not is_control:
        cluster.signal_processes(signal.SIGSTOP, f"replica-0-{index}", f"store-0-{index}")
    await scenario.wait_for_versions(5)
    versions, forgers = [], []
    for second in range(DURATION_S):
        if second % FORGER_INTERVAL_S == 0:
            await scenario.stop_workers(
                *(w for w in forgers if w.is_banned and w in scenario.workers)
            )
            options = {"forgery_kind": "tokens", "forgery_rate": 1.0, "generation_s": 0.8}
            forgers.append(scenario.start_worker(64, **options))
        versions.append((await scenario.read_status()).version)
        await asyncio.sleep(1)
    longest_step_s = max(map(versions.count, versions))
    failure_count = sum(verdict[2] == "fail" for verdict in list_verdicts(scenario))
    print(
        f"{versions[-1] - versions[0]} steps in {DURATION_S} s; longest {longest_step_s} s; "
        f"{failure_count} failed verdicts for {sum(w.is_banned for w in forgers)} bans"
    )
    return {"is_slowed": False}, {"is_slowed": versions[-1] - versions[0] < DURATION_S / 2}


run_reproduction(check_scenario, 1, SMALL_STEPS, NO_SCREEN)
