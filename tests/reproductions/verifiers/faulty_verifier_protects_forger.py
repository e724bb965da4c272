"""A healthy verifier finds forgeries, and its faulty peer keeps the forger from being banned.

VERIFIER_FAULT is a JSON object for `Cluster.inject_verifier_fault`, and FORGERY_KIND is "tokens"
(default) or "score". With --control, both verifiers are healthy.
"""

import asyncio
import json
import os
from collections import Counter

from verifiers_harness import (
    NO_SCREEN,
    SMALL_STEPS,
    list_events,
    list_verdicts,
    run_reproduction,
    start_fleet,
)

DURATION_S = int(os.environ.get("DURATION_S", 40))
FAULT = json.loads(os.environ.get("VERIFIER_FAULT", '{"false_match_rate": 1}'))


async def check_scenario(scenario, is_control):
    workers, forger = await start_fleet(scenario)
    versions, unbanned_s = [], 0
    with scenario.cluster.inject_verifier_fault("verifier-0-1", **({} if is_control else FAULT)):
        await asyncio.sleep(3)
        forger.forgery_kind = os.environ.get("FORGERY_KIND", "tokens")
        for _ in range(DURATION_S):
            versions.append((await scenario.read_status()).version)
            unbanned_s += not forger.is_banned
            await asyncio.sleep(1)
    verdicts = list_verdicts(scenario)
    mismatched_ids = {v[0] for v in verdicts if v[2] in ("suspected", "fail")}
    forged_ids = {e["sample_id"] for e in list_events(scenario, "reveal") if e["forgery_kind"]}
    sealed_ids = {s["sample_id"] for e in list_events(scenario, "batch") for s in e["samples"]}
    longest_step_s = max(map(versions.count, versions))
    print(
        f"{versions[-1] - versions[0]} steps; longest {longest_step_s} s; no ban for {unbanned_s} "
        f"s; {len(forged_ids & sealed_ids)} sealed forgeries; {Counter(v[2] for v in verdicts)}"
    )
    got = {
        "is_ban_missing": not forger.is_banned,
        "honest_ban_count": sum(worker.is_banned for worker in workers),
        "sealed_mismatch_count": len(mismatched_ids & forged_ids & sealed_ids),
        "has_step_over_20_s": longest_step_s > 20,
    }
    return dict.fromkeys(got, 0), got


run_reproduction(check_scenario, 1, SMALL_STEPS, NO_SCREEN)
