"""With `disk_limit_mb`, an outage in cell 1 erases the trust of its honest workers.

The cell retains their audits, and the root deletes the weights that those need. TRIGGER names what
is killed: "verifiers" (default) or the whole "cell". With --control, there is no disk limit.
"""

import asyncio
import os
import sys
import time
from collections import Counter

from blake3 import blake3
from verifiers_harness import NO_SCREEN, list_events, list_verdicts, run_reproduction, wait_until

from rollex.protocol.queries import GetCellUpdate

RAISED_AUDIT_RATE = 0.25


def draw_uniform(secret, sample_id):
    digest = blake3(b"audit/%d/0" % sample_id, key=secret).digest(8)
    return (int.from_bytes(digest, "little") >> 11) * 2.0**-53


async def check_scenario(scenario, _is_control):
    cluster = scenario.cluster
    # No deduction of the credit at stake exhausts this reputation.
    invites = await scenario.import_accounts({f"lab{index}": 100_000 for index in range(16)})
    scenario.start_trainer()
    await wait_until(lambda: scenario.read_run_id(1), "the run in cell 1")
    for invite in invites.values():
        scenario.start_worker(8, invite)
    await scenario.wait_for_versions(10)
    is_cell = os.environ.get("TRIGGER") == "cell"
    names = cluster.list_cell_roles(1) if is_cell else cluster.list_names("verifier", 1)

    async def has_pending_audits():
        return (await scenario.read_status(1)).audit_backlog >= 3

    await wait_until(has_pending_audits, "pending audits in cell 1", interval_s=0.02)
    await cluster.kill_processes(*names)
    killed_at = time.monotonic()
    await scenario.wait_for_versions(20)
    cluster.start_roles(*names)
    restarted_at = time.monotonic()
    await asyncio.sleep(40)
    secret = (await scenario.cells[0].ledger.query(GetCellUpdate(1), timeout_s=30)).view.secret
    verdicts = list_verdicts(scenario)
    print(Counter(verdict[4][:70] for verdict in verdicts if verdict[2] != "pass"))
    audited_ids = {verdict[0] for verdict in verdicts if verdict[1]}
    # Audits above the raised rate, less one for each audit that the outage may have ended.
    excess_counts = Counter()
    for event in list_events(scenario, "reveal"):
        draw = draw_uniform(secret, event["sample_id"])
        if event["time"] > restarted_at and event["sample_id"] in audited_ids:
            excess_counts[event["worker_id"]] += draw >= RAISED_AUDIT_RATE
        elif killed_at - 3 < event["time"] < restarted_at:
            excess_counts[event["worker_id"]] -= draw < 0.05
    print(dict(excess_counts))
    got = sum(count >= 4 for count in excess_counts.values())
    return {"untrusted_worker_count": 0}, {"untrusted_worker_count": got}


settings = {
    "min_batch_samples": 64,
    "verification.max_audit_rate": 0.05,
    "policy": {"name": "recording", "options": {"audit_duration_s": 0.2}},
} | ({} if "--control" in sys.argv else {"retention.disk_limit_mb": 40})
run_reproduction(check_scenario, 2, settings, NO_SCREEN | {"checkpoint_bytes": 9_500_000})
