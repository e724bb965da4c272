"""After `run new`, honest workers lose their trust if their cell's verifiers start late.

Cell 1's verifiers are down for 14 versions of the new run. With --control, there is no `run new`,
and they are down for as long.
"""

import asyncio
import os
import time
from collections import Counter

from verifiers_harness import NO_SCREEN, list_events, run_reproduction, wait_until


async def check_scenario(scenario, is_control):
    cluster = scenario.cluster
    invites = await scenario.import_accounts({f"lab{index}": 1000 for index in range(16)})
    scenario.start_trainer()
    await wait_until(lambda: scenario.read_run_id(1), "the run in cell 1")
    workers = [scenario.start_worker(8, invite) for invite in invites.values()]
    await scenario.wait_for_versions(5)
    names = cluster.list_names("verifier", 1)
    # Without a pending audit, `run new` itself takes no credit.
    for worker in workers:
        worker.slot_count = 0
    await asyncio.sleep(5)
    print("pending audits:", [(await scenario.read_status(i)).audit_backlog for i in (0, 1)])
    await cluster.kill_processes(*names)
    if not is_control:
        await scenario.start_new_run()
    for worker in workers:
        worker.slot_count = 8
    await scenario.wait_for_versions(int(os.environ.get("OUTAGE_VERSIONS", 14)))
    cluster.start_roles(*names)
    restarted_at = time.monotonic()
    await asyncio.sleep(30)
    reports = [e for e in list_events(scenario, "report_invoked") if e["time"] > restarted_at]
    audited_ids = {verdict[0] for e in reports for verdict in e["verdicts"] if verdict[1]}
    sample_counts, audit_counts = Counter(), Counter()
    for event in list_events(scenario, "reveal"):
        if event["time"] > restarted_at and sample_counts[event["name"]] < 50:
            sample_counts[event["name"]] += 1
            audit_counts[event["name"]] += event["sample_id"] in audited_ids
    print({w.worker_id: f"{audit_counts[w.name]}/{sample_counts[w.name]}" for w in workers})
    got = sum(count >= 11 for count in audit_counts.values())
    return {"untrusted_worker_count": 0}, {"untrusted_worker_count": got}


settings = {"min_batch_samples": 64, "verification.max_audit_rate": 0.05}
run_reproduction(check_scenario, 2, settings, NO_SCREEN)
