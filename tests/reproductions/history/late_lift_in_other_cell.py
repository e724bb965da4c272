"""A timed-out `ban remove` in cell 1 takes effect after a later admin command in cell 0.

The later command is `ban add` of the moved machine's old ID, or `invite create` with --invite. With
--control it is `ban add` of the new ID, which goes to cell 1.
"""

import asyncio
import sys

from history_harness import OPERATOR, DelayRule, run_reproduction, wait_until


async def check_scenario(scenario, is_control):
    cluster = scenario.cluster
    invites = await scenario.import_accounts({"moved": 1000, "other": 1000})
    scenario.start_trainer()
    machine = scenario.start_worker(8, invites["moved"])
    await wait_until(lambda: machine.acknowledged_count, "an acknowledgement")
    old_id = machine.worker_id
    scenario.start_worker(16, invites["other"])
    await scenario.wait_for_versions(2)
    await cluster.run_command("account", "move", "--to", 1, "moved")
    await wait_until(lambda: machine.worker_id != old_id, "the new worker ID")
    assert (await scenario.add_ban(machine))["code"] == 0
    await wait_until(lambda: machine.is_banned, "a refusal with the reason `banned`")

    rule = DelayRule(cluster.list_links([OPERATOR], cluster.servers), "RemoveBan", count=1000)
    assert (await scenario.remove_ban(machine))["code"] == 1, "`ban remove` did not time out"
    arguments = "ban", "add", machine.worker_id if is_control else old_id, "--reason", "again"
    if "--invite" in sys.argv and not is_control:
        arguments = "invite", "create"
    assert (await scenario.run_operator_command("later", *arguments))["code"] == 0
    await asyncio.sleep(2)
    acknowledged_count = machine.acknowledged_count
    rule.release_traffic()
    await asyncio.sleep(10)
    bans = await cluster.read_json("ban", "list")
    got = {
        "has_active_ban": any(not ban["is_lifted"] for ban in bans),
        "has_new_acknowledgements": machine.acknowledged_count > acknowledged_count,
    }
    return {"has_active_ban": True, "has_new_acknowledgements": False}, got


run_reproduction(check_scenario, 2, {"min_batch_samples": 16, "max_batch_samples": 200})
