"""Measure what the group comparison detects, and what prefix audits detect and cost."""

import argparse
import time

import numpy as np
import torch
from huggingface_cheats import quantize_weights
from huggingface_margins import export_version
from msgspec.structs import replace
from transformers import AutoModelForCausalLM

from rollex.environments.math_problems import MathEnvironment
from rollex.learner.batches import TrainingSample
from rollex.learner.group_comparison import GroupComparison
from rollex.policies.huggingface import HuggingFacePolicy
from rollex.policies.interface import Agreement, GenerationRequest
from rollex.protocol.batches import SampleRecord
from rollex.protocol.payloads import FinishReason, Generation
from rollex.protocol.run import SamplingParameters

GROUP_SIZE = 8
# Members of each group that are forged, one at a time.
FORGED_INDEXES = (0, 1, 2)
SAMPLING = SamplingParameters(max_tokens=32, temperature=0.8)


def select_suspects(generations):
    record = SampleRecord(0, 0, 0, 0, 0, 0, 0, b"", 0, 0, 0.0, False, 0, sampling=SAMPLING)
    samples = [
        TrainingSample(replace(record, sample_id=index, worker_id=index), None, generation, b"")
        for index, generation in enumerate(generations)
    ]
    return GroupComparison().select_suspects(samples)


def print_detection_rates(policy, weights, groups):
    honest_groups = [policy.generate_tokens(weights, requests) for requests in groups]
    withheld_count = sum(len(select_suspects(generations)) for generations in honest_groups)
    print(f"Honest samples withheld: {withheld_count} of {GROUP_SIZE * len(groups)}")
    print("| Forgery | Group of 4 | Group of 8 | Prefix of 1 | Prefix of 8 | Prefix of 32 |")
    for label, used_weights, seed_offset in (
        ("8-bit weights", quantize_weights(weights), 0),
        ("another seed", weights, 10**6),
    ):
        rows = []
        for requests, honest in zip(groups, honest_groups, strict=True):
            used = [
                replace(requests[i], seed=requests[i].seed + seed_offset) for i in FORGED_INDEXES
            ]
            for index, forged in enumerate(policy.generate_tokens(used_weights, used)):
                members = [*honest[:index], forged, *honest[index + 1 :]]
                comparisons = [
                    policy.start_replay(requests[index], forged).check_segment(weights, count)
                    for count in np.minimum((1, 8, 32), len(forged.token_ids)).tolist()
                ]
                rows.append(
                    [index in select_suspects(members[:size]) for size in (4, GROUP_SIZE)]
                    + [comparison.agreement is not Agreement.MATCH for comparison in comparisons]
                )
        print(f"| {label} |", *(f"{share:.0%} |" for share in np.mean(rows, axis=0)), flush=True)


def print_audit_times(policy, weights, requests, token_counts=(1, 32, 128, 512, 2000)):
    """The time does not depend on which tokens are claimed."""
    length = max(token_counts)
    token_ids = np.full(length, 1000, np.uint32)
    claimed = Generation(token_ids, np.zeros(length, np.float32), FinishReason.LENGTH)
    prompt_length = np.mean([len(policy.encode_prompt(request.prompt)) for request in requests])
    print(f"| Tokens checked, after a prompt of {prompt_length:.0f} | CPU seconds |")
    for token_count in token_counts:
        started_at = time.process_time()
        for request in requests:
            long_request = replace(request, sampling=SamplingParameters(length))
            policy.start_replay(long_request, claimed).check_segment(weights, token_count)
        duration_s = (time.process_time() - started_at) / len(requests)
        print(f"| {token_count} | {duration_s:.2f} |", flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("problems", help="a GSM8K file")
    parser.add_argument("--model", default="HuggingFaceTB/SmolLM2-135M-Instruct")
    parser.add_argument("--count", type=int, default=24)
    arguments = parser.parse_args()
    torch.set_num_threads(1)
    policy = HuggingFacePolicy(arguments.model)
    model = AutoModelForCausalLM.from_pretrained(arguments.model, use_safetensors=True)
    weights = export_version(model)
    problems = MathEnvironment(arguments.problems).load_problems()[: arguments.count]
    groups = [
        [GenerationRequest(p.prompt, GROUP_SIZE * index + i, SAMPLING) for i in range(GROUP_SIZE)]
        for index, p in enumerate(problems)
    ]
    print_detection_rates(policy, weights, groups)
    print_audit_times(policy, weights, [requests[0] for requests in groups[:4]])
