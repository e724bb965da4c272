"""`rollex run new` exits with 1 although it ended the run, if the ledger's reply is lost.

A proxy delays the replies on the one connection that carries `EndRun`, so the command reconnects
and sends it again. With --control, nothing is delayed.
"""

from history_harness import OPERATOR, DelayRule, run_reproduction


async def check_scenario(scenario, is_control):
    cluster = scenario.cluster
    scenario.start_trainer()
    worker = scenario.start_worker(16)
    await scenario.wait_for_versions(2)
    scenario.restarts_trainer = False
    links, delay_count = cluster.list_links([OPERATOR], cluster.servers), int(not is_control)
    rules = [DelayRule(links, name, True, delay_count) for name in ("AddBan", "EndRun")]
    ban_event = await scenario.add_ban(worker)
    run_event = await scenario.run_operator_command("new_run", "run", "new", "--yes")
    assert [len(rule.endpoints) for rule in rules] == [delay_count] * 2
    got = {
        "ban_add_exit_code": ban_event["code"],
        "run_new_exit_code": run_event["code"],
        "has_run_ended": await scenario.read_run_id() == "",
    }
    return {"ban_add_exit_code": 0, "run_new_exit_code": 0, "has_run_ended": True}, got


run_reproduction(check_scenario, run_settings={"min_batch_samples": 16, "max_batch_samples": 32})
