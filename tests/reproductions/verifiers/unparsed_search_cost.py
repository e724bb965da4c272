"""Measures training while healthy verifiers search for controls among unparsed answers.

MODE is `refute` (verifier-0-1 scores a share of the right answers 0), `underclaim` (one worker
claims 0), or `stale_control` (that worker, and verifier-0-1 agrees with a few of its claims).
With --control, every answer is parsed.
"""

import asyncio
import json
import os
import time
from collections import Counter

from underclaim_withholds_failures import set_claims
from verifiers_harness import NO_SCREEN, Shaper, list_events, list_verdicts, run_reproduction

MODE = os.environ.get("MODE", "refute")
LATENCY_S = float(os.environ.get("LATENCY_S", 0))
UNPARSED_RATE = float(os.environ.get("UNPARSED_RATE", 1))
PROMPT_SUFFIX = os.environ.get("PROMPT_SUFFIX", "7")
SCORE_DELAY_S = float(os.environ.get("SCORE_DELAY_S", 0))
FAULT_DURATION_S = float(os.environ.get("FAULT_DURATION_S", 0))
WORKER_COUNT = int(os.environ.get("WORKER_COUNT", 6))
DURATION_S = int(os.environ.get("DURATION_S", 45))


async def check_scenario(scenario, is_control):
    cluster = scenario.cluster

    def configure_scorer(name, **faults):
        values = {
            "unparsed_rate": 0 if is_control else UNPARSED_RATE,
            "score_delay_s": SCORE_DELAY_S,
        }
        path = scenario.directory / "next.fault"
        path.write_text(json.dumps(values | faults))
        path.rename(scenario.directory / f"{name}.fault")

    for name in cluster.list_names("verifier"):
        configure_scorer(name)
    if os.environ.get("IS_SOLE_VERIFIER"):
        await cluster.kill_processes("verifier-0-1")
    invites = await scenario.import_accounts({"lab": 1000, "other": 1000})
    scenario.start_trainer()
    workers = [
        scenario.start_worker(48 // max(2, WORKER_COUNT), invites["lab"], generation_s=0.3)
        for _ in range(WORKER_COUNT)
    ]
    await scenario.wait_for_versions(8)
    links = cluster.list_links(cluster.list_names("verifier"), cluster.servers)
    with Shaper(links if LATENCY_S else [], LATENCY_S):
        if MODE != "refute":
            set_claims(workers[0], lambda _: 0.0)
        if MODE != "underclaim":
            configure_scorer("verifier-0-1", zero_score_prompt_suffix=PROMPT_SUFFIX)
        if FAULT_DURATION_S:
            await asyncio.sleep(FAULT_DURATION_S)
            configure_scorer("verifier-0-1")
            scenario.print_progress("verifier-0-1 is repaired")
        before = await scenario.read_status()
        versions, end_time = [], time.monotonic() + DURATION_S
        while time.monotonic() < end_time:
            after = await scenario.read_status()
            versions.append(after.version)
            await asyncio.sleep(1)
    longest_step_s = max(map(versions.count, versions))
    print(f"{versions[-1] - versions[0]} steps; longest {longest_step_s} s")
    print(
        {
            key: count - before.sample_counts[key]
            for key, count in after.sample_counts.items()
            if count
        }
    )
    print(dict(Counter(verdict[2] for verdict in list_verdicts(scenario) if not verdict[1])))
    print("exits:", dict(Counter(event.get("name") for event in list_events(scenario, "exit"))))
    fault_lines = [
        line
        for path in scenario.directory.glob("verifier-0-0*.log")
        for line in path.read_text().splitlines()
        if "is faulty" in line
    ]
    print(*fault_lines[:4], sep="\n")
    rewards = {event["digest"]: event["reward"] for event in list_events(scenario, "reveal")}
    samples = [sample for event in list_events(scenario, "batch") for sample in event["samples"]]
    print("wrong rewards:", sum(s["reward"] != rewards[s["digest"]] for s in samples))
    print("banned:", [index for index, worker in enumerate(workers) if worker.is_banned])
    print([v for v in list_verdicts(scenario) if v[2] == "fail"])
    got = {
        "has_step_over_10_s": longest_step_s > 10,
        "has_healthy_exit": bool(fault_lines),
        "has_ban": any(worker.is_banned for worker in workers),
    }
    return dict.fromkeys(got, False), got


run_reproduction(check_scenario, 1, {"min_batch_samples": 64}, NO_SCREEN)
