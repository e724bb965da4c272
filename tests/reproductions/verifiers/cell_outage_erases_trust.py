"""An outage of cell 1 erases the trust of honest workers, unless it makes the cell skip versions.

TRIGGER names what is killed: "verifiers" (default), "stores" or the whole "cell". With "weights",
its verifiers cannot reach cell 0's stores. With --control, there is no outage.
"""

import asyncio
import os
import time
from collections import Counter

from verifiers_harness import NO_SCREEN, list_events, list_verdicts, run_reproduction, wait_until


async def check_scenario(scenario, is_control):
    cluster = scenario.cluster
    invites = await scenario.import_accounts({f"lab{index}": 1000 for index in range(16)})
    scenario.start_trainer()
    await wait_until(lambda: scenario.read_run_id(1), "the run in cell 1")
    workers = [scenario.start_worker(8, invite) for invite in invites.values()]
    await scenario.wait_for_versions(10)
    names = {
        "stores": cluster.list_names("store", 1),
        "weights": [],
        "verifiers": cluster.list_names("verifier", 1),
        "cell": [name for name in cluster.roles if name.split("-")[1] == "1"],
    }[os.environ.get("TRIGGER", "verifiers")]

    async def has_pending_audits():
        return (await scenario.read_status(1)).audit_backlog >= 3

    await wait_until(has_pending_audits, "pending audits in cell 1", interval_s=0.02)
    await cluster.kill_processes(*([] if is_control else names))
    links = cluster.list_links(cluster.list_names("verifier", 1), cluster.list_names("store", 0))
    with cluster.block_links([] if is_control or names else links):
        await scenario.wait_for_versions(int(os.environ.get("OUTAGE_VERSIONS", 14)))
    cluster.start_roles(*names)
    restarted_at = time.monotonic()
    await asyncio.sleep(30)
    audited_ids = {verdict[0] for verdict in list_verdicts(scenario) if verdict[1]}
    sample_counts, audit_counts = Counter(), Counter()
    for event in list_events(scenario, "reveal"):
        if event["time"] > restarted_at and sample_counts[event["name"]] < 50:
            sample_counts[event["name"]] += 1
            audit_counts[event["name"]] += event["sample_id"] in audited_ids
    print({w.worker_id: f"{audit_counts[w.name]}/{sample_counts[w.name]}" for w in workers})
    got = sum(count >= 11 for count in audit_counts.values())
    return {"untrusted_worker_count": 0}, {"untrusted_worker_count": got}


settings = {
    "min_batch_samples": 64,
    "verification.max_audit_rate": 0.05,
    "policy": {"name": "recording", "options": {"audit_duration_s": 0.2}},
}
run_reproduction(check_scenario, 2, settings, NO_SCREEN)
