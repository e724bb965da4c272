"""Plug-ins that extend `synthetic`. They record mismatches, and inject faults into one verifier.

The file PROCESS_NAME.fault maps fault names to values; see `Cluster.inject_verifier_fault`.
"""

import json
import os
import random
import time
from pathlib import Path

from blake3 import blake3

from rollex import Agreement, Comparison, Score
from rollex.environments.synthetic import SyntheticEnvironment
from rollex.policies.synthetic import SyntheticDecoder, SyntheticPolicy

# A generation whose first token has this ID is doubtful instead of a mismatch.
DOUBTFUL_TOKEN_ID = 7
# The `max_tokens` of the samples that a verifier generates for its self-test.
PROBE_TOKEN_COUNT = 16
IS_WORKER = os.environ.get("PROCESS_NAME", "").startswith("worker")


def append_event(kind, **fields):
    with Path("policy.jsonl").open("a") as event_file:
        event_file.write(json.dumps({"kind": kind, "time": time.monotonic(), **fields}) + "\n")


def read_fault_value(name):
    try:
        return json.loads(Path(f"{os.environ.get('PROCESS_NAME')}.fault").read_text()).get(name, 0)
    except (FileNotFoundError, ValueError):
        return 0


def draw_fault(rate_name):
    return random.random() < read_fault_value(rate_name)


def record_comparison(weights, request, generation, comparison):
    # The self-test misses the faults, so that only the votes can mask them.
    if request.sampling.max_tokens == PROBE_TOKEN_COUNT:
        return comparison
    if draw_fault("audit_error_rate"):
        raise RuntimeError("injected audit error")
    if draw_fault("false_mismatch_rate"):
        return Comparison(Agreement.MISMATCH, "injected mismatch")
    if draw_fault("false_doubt_rate"):
        return Comparison(Agreement.DOUBTFUL, "injected doubt")
    if draw_fault("false_match_rate"):
        return Comparison(Agreement.MATCH, "")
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


class SlowDecoder(SyntheticDecoder):
    def decode_step(self):
        time.sleep(0.1)
        return super().decode_step()


class RecordingPolicy(SyntheticPolicy):
    batch_size = 8 if IS_WORKER else SyntheticPolicy.batch_size

    def __init__(self, median_tokens=32, audit_duration_s=0.0, long_audit_s=0.0):
        """An audit takes `long_audit_s` longer if the file long-audit-SEED exists."""
        super().__init__(median_tokens)
        self.audit_duration_s, self.long_audit_s = audit_duration_s, long_audit_s

    def create_decoder(self):
        return SlowDecoder(self) if IS_WORKER else super().create_decoder()

    def delay_audit(self, requests):
        if requests[0].sampling.max_tokens == PROBE_TOKEN_COUNT:
            return
        is_long = self.long_audit_s and any(Path(f"long-audit-{r.seed}").exists() for r in requests)
        time.sleep(read_fault_value("audit_delay_s") + is_long * self.long_audit_s)

    def verify_tokens(self, weights, requests, generations):
        time.sleep(self.audit_duration_s)
        self.delay_audit(requests)
        comparisons = super().verify_tokens(weights, requests, generations)
        results = zip(requests, generations, comparisons, strict=True)
        return [record_comparison(weights, *result) for result in results]

    def start_replay(self, request, generation):
        self.delay_audit([request])
        return RecordingReplay(super().start_replay(request, generation), request, generation)


class FaultyEnvironment(SyntheticEnvironment):
    # After the fault `fatal_completion`, scoring fails until the process restarts.
    has_fatal_error = False

    def score_completion(self, problem, completion):
        FaultyEnvironment.has_fatal_error |= completion == read_fault_value("fatal_completion")
        if FaultyEnvironment.has_fatal_error:
            raise RuntimeError("injected persistent scorer error")
        if delay_s := read_fault_value("score_delay_s"):
            time.sleep(delay_s)
        if draw_fault("score_error_rate"):
            raise RuntimeError("injected scorer error")
        suffixes = tuple(read_fault_value("full_score_prompt_suffixes") or ())
        if draw_fault("full_score_rate") or problem.prompt.endswith(suffixes):
            return Score(1.0)
        suffixes = tuple(read_fault_value("zero_score_prompt_suffixes") or ())
        if draw_fault("zero_score_rate") or problem.prompt.endswith(suffixes):
            return Score(0.0)
        return super().score_completion(problem, completion)
