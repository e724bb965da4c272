"""A verifier's late report of an overclaim crashes the replicas once the sample is archived.

One long audit delays the rescores that its verifier holds. With --control, the audit is short.
"""

import asyncio
import os

from verifiers_harness import NO_SCREEN, SMALL_STEPS, list_events, run_reproduction, wait_until

LONG_AUDIT_S = int(os.environ.get("LONG_AUDIT_S", 45))
SHORT_AUDIT_S = 3
FORGER_COUNT = 8


async def check_scenario(scenario, is_control):
    accounts = [f"forger{index}" for index in range(FORGER_COUNT)]
    invites = await scenario.import_accounts(dict.fromkeys(["lab", *accounts], 1000))
    scenario.start_trainer()
    workers = [scenario.start_worker(8, invites["lab"], generation_s=0.2) for _ in range(8)]
    forgers = [
        scenario.start_worker(2, invites[account], generation_s=0.2, forgery_rate=1.0)
        for account in accounts
    ]
    await wait_until(lambda: all(w.acknowledged_count > 20 for w in workers), "samples", 120)
    await scenario.wait_for_versions(8)
    delay_s = SHORT_AUDIT_S if is_control else LONG_AUDIT_S
    with scenario.cluster.inject_verifier_fault("verifier-0-1", audit_delay_s=delay_s):
        for forger in forgers:
            await asyncio.sleep(0.15)
            forger.forgery_kind = "score"
        await asyncio.sleep(1)
    await asyncio.sleep(LONG_AUDIT_S + 25)
    exits = [event for event in list_events(scenario, "exit") if "replica" in event["name"]]
    for event in exits[:1]:
        print((scenario.directory / f"{event['name']}.log").read_text()[-2500:])
    try:
        await asyncio.wait_for(scenario.wait_for_versions(2), 20)
        is_training = True
    except Exception:
        is_training = False
    print(f"{sum(forger.is_banned for forger in forgers)} of {FORGER_COUNT} forgers are banned")
    got = {"replica_exit_count": len(exits), "is_training": is_training}
    return {"replica_exit_count": 0, "is_training": True}, got


run_reproduction(check_scenario, 1, SMALL_STEPS, NO_SCREEN | {"min_step_s": 0.5})
