"""The verifiers of cell 1 cannot reach cell 0. The cell supplies nothing, and is shown as healthy.

With --control, they are killed instead.
"""

import asyncio

from cells_harness import NO_SCREEN, SMALL_STEPS, run_reproduction, start_fleet


async def count_acknowledgements(scenario, duration_s):
    first_count = (await scenario.read_status(1)).totals.acknowledged_count
    await asyncio.sleep(duration_s)
    return (await scenario.read_status(1)).totals.acknowledged_count - first_count


async def check_scenario(scenario, is_control):
    cluster = scenario.cluster
    workers, verifiers = await start_fleet(scenario), cluster.list_names("verifier", 1)
    if is_control:
        await cluster.kill_processes(*verifiers)
    with cluster.block_links(cluster.list_links(verifiers, cluster.list_cell_roles(0))):
        await asyncio.sleep(60)
        acknowledged_count = await count_acknowledgements(scenario, 30)
        problem = (await cluster.read_json("status"))["cells"][1]["problem"]
        health_code = (await cluster.run_command("health", is_checked=False))[0]
        print(f"{acknowledged_count=} {problem=} {health_code=}")
        print("wait reasons:", [w.wait_reason for w in workers if w.worker_id >= 10**8])
    cluster.start_roles(*verifiers)
    print(f"{await count_acknowledgements(scenario, 20)} acknowledgements after the fault")
    return {"is_reported": True}, {"is_reported": bool(acknowledged_count or problem)}


run_reproduction(check_scenario, 2, SMALL_STEPS, NO_SCREEN)
