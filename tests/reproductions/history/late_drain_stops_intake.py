"""The `DrainChecks` of a failed `run new` stops intake after a later admin command has finished.

A proxy delays the request beyond its timeout. With --control, the proxy never delivers it.
"""

import asyncio

from history_harness import OPERATOR, DelayRule, load_history, run_reproduction

OBSERVATION_S = 15


async def check_scenario(scenario, is_control):
    cluster = scenario.cluster
    scenario.start_trainer()
    scenario.start_worker(4)
    await scenario.wait_for_versions(2)
    rule = DelayRule(cluster.list_links([OPERATOR], cluster.servers), "DrainChecks", count=1000)
    assert (await scenario.run_operator_command("new_run", "run", "new", "--yes"))["code"] == 1
    assert (await scenario.run_operator_command("later", "invite", "create"))["code"] == 0
    if not is_control:
        rule.release_traffic()
    await asyncio.sleep(3)
    version = (await scenario.read_status()).version
    await asyncio.sleep(OBSERVATION_S)
    scenario.event_file.flush()
    details = [e["detail"] for e in load_history(scenario.directory) if e["kind"] == "refusal"]
    got = {
        "is_training": (await scenario.read_status()).version > version + 1,
        "has_drain_refusals": any("ending the run" in detail for detail in details),
    }
    return {"is_training": True, "has_drain_refusals": False}, got


run_reproduction(check_scenario, run_settings={"min_batch_samples": 16, "max_batch_samples": 32})
