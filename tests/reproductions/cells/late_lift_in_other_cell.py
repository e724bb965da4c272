"""A failed `ban remove` in cell 1 must not lift a ban that a later command in cell 0 confirms.

Each case uses its own moved machine. With --control, no `ban remove` is sent.
"""

import asyncio
import contextlib
import signal

from cells_harness import (
    NO_SCREEN,
    SMALL_STEPS,
    DelayRule,
    run_reproduction,
    start_fleet,
    wait_until,
)
from scenario import OPERATOR, WORKER_IDS_PER_CELL

CASES = [
    "ban_old_id",
    "invite",
    "invite_without_fence",
    "killed_without_fence",
    "killed_in_cut_off_cell",
    "paused_leader",
    "no_quorum",
]


@contextlib.asynccontextmanager
async def delay_lift(scenario, case):
    """While entered, cell 1 cannot apply a `RemoveBan`."""
    cluster, leader_index = scenario.cluster, await scenario.find_leader_index(1)
    replicas = cluster.list_names("replica", 1)
    rule = DelayRule(cluster.list_links([OPERATOR], replicas), "RemoveBan", count=1000)
    paused_names = {
        "paused_leader": [replicas[leader_index]],
        "no_quorum": replicas[:leader_index] + replicas[leader_index + 1 :],
    }.get(case, [])

    async def pause_replicas():
        await wait_until(lambda: rule.endpoints, "the delayed RemoveBan", interval_s=0.01)
        cluster.signal_processes(signal.SIGSTOP, *paused_names)
        for endpoint in rule.endpoints:
            endpoint.is_delayed = False
            endpoint.forward_chunks()

    task = asyncio.create_task(pause_replicas() if paused_names else asyncio.sleep(0))
    try:
        yield
    finally:
        task.cancel()
        rule.release_traffic()
        cluster.signal_processes(signal.SIGCONT, *paused_names)


async def check_case(scenario, case, worker, old_id, is_control):
    """Return whether the machine is still banned."""
    cluster, replicas = scenario.cluster, scenario.cluster.list_names("replica", 1)
    assert (await scenario.add_ban(worker))["code"] == 0
    links = cluster.list_links([OPERATOR], replicas) if "_" in case and "old" not in case else []
    if case == "killed_in_cut_off_cell":
        links += cluster.list_links(replicas, cluster.list_names("replica", 0))
    arguments = "ban", "add", old_id, "--reason", "again"
    async with delay_lift(scenario, case):
        if not is_control:
            event = await scenario.remove_ban(worker, timeout_s=3 if "killed" in case else 60)
            assert event["code"], f"`ban remove` succeeded in case {case}"
        with cluster.block_links(links):
            arguments = ("invite", "create") if "invite" in case else arguments
            assert (await scenario.run_operator_command("later", *arguments))["code"] == 0
    await asyncio.sleep(8)
    bans = await cluster.read_json("ban", "list")
    return any(ban["worker_id"] == worker.worker_id and not ban["is_lifted"] for ban in bans)


async def check_scenario(scenario, is_control):
    workers = await start_fleet(scenario, 2 * len(CASES) + 2)
    old_ids = {w: w.worker_id for w in workers if w.worker_id < WORKER_IDS_PER_CELL}
    moved = list(old_ids)[: len(CASES)]
    await scenario.cluster.run_command("account", "move", "--to", 1, *(w.account for w in moved))
    await wait_until(lambda: all(w.worker_id != old_ids[w] for w in moved), "the new worker IDs")
    got = {
        case: await check_case(scenario, case, worker, old_ids[worker], is_control)
        for case, worker in zip(CASES, moved, strict=True)
    }
    return dict.fromkeys(CASES, True), got


run_reproduction(check_scenario, 2, SMALL_STEPS, NO_SCREEN)
