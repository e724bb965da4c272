"""`ban verify` fails on an overclaim that was confirmed after its version had left the window.

Both verifiers stop, and one returns. It waits 30 s for the other before it confirms its own
mismatch. With --control, both return. FORGERY_KIND is "score" (default) or "tokens".
"""

import os

from verifiers_harness import NO_SCREEN, SMALL_STEPS, run_reproduction, start_fleet, wait_until


async def check_scenario(scenario, is_control):
    cluster = scenario.cluster
    names = cluster.list_names("verifier")
    _, forger = await start_fleet(scenario)
    await cluster.kill_processes(*names)
    cluster.start_roles(*(names if is_control else names[:1]))
    await scenario.wait_for_versions(5)
    forger.forgery_kind = os.environ.get("FORGERY_KIND", "score")
    await wait_until(lambda: forger.is_banned, "the ban", 90)
    event = await scenario.run_operator_command("verify", "ban", "verify", forger.worker_id)
    return {"verify_exit_code": 0}, {"verify_exit_code": event["code"]}


run_reproduction(check_scenario, 1, SMALL_STEPS, NO_SCREEN)
