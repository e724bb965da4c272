"""Tests `lost_trust` on long outages of a cell with queued audits, which are rare at random."""

import asyncio
import signal
import time

from checker import check_history, load_history
from cluster import wait_until
from mutations import MutationBuilder, remove_repeated_rescores
from reproduction import run_reproduction


async def check_scenario(scenario, _is_control):
    cluster = scenario.cluster
    invites = await scenario.import_accounts({f"lab{index}": 100_000 for index in range(10)})
    scenario.start_trainer()
    await wait_until(lambda: scenario.read_run_id(1), "the run in cell 1")
    for invite in invites.values():
        scenario.start_worker(6, invite)
    for cell_index in range(2):
        scenario.start_task(scenario.observe_cell(cell_index))
    verifiers = cluster.list_names("verifier", 1)
    others = [name for name in cluster.list_cell_roles(1) if name not in verifiers]
    for _ in range(2):
        await scenario.wait_for_versions(6)
        started_at = time.monotonic()
        cluster.signal_processes(signal.SIGSTOP, *verifiers)
        await asyncio.sleep(2.5)
        cluster.signal_processes(signal.SIGSTOP, *others)
        await scenario.wait_for_versions(13)
        cluster.signal_processes(signal.SIGCONT, *others)
        await asyncio.sleep(1.5)
        cluster.signal_processes(signal.SIGCONT, *verifiers)
        scenario.record_event(
            "fault", description="pause", names=verifiers + others, started_at=started_at
        )
        await scenario.wait_for_versions(15)
    await scenario.finish_run()
    scenario.event_file.flush()
    events = remove_repeated_rescores(load_history(scenario.directory))
    builder = MutationBuilder(events)
    plants = [builder.plant_lost_trust]
    missed = [p.__name__ for p in plants if "lost_trust" not in check_history(events + p()[2])[0]]
    got = {"violations": [*check_history(events)[0]], "missed": missed}
    return {"violations": [], "missed": []}, got


settings = {
    "min_batch_samples": 24,
    "verification.max_audit_rate": 0.05,
    "policy": {"name": "recording", "options": {"audit_duration_s": 0.1}},
}
run_reproduction(check_scenario, 2, settings, {"withhold_rate": 0})
