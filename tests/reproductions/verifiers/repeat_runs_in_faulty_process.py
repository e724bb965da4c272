"""One of each verifier's two processes begins to score 0, while rescores are queued.

A control passes in the healthy process, and the repeat of the failed check runs in the faulty one.
With --control, both processes are faulty. With --sole, there is one verifier, which keeps its slot.
"""

import asyncio
import os
import sys
from contextlib import ExitStack

import psutil
from verifiers_harness import NO_SCREEN, SMALL_STEPS, list_events, run_reproduction, start_fleet

os.environ.setdefault("VERIFIER_PROCESS_COUNT", "2")
SCORE_DELAY_S = float(os.environ.get("SCORE_DELAY_S", 0.1))
# About one trial in four bans a worker.
TRIAL_COUNT = 12


async def check_scenario(scenario, is_control):
    cluster = scenario.cluster
    names = cluster.list_names("verifier")
    if "--sole" in sys.argv:
        await cluster.kill_processes(names.pop())
    await start_fleet(scenario)
    for trial_index in range(4 if is_control else TRIAL_COUNT):
        with ExitStack() as faults:
            for name in names:
                pids = [each.pid for each in psutil.Process(cluster.processes[name].pid).children()]
                values = {"zero_score_pids": pids if is_control else pids[:1]}
                faults.enter_context(
                    cluster.inject_verifier_fault(name, score_delay_s=SCORE_DELAY_S, **values)
                )
            await asyncio.sleep(10)
        await scenario.wait_for_versions(3)
        ban_count = (await scenario.read_status()).ban_count
        print(f"trial {trial_index}: {ban_count} bans, {len(list_events(scenario, 'exit'))} exits")
        if ban_count:
            break
    return {"honest_ban_count": 0}, {"honest_ban_count": ban_count}


run_reproduction(check_scenario, 1, SMALL_STEPS, NO_SCREEN)
