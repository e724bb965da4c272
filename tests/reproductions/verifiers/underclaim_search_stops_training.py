"""An underclaim makes every verifier search for controls in its slot, and training stops meanwhile.

Honest workers claim no score, like those of 0.5.0 in a new `math` run. One worker claims 1 too
little, or its true score with --control. LATENCY_S is that of the verifiers' links.
"""

import asyncio
import os
import time

from underclaim_withholds_failures import set_claims
from verifiers_harness import NO_SCREEN, Shaper, run_reproduction, wait_until

LATENCY_S = float(os.environ.get("LATENCY_S", 0.05))
RUN_SETTINGS = {"min_batch_samples": 200, "max_batch_samples": 400}


async def check_scenario(scenario, is_control):
    cluster = scenario.cluster
    invites = await scenario.import_accounts({"lab": 1000, "other": 1000})
    scenario.start_trainer()
    workers = [scenario.start_worker(16, invites["lab"], generation_s=0.3) for _ in range(6)]
    for worker in workers:
        set_claims(worker, lambda _: None)
    await wait_until(lambda: sum(w.acknowledged_count for w in workers) > 4096, "samples", 150)
    links = cluster.list_links(cluster.list_names("verifier"), cluster.servers)
    with Shaper(links if LATENCY_S else [], LATENCY_S):
        worker = scenario.start_worker(4, invites["other"])
        set_claims(worker, lambda score: score if is_control else score - 1)
        versions, end_time = [], time.monotonic() + 60
        while time.monotonic() < end_time:
            versions.append((await scenario.read_status()).version)
            await asyncio.sleep(1)
    longest_step_s = max(map(versions.count, versions))
    print(f"{versions[-1] - versions[0]} steps; longest {longest_step_s} s")
    return {"has_step_over_10_s": False}, {"has_step_over_10_s": longest_step_s > 10}


run_reproduction(check_scenario, 1, RUN_SETTINGS, NO_SCREEN)
