"""Cell 1 loses cell 0 at a token forger's first mismatch, and its ban waits for the weights.

With --control, the cell stays connected.
"""

import asyncio
import time

from verifiers_harness import NO_SCREEN, SMALL_STEPS, run_reproduction, wait_until

from rollex.protocol.queries import ListSuspectedWorkers

TRIAL_COUNT = 5
BAN_TIMEOUT_S = 15


async def measure_ban_delay(scenario, forger, links):
    async def is_suspected():
        suspected_ids = await scenario.cells[1].ledger.query(ListSuspectedWorkers())
        return forger.is_banned or forger.worker_id in suspected_ids

    ban_count = (await scenario.read_status(1)).ban_count
    forger.forgery_kind, forger.slot_count = "tokens", 12
    await wait_until(is_suspected, "a mismatch", 90, 0.01)
    started_at = time.monotonic()
    with scenario.cluster.block_links(links):
        while (delay_s := time.monotonic() - started_at) < BAN_TIMEOUT_S:
            if (await scenario.read_status(1)).ban_count > ban_count:
                break
            await asyncio.sleep(0.1)
    return delay_s


async def check_scenario(scenario, is_control):
    cluster = scenario.cluster
    invites = await scenario.import_accounts({f"lab{index}": 1000 for index in range(20)})
    scenario.start_trainer()
    await wait_until(lambda: scenario.read_run_id(1), "the run in cell 1")
    workers = [scenario.start_worker(2, invite, forgery_rate=1.0) for invite in invites.values()]
    await scenario.wait_for_versions(6)
    links = [] if is_control else cluster.list_boundary_links(cluster.list_cell_roles(1))
    late_count = 0
    for forger in [worker for worker in workers if worker.worker_id >= 10**8][:TRIAL_COUNT]:
        delay_s = await measure_ban_delay(scenario, forger, links)
        scenario.print_progress(f"worker {forger.worker_id}: {delay_s:.1f} s")
        late_count += delay_s >= BAN_TIMEOUT_S
        await scenario.wait_for_versions(4)
    return {"late_ban_count": 0}, {"late_ban_count": late_count}


settings = SMALL_STEPS | {
    "policy": {"name": "recording", "options": {"audit_duration_s": 0.2}},
    "verification.min_audit_rate": 0.1,
}
run_reproduction(check_scenario, 2, settings, NO_SCREEN)
