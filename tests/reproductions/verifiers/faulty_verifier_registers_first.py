"""A faulty verifier bans honest workers when it registers a moment before its healthy peer.

TRIGGER is "partition" (default: both verifiers lose the replicas for 7 s), "new_run", or
"ledger_restart". With --control, there is no trigger.
"""

import asyncio
import os

from verifiers_harness import NO_SCREEN, SMALL_STEPS, run_reproduction, start_fleet

ATTEMPT_COUNT = 5


async def check_scenario(scenario, is_control):
    cluster, trigger = scenario.cluster, os.environ.get("TRIGGER", "partition")
    replicas = cluster.list_names("replica")
    await start_fleet(scenario)
    with cluster.inject_verifier_fault("verifier-0-0", zero_score_rate=1):
        for index in range(ATTEMPT_COUNT):
            await asyncio.sleep(2)
            if is_control:
                await asyncio.sleep(7)
            elif trigger == "new_run":
                await scenario.start_new_run()
            elif trigger == "ledger_restart":
                await cluster.kill_processes(*replicas)
                await asyncio.sleep(6)
                cluster.start_roles(*replicas)
            else:
                with cluster.block_links(
                    cluster.list_links(cluster.list_names("verifier"), replicas)
                ):
                    await asyncio.sleep(7)
            await asyncio.sleep(4)
            bans = await cluster.read_json("ban", "list")
            print(f"attempt {index + 1}: {len(bans)} of 7 honest workers are banned", flush=True)
            if bans:
                break
    return {"honest_ban_count": 0}, {"honest_ban_count": len(bans)}


run_reproduction(check_scenario, 1, SMALL_STEPS, NO_SCREEN)
