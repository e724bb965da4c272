"""`ban remove --account` readmits a machine that got a ban of its own during the account's ban.

Default: the machine's own ban is `ban add WORKER`. With --verdict it is a failed audit, whose
report a proxy delays until the account is banned. With --control, the own ban comes first.
"""

import asyncio
import sys

from history_harness import DelayRule, load_history, run_reproduction, wait_until


async def check_scenario(scenario, is_control):
    cluster = scenario.cluster
    invite = (await scenario.import_accounts({"lab": 0}))["lab"]
    scenario.start_trainer()
    machine, other_machine = (scenario.start_worker(4, invite) for _ in range(2))
    await wait_until(
        lambda: machine.acknowledged_count and other_machine.acknowledged_count, "acknowledgements"
    )

    def has_report_returned():
        scenario.event_file.flush()
        return any(e["kind"] == "failure_returned" for e in load_history(scenario.directory))

    async def ban_account():
        assert (await scenario.add_account_ban("lab"))["code"] == 0

    async def ban_machine():
        if "--verdict" in sys.argv:
            rule.release_traffic()
            await wait_until(has_report_returned, "the reply to the failed verdict's report")
        else:
            assert (await scenario.add_ban(machine))["code"] == 0

    if "--verdict" in sys.argv:
        links = cluster.list_links(cluster.list_names("verifier"), cluster.list_names("replica"))
        rule = DelayRule(links, "fail", count=1000)
        machine.forgery_kind, machine.forgery_rate = "tokens", 1.0
        await wait_until(lambda: rule.endpoints, "a report with a failed verdict")
        machine.forgery_kind = None
    for add_ban in (ban_machine, ban_account) if is_control else (ban_account, ban_machine):
        await add_ban()
    assert (await scenario.remove_account_ban("lab"))["code"] == 0
    bans = await cluster.read_json("ban", "list")
    print((await cluster.run_command("ban", "list"))[1])
    await wait_until(lambda: not other_machine.is_banned, "the other machine's return")
    await asyncio.sleep(5)
    own_bans = [ban for ban in bans if ban["worker_id"] == machine.worker_id]
    scenario.event_file.flush()
    events = load_history(scenario.directory)
    lifted_at = next(e["invoked_at"] for e in events if e.get("action") == "lift")
    welcomes = [e for e in events if e["kind"] == "welcome" and e["name"] == machine.name]
    got = {
        "has_active_ban": any(not ban["is_lifted"] for ban in own_bans),
        "is_welcomed_after_lift": welcomes[-1]["time"] > lifted_at,
    }
    return {"has_active_ban": True, "is_welcomed_after_lift": False}, got


run_reproduction(check_scenario, run_settings={"min_batch_samples": 16, "max_batch_samples": 32})
