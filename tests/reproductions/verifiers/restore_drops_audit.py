"""A restore drops a forgery's audit that was pending at the backup, so the forger is not banned.

The verifiers are down until after the restore. With --control, the run goes on.
"""

import asyncio
import time

from verifiers_harness import NO_SCREEN, run_reproduction, start_fleet, wait_until


async def check_scenario(scenario, is_control):
    cluster = scenario.cluster
    names = cluster.list_names("verifier")
    _, forger = await start_fleet(scenario)
    await cluster.kill_processes(*names)
    forger.forgery_kind, count = "tokens", forger.acknowledged_count
    await wait_until(lambda: forger.acknowledged_count > count + 8, "forgeries")
    await scenario.stop_workers(forger)
    if not is_control:
        await scenario.create_backup()
        await scenario.restore_backup(scenario.backups[-1])
    cluster.start_roles(*names)
    deadline = time.monotonic() + 60
    while not await cluster.read_json("ban", "list") and time.monotonic() < deadline:
        await asyncio.sleep(2)
    await scenario.wait_for_versions(3)
    banned_ids = [ban["worker_id"] for ban in await cluster.read_json("ban", "list")]
    event = await scenario.run_operator_command("verify", "ban", "verify", forger.worker_id)
    got = {"banned_ids": banned_ids, "verify_exit_code": event["code"]}
    return {"banned_ids": [forger.worker_id], "verify_exit_code": 0}, got


settings = {
    "min_batch_samples": 256,
    "max_batch_samples": 1024,
    "verification.min_audit_rate": 0.8,
    "verification.max_audit_rate": 0.8,
}
run_reproduction(check_scenario, 1, settings, NO_SCREEN)
