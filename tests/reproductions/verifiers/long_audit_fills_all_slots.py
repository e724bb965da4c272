"""One long audit is copied to both one-slot verifiers, and no step ends until it does.

With --hang, no audit is long, but those of one verifier never end. With --control, neither occurs.
"""

import asyncio
import sys

from verifiers_harness import NO_SCREEN, SMALL_STEPS, run_reproduction, start_fleet

LONG_AUDIT_S = 40


def lengthen_next_audit(scenario, worker):
    def record_event(kind, **fields):
        if kind == "reveal":
            (path := scenario.directory / f"long-audit-{fields['seed']}").touch()
            # After the sample's expiry, the next one of its task has the same seed.
            asyncio.get_running_loop().call_later(10, path.unlink)
            worker.record_event = scenario.record_event
        scenario.record_event(kind, **fields)

    worker.record_event = record_event


async def check_scenario(scenario, is_control):
    _, audited_worker = await start_fleet(scenario)
    delay_s, versions = 1000 * ("--hang" in sys.argv), []
    if not (is_control or delay_s):
        lengthen_next_audit(scenario, audited_worker)
    with scenario.cluster.inject_verifier_fault("verifier-0-1", audit_delay_s=delay_s):
        for _ in range(LONG_AUDIT_S + 5):
            versions.append((await scenario.read_status()).version)
            await asyncio.sleep(1)
    longest_step_s = max(map(versions.count, versions))
    print(f"{versions[-1] - versions[0]} steps; longest {longest_step_s} s")
    return {"has_step_over_15_s": False}, {"has_step_over_15_s": longest_step_s > 15}


settings = {
    "policy": {"name": "recording", "options": {"long_audit_s": LONG_AUDIT_S}},
    "verification.min_audit_rate": 1.0,
    "verification.max_audit_rate": 1.0,
}
run_reproduction(check_scenario, 1, SMALL_STEPS | settings, NO_SCREEN | {"min_step_s": 3})
