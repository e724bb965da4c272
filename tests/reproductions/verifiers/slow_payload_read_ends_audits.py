"""An audit of an expired sample fails with "no payload" whenever the read takes over 1 s.

Cell 1's verifiers are down for 10 versions, and the ledger retains the audits. They return on a
link to their stores with LATENCY_S each way. With --control, that latency is 0.02 s.
"""

import os
from collections import Counter

from verifiers_harness import NO_SCREEN, list_verdicts, run_reproduction, wait_until

# isort: split
from proxy import Shaper

from rollex.protocol.queries import ListWorkers

LATENCY_S = float(os.environ.get("LATENCY_S", 0.6))


async def check_scenario(scenario, is_control):
    cluster = scenario.cluster
    invites = await scenario.import_accounts({f"lab{index}": 1000 for index in range(16)})
    scenario.start_trainer()
    await wait_until(lambda: scenario.read_run_id(1), "the run in cell 1")
    workers = [scenario.start_worker(8, invite) for invite in invites.values()]
    await scenario.wait_for_versions(5)
    names = cluster.list_names("verifier", 1)
    await cluster.kill_processes(*names)
    await scenario.wait_for_versions(10)
    for worker in workers:
        worker.slot_count = 0
    print(f"{(await scenario.read_status(1)).audit_backlog} pending audits")
    links = cluster.list_links(names, cluster.list_names("store", 1))

    async def has_no_audits():
        return not (await scenario.read_status(1)).audit_backlog

    with Shaper(links, 0.02 if is_control else LATENCY_S, 10**9):
        cluster.start_roles(*names)
        await wait_until(has_no_audits, "the end of the audits", 90)
    audits = [verdict for verdict in list_verdicts(scenario) if verdict[1] and verdict[2] != "pass"]
    print(Counter((verdict[2], verdict[4]) for verdict in audits))
    rows = await scenario.cells[1].ledger.query(ListWorkers(0, 100))
    got = sum(row.probation_remaining > 0 for row in rows)
    return {"untrusted_worker_count": 0}, {"untrusted_worker_count": got}


settings = {"min_batch_samples": 64, "verification.max_audit_rate": 0.05}
run_reproduction(check_scenario, 2, settings, NO_SCREEN)
