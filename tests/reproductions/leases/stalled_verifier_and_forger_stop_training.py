"""One of two verifiers cannot reach the stores. One forger then stops training, and is not banned.

With --control, that verifier is killed instead. With --no-forger, all workers are honest.
FORGERY_KIND is "score" (default), "tokens" or "doubtful".
"""

import asyncio
import os
import sys
import time

from leases_harness import list_events, run_reproduction, wait_until

DURATION_S = int(os.environ.get("DURATION_S", 60))


async def check_scenario(scenario, is_control):
    cluster = scenario.cluster
    invites = await scenario.import_accounts({"lab": 1000, "forger": 1000})
    scenario.start_trainer()
    workers = [scenario.start_worker(8, invites["lab"], generation_s=0.3) for _ in range(4)]
    forger = scenario.start_worker(2, invites["forger"], forgery_rate=1.0)
    await wait_until(lambda: all(w.acknowledged_count > 20 for w in workers), "samples", 120)
    if is_control:
        await cluster.kill_processes("verifier-0-1")
    with cluster.block_links(cluster.list_links(["verifier-0-1"], cluster.list_names("store"))):
        await asyncio.sleep(8)
        if "--no-forger" not in sys.argv:
            forger.forgery_kind = os.environ.get("FORGERY_KIND", "score")
        started_at, versions, banned_after_s = time.monotonic(), [], None
        for index in range(DURATION_S):
            status = await scenario.read_status()
            versions.append(status.version)
            if forger.is_banned and banned_after_s is None:
                banned_after_s = round(time.monotonic() - started_at)
            if index % 10 == 0:
                print(
                    f"{index} s: version {status.version}, honest workers wait for "
                    f"{workers[0].wait_reason}, is_banned {forger.is_banned}",
                    flush=True,
                )
            await asyncio.sleep(1)
    verdicts = [v for e in list_events(scenario, "report_invoked") for v in e["verdicts"]]
    longest_step_s = max(map(versions.count, versions))
    print(
        f"{versions[-1] - versions[0]} steps in {DURATION_S} s; longest {longest_step_s} s; "
        f"{sum(v[2] == 'suspected' for v in verdicts)} suspicions; ban after {banned_after_s} s"
    )
    is_ban_missing = forger.forgery_kind in ("score", "tokens") and banned_after_s is None
    got = {"has_step_over_20_s": longest_step_s > 20, "is_ban_missing": is_ban_missing}
    return dict.fromkeys(got, False), got


settings = {"min_batch_samples": 64, "max_batch_samples": 128}
run_reproduction(check_scenario, 1, settings, {"withhold_rate": 0})
