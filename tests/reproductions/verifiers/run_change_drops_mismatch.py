"""A new run or a restore drops a mismatch that awaits confirmation, so the forger is not banned.

Both verifiers stop, and one returns. It waits 30 s for the other before it confirms its own
mismatch. TRIGGER is "new_run" (default) or "restore", and FORGERY_KIND is "score" (default) or
"tokens". With --control, the run goes on.
"""

import asyncio
import os
import time

from verifiers_harness import (
    NO_SCREEN,
    SMALL_STEPS,
    list_verdicts,
    run_reproduction,
    start_fleet,
    wait_until,
)


async def check_scenario(scenario, is_control):
    cluster, is_restore = scenario.cluster, os.environ.get("TRIGGER") == "restore"
    names = cluster.list_names("verifier")
    _, forger = await start_fleet(scenario)
    await cluster.kill_processes(*names)
    cluster.start_roles(names[0])
    await scenario.wait_for_versions(3)
    forger.forgery_kind = os.environ.get("FORGERY_KIND", "score")
    await wait_until(lambda: any(v[2] == "suspected" for v in list_verdicts(scenario)), "mismatch")
    await asyncio.sleep(1)
    await scenario.stop_workers(forger)
    if is_restore and not is_control:
        await scenario.create_backup()
        assert not await cluster.read_json("ban", "list")
        await scenario.restore_backup(scenario.backups[-1])
    elif not is_control:
        await scenario.start_new_run()
    deadline = time.monotonic() + 60
    while not (bans := await cluster.read_json("ban", "list")) and time.monotonic() < deadline:
        await asyncio.sleep(2)
    got = {"banned_ids": [ban["worker_id"] for ban in bans]}
    expected = {"banned_ids": [forger.worker_id]}
    if is_restore:
        event = await scenario.run_operator_command("verify", "ban", "verify", forger.worker_id)
        got["verify_exit_code"], expected["verify_exit_code"] = event["code"], 0
    return expected, got


run_reproduction(check_scenario, 1, SMALL_STEPS, NO_SCREEN)
