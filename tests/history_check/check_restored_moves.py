"""Tests C7 on a move that is suspended, since the learner could not read cell 1, across a restore.

With `--outage`, cell 0 loses its quorum instead, which stops its ledger time.
"""

import asyncio
import sys

from checker import WORKER_IDS_PER_CELL, check_history, load_history
from cluster import wait_until
from faults import FaultInjector
from reproduction import run_reproduction

from rollex.protocol.queries import ListMoves, ListUnreachableCells

OUTAGE_S = 25


async def suspend_move(scenario, injector, account):
    """Paused verifiers delay the move until the learner has reported its destination."""
    cluster, ledger = scenario.cluster, scenario.cells[0].ledger
    verifiers = cluster.list_names("verifier", 0)
    names = [name for name in cluster.roles if name.split("-")[1] == "1"]
    with injector.record_fault("pause and partition", verifiers + names):
        async with injector.disable_processes("pause", verifiers):
            await asyncio.sleep(1)
            arguments = "account", "move", "--to", 1, account
            await scenario.run_operator_command("move", *arguments, timeout_s=5)
            with cluster.block_links(cluster.list_boundary_links(names)):
                await wait_until(lambda: ledger.query(ListUnreachableCells()), "a report of cell 1")


async def check_scenario(scenario, is_control):
    cluster, injector = scenario.cluster, FaultInjector(scenario, [])
    invites = await scenario.import_accounts({f"lab{index}": 100_000 for index in range(6)})
    scenario.start_trainer()
    await wait_until(lambda: scenario.read_run_id(1), "the run in cell 1")
    for invite in invites.values():
        scenario.start_worker(6, invite)
    for cell_index in range(2):
        scenario.start_task(scenario.observe_cell(cell_index))
    await scenario.wait_for_versions(4)
    account = next(w.account for w in scenario.workers if w.worker_id < WORKER_IDS_PER_CELL)
    await suspend_move(scenario, injector, account)
    while not scenario.backups:
        await scenario.create_backup()
    moves_in_backup = await scenario.cells[0].ledger.query(ListMoves())
    if "--outage" in sys.argv:
        names = cluster.list_names("replica", 0)[:2]
        with injector.record_fault("quorum_kill", names):
            async with injector.disable_processes("kill", names):
                await asyncio.sleep(OUTAGE_S)
    elif not is_control:
        await scenario.read_acknowledged_records()
        with injector.record_fault("restore"):
            await scenario.restore_backup(scenario.backups[-1])

    async def has_moved():
        return all(
            w.worker_id >= WORKER_IDS_PER_CELL for w in scenario.workers if w.account == account
        )

    await wait_until(has_moved, "the end of the move", 120, 1)
    scenario.print_progress(f"{account} has moved")
    await scenario.finish_run()
    scenario.event_file.flush()
    violations, _ = check_history(load_history(scenario.directory))
    got = {"violations": {k: v[0] for k, v in violations.items()}, "moves": moves_in_backup}
    return {"violations": {}, "moves": [account]}, got


settings = {
    "min_batch_samples": 24,
    "verification.min_audit_rate": 0.5,
    "verification.max_audit_rate": 0.5,
}
run_reproduction(check_scenario, 2, settings, {"withhold_rate": 0})
