"""In a cell that is cut off from the root, confirmations of overclaims take 3 s each, in sequence.

That goes on after their worker's ban, so the next forger's ban waits for all of them.
With --control, the cell stays connected.
"""

import asyncio
import signal
import time

from verifiers_harness import NO_SCREEN, SMALL_STEPS, list_events, run_reproduction, wait_until

WORKER_IDS_PER_CELL = 10**8
FORGER_COUNT = 3
# Only a wrong answer, half of all, can be overclaimed.
MIN_LEASE_COUNT = 8


def select_forgers(workers):
    """Return workers of cell 1 that have leases to forge, or None if there are too few."""
    forgers = [
        worker
        for worker in workers
        if worker.worker_id // WORKER_IDS_PER_CELL == 1
        and sum(s.stage == "generating" for s in worker.submissions.values()) >= MIN_LEASE_COUNT
    ]
    return forgers[:FORGER_COUNT] if len(forgers) >= FORGER_COUNT else None


async def check_scenario(scenario, is_control):
    cluster = scenario.cluster
    invites = await scenario.import_accounts({f"lab{index}": 1000 for index in range(8)})
    scenario.start_trainer()
    await wait_until(lambda: scenario.read_run_id(1), "the run in cell 1")
    options = {"generation_s": 3, "forgery_rate": 1.0}
    workers = [scenario.start_worker(32, invite, **options) for invite in invites.values()]
    await scenario.wait_for_versions(8)
    forgers = await wait_until(lambda: select_forgers(workers), "leases for the forgers", 120)
    for forger in forgers:
        forger.is_withholding_reveals, forger.forgery_kind = True, "score"
    await asyncio.sleep(3)
    # The forgeries must be acknowledged before the outage, and checked during it.
    verifier_names = cluster.list_names("verifier", 1)
    cluster.signal_processes(signal.SIGSTOP, *verifier_names)
    for forger in forgers:
        forger.is_withholding_reveals = False
    await asyncio.sleep(2.5)
    names = {name for pair in cluster.links for name in pair if name.split("-")[1:2] == ["1"]}
    root_names = [name for name in cluster.servers if name not in names]
    with cluster.block_links([] if is_control else cluster.list_links(names, root_names)):
        cluster.signal_processes(signal.SIGCONT, *verifier_names)
        started_at = time.monotonic()
        await asyncio.sleep(25)
        owners = {event["sample_id"]: event["name"] for event in list_events(scenario, "reveal")}
        failures = [
            (round(event["time"] - started_at, 1), owners[verdict[0]])
            for event in list_events(scenario, "report_invoked")
            for verdict in event["verdicts"]
            if verdict[2] == "fail"
        ]
    forged_ids = {e["sample_id"] for e in list_events(scenario, "reveal") if e["forgery_kind"]}
    acknowledged_ids = {event["sample_id"] for event in list_events(scenario, "acknowledged")}
    forger_names = {owners[sample_id] for sample_id in forged_ids & acknowledged_ids}
    assert len(forger_names) == FORGER_COUNT, f"only {forger_names} have an acknowledged forgery"
    print(f"failed verdicts: {sorted(set(failures))}")
    got = {"failed_worker_count": len({name for _, name in failures})}
    return {"failed_worker_count": len(forgers)}, got


run_reproduction(check_scenario, 2, SMALL_STEPS, NO_SCREEN | {"min_step_s": 2})
