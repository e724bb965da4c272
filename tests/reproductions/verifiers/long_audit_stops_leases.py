"""One long floor audit stops all leases of a cell that has two healthy verifiers with idle slots.

With --control, the cell has one verifier. With --keep-worker, the audited worker goes on taking
leases, and its held samples can fill the task limit with one verifier too.
"""

import asyncio
import os
import sys

from blake3 import blake3
from verifiers_harness import NO_SCREEN, SMALL_STEPS, list_events, run_reproduction, start_fleet

LONG_AUDIT_S = 40


def lengthen_one_floor_audit(scenario, worker):
    secret = bytes.fromhex(list_events(scenario, "run_secret")[0]["secret"])

    def record_event(kind, **fields):
        if kind == "reveal":
            digest = blake3(b"audit/%d/0" % fields["sample_id"], key=secret).digest(8)
            if int.from_bytes(digest, "little") < 0.05 * 2**64:
                (scenario.directory / f"long-audit-{fields['seed']}").touch()
                worker.record_event = scenario.record_event
                worker.slot_count = 16 if "--keep-worker" in sys.argv else 0
        scenario.record_event(kind, **fields)

    worker.record_event = record_event


async def check_scenario(scenario, is_control):
    if is_control:
        await scenario.cluster.kill_processes("verifier-0-1")
    _, audited_worker = await start_fleet(scenario)
    lengthen_one_floor_audit(scenario, audited_worker)
    versions, blocked_s = [], 0
    for _ in range(LONG_AUDIT_S + 5):
        status = await scenario.read_status()
        versions.append(status.version)
        blocked_s += status.step.admission_block == "verifiers_busy"
        if versions.count(status.version) == 15:
            print(f"stalled: {status.step}, {status.sample_counts}, {status.audit_backlog} audits")
        await asyncio.sleep(1)
    longest_step_s = max(map(versions.count, versions))
    print(
        f"{versions[-1] - versions[0]} steps; longest {longest_step_s} s; "
        f"admission_block was verifiers_busy for {blocked_s} s; "
        f"{len([*scenario.directory.glob('long-audit-*')])} long audit"
    )
    if "--keep-worker" not in sys.argv:
        return {"is_admission_blocked": False}, {"is_admission_blocked": blocked_s > 10}
    return {"has_step_over_15_s": False}, {"has_step_over_15_s": longest_step_s > 15}


os.environ["VERIFIER_PROCESS_COUNT"] = "4"
policy = {"name": "recording", "options": {"long_audit_s": LONG_AUDIT_S}}
run_reproduction(check_scenario, 1, SMALL_STEPS | {"policy": policy}, NO_SCREEN | {"min_step_s": 3})
