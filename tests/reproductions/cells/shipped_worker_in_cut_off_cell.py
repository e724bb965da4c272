"""The shipped worker in cell 1 must resume after each fault, without a ban or an exit.

With --control, no link is blocked and no backup is restored.
"""

import asyncio
import json

from cells_harness import NO_SCREEN, SMALL_STEPS, run_reproduction, start_fleet, wait_until
from cluster import ScenarioTimeoutError, parse_name
from scenario import WORKER_IDS_PER_CELL

NAMES = ["worker-0-0", "worker-0-1"]
OUTAGE_S, RESUMPTION_TIMEOUT_S, MIN_ACCEPTED_COUNT = 40, 45, 20


def start_shipped_worker(scenario, name):
    cluster = scenario.cluster
    flags = ["--invite", scenario.invite, "--data-dir", name, "--cores", 1, "--dedicated"]
    cluster.spawn_process(name, [cluster.rollex_path, "worker", *flags, "--no-serve-weights"])


async def read_worker_status(scenario, name):
    arguments = "worker", "status", "--data-dir", name, "--json"
    code, output, _ = await scenario.cluster.run_command(*arguments, source=None, is_checked=False)
    return {} if code else json.loads(output)


async def has_resumed(scenario, name, description):
    first_count = None

    async def has_accepted_samples():
        nonlocal first_count
        count = (await read_worker_status(scenario, name)).get("accepted_count", 0)
        first_count = count if first_count is None else min(first_count, count)
        return count >= first_count + MIN_ACCEPTED_COUNT

    try:
        await wait_until(has_accepted_samples, "accepted samples", RESUMPTION_TIMEOUT_S, 1)
    except ScenarioTimeoutError:
        print((scenario.directory / f"{name}.log").read_text()[-3000:])
        return False
    finally:
        scenario.print_progress(f"{description}: {await read_worker_status(scenario, name)}")
    return True


async def check_scenario(scenario, is_control):
    cluster, got = scenario.cluster, {}
    await start_fleet(scenario, 6)
    await scenario.create_backup()
    for name in NAMES:
        start_shipped_worker(scenario, name)
        assert await has_resumed(scenario, name, "start")
        if (await read_worker_status(scenario, name))["worker_id"] >= WORKER_IDS_PER_CELL:
            break
        await cluster.kill_processes(name)
    cell_names = [each for each in cluster.roles if parse_name(each)[1] == 1]
    links = [] if is_control else cluster.list_boundary_links(cell_names)

    with cluster.block_links(links):
        await asyncio.sleep(OUTAGE_S)
        scenario.print_progress(f"cut off: {await read_worker_status(scenario, name)}")
    got["partition"] = await has_resumed(scenario, name, "partition")

    with cluster.block_links(links):
        await asyncio.sleep(5)
        await cluster.kill_processes(name)
        start_shipped_worker(scenario, name)
        await asyncio.sleep(15)
    got["restart"] = await has_resumed(scenario, name, "restart")

    with cluster.block_links(links):
        await scenario.start_new_run()
        await asyncio.sleep(15)
    got["new_run"] = await has_resumed(scenario, name, "new run")

    if not is_control:
        # The machine enrolled after the backup.
        await scenario.restore_backup(scenario.backups[0])
    got["restore"] = await has_resumed(scenario, name, "restore")
    got["has_no_ban"] = not await cluster.read_json("ban", "list")
    return dict.fromkeys(got, True), got


run_reproduction(check_scenario, 2, SMALL_STEPS, NO_SCREEN)
