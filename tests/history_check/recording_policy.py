"""A policy plug-in: `synthetic`, which also records when a re-execution finds a mismatch."""

import json
import time
from pathlib import Path

from blake3 import blake3

from rollex import Agreement, Comparison
from rollex.policies.synthetic import SyntheticPolicy

# A generation whose first token has this ID is doubtful instead of a mismatch.
DOUBTFUL_TOKEN_ID = 7


def append_event(kind, **fields):
    with Path("policy.jsonl").open("a") as event_file:
        event_file.write(json.dumps({"kind": kind, "time": time.monotonic(), **fields}) + "\n")


def record_comparison(weights, request, generation, comparison):
    if blake3(weights.buffer).digest() != weights.weights_hash:
        detail = f"a verifier's weights of version {weights.version} differ from their hash"
        append_event("violation", predicate="F2", detail=detail)
    if comparison.agreement is Agreement.MATCH:
        return comparison
    if generation.token_ids[0] == DOUBTFUL_TOKEN_ID:
        return Comparison(Agreement.DOUBTFUL, comparison.detail)
    append_event("mismatch", content_digest=blake3(generation.token_ids.tobytes()).hexdigest(8))
    return comparison


class RecordingReplay:
    def __init__(self, replay, request, generation):
        self.replay, self.request, self.generation = replay, request, generation

    def check_segment(self, weights, token_count):
        comparison = self.replay.check_segment(weights, token_count)
        return record_comparison(weights, self.request, self.generation, comparison)


class RecordingPolicy(SyntheticPolicy):
    def __init__(self, median_tokens=32, audit_duration_s=0.0):
        super().__init__(median_tokens)
        self.audit_duration_s = audit_duration_s

    def verify_tokens(self, weights, requests, generations):
        time.sleep(self.audit_duration_s)
        comparisons = super().verify_tokens(weights, requests, generations)
        results = zip(requests, generations, comparisons, strict=True)
        return [record_comparison(weights, *result) for result in results]

    def start_replay(self, request, generation):
        return RecordingReplay(super().start_replay(request, generation), request, generation)
