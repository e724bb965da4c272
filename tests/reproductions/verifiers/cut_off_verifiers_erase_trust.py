"""Cell 1's verifiers cannot reach cell 0, which erases the trust of honest workers.

They still poll their own cell, so it records no outage. With --disk-limit, the partition lasts 20
versions and the root deletes the audits' weights. Otherwise it lasts 11 minutes, and the audits
expire. With --control, the verifiers are killed for that time instead. With --disk-limit and
--slow-link, the links have a latency instead, at which no single read counts as stalled.
"""

import asyncio
import sys
import time
from collections import Counter

from blake3 import blake3
from verifiers_harness import (
    NO_SCREEN,
    Shaper,
    list_events,
    list_verdicts,
    run_reproduction,
    wait_until,
)

from rollex.protocol.queries import GetCellUpdate, ListWorkers

HAS_DISK_LIMIT = "--disk-limit" in sys.argv
HAS_SLOW_LINK = "--slow-link" in sys.argv
LATENCY_S = 0.6
LONG_PARTITION_S = 640
RAISED_AUDIT_RATE = 0.25


def draw_uniform(secret, sample_id):
    digest = blake3(b"audit/%d/0" % sample_id, key=secret).digest(8)
    return (int.from_bytes(digest, "little") >> 11) * 2.0**-53


async def list_probation_worker_ids(scenario):
    workers = await scenario.cells[1].ledger.query(ListWorkers(), timeout_s=30)
    return [worker.worker_id for worker in workers if worker.probation_remaining]


async def check_scenario(scenario, is_control):
    cluster = scenario.cluster
    # No deduction of the credit at stake exhausts this reputation.
    invites = await scenario.import_accounts({f"lab{index}": 100_000 for index in range(16)})
    scenario.start_trainer()
    await wait_until(lambda: scenario.read_run_id(1), "the run in cell 1")
    for invite in invites.values():
        scenario.start_worker(4, invite, **({"generation_s": 0.3} if HAS_SLOW_LINK else {}))
    await scenario.wait_for_versions(10)
    verifiers = cluster.list_names("verifier", 1)
    started_at = time.monotonic()
    await cluster.kill_processes(*(verifiers if is_control else []))
    links = cluster.list_links(verifiers, cluster.list_cell_roles(0))
    with Shaper(links, LATENCY_S) if HAS_SLOW_LINK else cluster.block_links(links):
        if not HAS_DISK_LIMIT:
            expected = {"probation_worker_ids": await list_probation_worker_ids(scenario)}
            for _ in range(LONG_PARTITION_S // 80):
                await asyncio.sleep(80)
                got = {"probation_worker_ids": await list_probation_worker_ids(scenario)}
                scenario.print_progress(f"version {(await scenario.read_status()).version}: {got}")
            return expected, got
        for _ in range(5):
            await scenario.wait_for_versions(4)
            scenario.print_progress(f"version {(await scenario.read_status()).version}")
    cluster.start_roles(*verifiers)
    ended_at = time.monotonic()
    await asyncio.sleep(40)
    secret = (await scenario.cells[0].ledger.query(GetCellUpdate(1), timeout_s=30)).view.secret
    verdicts = list_verdicts(scenario)
    print(Counter(verdict[4][:70] for verdict in verdicts if verdict[2] != "pass"))
    audited_ids = {verdict[0] for verdict in verdicts if verdict[1]}
    # Audits above the raised rate, less one for each audit that the partition may have ended.
    excess_counts = Counter()
    for event in list_events(scenario, "reveal"):
        draw = draw_uniform(secret, event["sample_id"])
        if event["time"] > ended_at and event["sample_id"] in audited_ids:
            excess_counts[event["worker_id"]] += draw >= RAISED_AUDIT_RATE
        elif started_at - 3 < event["time"] < ended_at and event["worker_id"] >= 10**8:
            excess_counts[event["worker_id"]] -= draw < 0.05
    print(dict(excess_counts))
    got = sum(count >= 3 for count in excess_counts.values())
    return {"untrusted_worker_count": 0}, {"untrusted_worker_count": got}


settings = {"min_batch_samples": 32}
if HAS_DISK_LIMIT:
    settings |= {"retention.disk_limit_mb": 40, "verification.max_audit_rate": 0.05}
    trainer_options = NO_SCREEN | {"checkpoint_bytes": 9_500_000}
else:
    settings["max_batch_samples"] = 128
    trainer_options = NO_SCREEN | {"min_step_s": 3}
if HAS_SLOW_LINK:
    settings |= {"min_batch_samples": 4, "group_size": 1}
    trainer_options["checkpoint_interval"] = 4
run_reproduction(check_scenario, 2, settings, trainer_options, timeout_s=900)
