"""A worker's underclaims are lost if one of two verifiers cannot score, although the other can.

The worker claims 0 for a fifth of its samples, as after a timeout of its scorer. VERIFIER_FAULT is
a JSON object for `Cluster.inject_verifier_fault`. With --control, all claims are correct.
"""

import asyncio
import json
import os
import random
import sys
from collections import Counter

from msgspec.msgpack import encode
from verifiers_harness import (
    NO_SCREEN,
    list_events,
    list_verdicts,
    run_reproduction,
    start_fleet,
)

FAULT = json.loads(os.environ.get("VERIFIER_FAULT", '{"score_error_rate": 1}'))


def claim_zero(worker, rate):
    module, finish_generation = sys.modules["worker"], worker.finish_generation

    def encode_with_claim(fields):
        is_changed = fields[2:3] == ["stop"] and random.random() < rate
        return encode([fields[0], 0.0, *fields[2:]] if is_changed else fields)

    def finish_with_claim(submission):
        module.encode = encode_with_claim
        try:
            return finish_generation(submission)
        finally:
            module.encode = encode

    worker.finish_generation = finish_with_claim


async def check_scenario(scenario, is_control):
    _, worker = await start_fleet(scenario)
    with scenario.cluster.inject_verifier_fault("verifier-0-1", **FAULT):
        await asyncio.sleep(5)
        claim_zero(worker, 0 if is_control else 0.2)
        before = await scenario.read_status()
        await asyncio.sleep(40)
        after = await scenario.read_status()
    verdicts = list_verdicts(scenario)
    doubted_ids = {verdict[0] for verdict in verdicts if verdict[2] == "doubtful"}
    print(Counter(tuple(v[2] for v in verdicts if v[:2] == [key, False]) for key in doubted_ids))
    sample_ids = {
        event["sample_id"]
        for event in list_events(scenario, "acknowledged")
        if event["name"] == worker.name and event["sample_id"] > before.last_sample_id
    }
    samples = [sample for event in list_events(scenario, "batch") for sample in event["samples"]]
    trained_count = sum(sample["sample_id"] in sample_ids for sample in samples)
    print(f"{trained_count} of the worker's {len(sample_ids)} samples were trained on")
    print(f"{after.version - before.version} steps; {len(list_events(scenario, 'exit'))} exits")
    print(after.sample_counts)
    got = {
        "rejected_count": after.sample_counts["rejected"],
        "is_half_trained": trained_count > len(sample_ids) / 2,
    }
    return {"rejected_count": 0, "is_half_trained": True}, got


run_reproduction(check_scenario, 1, {"min_batch_samples": 64}, NO_SCREEN)
