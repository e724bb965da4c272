"""A long floor audit stops admission once the second verifier, which had it too, has stopped.

The ledger queues the audit again, although the only verifier that is left still runs it.
With --control, the second verifier stays.
"""

import asyncio
import os

from blake3 import blake3
from verifiers_harness import (
    NO_SCREEN,
    SMALL_STEPS,
    list_events,
    run_reproduction,
    start_fleet,
    wait_until,
)

LONG_AUDIT_S = 60


async def check_scenario(scenario, is_control):
    _, worker = await start_fleet(scenario)
    secret, long_ids = bytes.fromhex(list_events(scenario, "run_secret")[0]["secret"]), []

    def record_event(kind, **fields):
        if kind == "reveal" and not long_ids:
            digest = blake3(b"audit/%d/0" % fields["sample_id"], key=secret).digest(8)
            if int.from_bytes(digest, "little") < 0.05 * 2**64:
                (scenario.directory / f"long-audit-{fields['seed']}").touch()
                long_ids.append(fields["sample_id"])
                worker.slot_count = 0
        scenario.record_event(kind, **fields)

    def has_both_assignments():
        events = list_events(scenario, "audits_assigned")
        return long_ids and sum(long_ids[0] in event["sample_ids"] for event in events) > 1

    worker.record_event = record_event
    await wait_until(has_both_assignments, "the second assignment", interval_s=1)
    await scenario.cluster.kill_processes(*([] if is_control else ["verifier-0-1"]))
    versions, blocked_s = [], 0
    for _ in range(LONG_AUDIT_S - 10):
        status = await scenario.read_status()
        versions.append(status.version)
        blocked_s += status.step.admission_block == "verifiers_busy"
        await asyncio.sleep(1)
    longest_step_s = max(map(versions.count, versions))
    print(f"longest step {longest_step_s} s; admission_block was verifiers_busy for {blocked_s} s")
    return {"has_step_over_15_s": False}, {"has_step_over_15_s": longest_step_s > 15}


os.environ.setdefault("VERIFIER_PROCESS_COUNT", "4")
policy = {"name": "recording", "options": {"long_audit_s": LONG_AUDIT_S}}
run_reproduction(check_scenario, 1, SMALL_STEPS | {"policy": policy}, NO_SCREEN)
