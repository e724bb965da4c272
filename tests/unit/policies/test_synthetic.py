import numpy as np
import pytest
import zstandard
from msgspec.structs import replace

from rollex.environments.synthetic import SyntheticEnvironment
from rollex.policies.exact import find_first_mismatch
from rollex.policies.interface import Agreement, GenerationRequest
from rollex.policies.synthetic import SyntheticPolicy, compute_answer_tokens
from rollex.protocol.manifests import Weights
from rollex.protocol.payloads import Payload, decode_payload, encode_payload
from rollex.protocol.run import SamplingParameters

POLICY = SyntheticPolicy(median_tokens=2000, sigma=0.5, min_tokens=1000, max_tokens=4000)
ENVIRONMENT = SyntheticEnvironment(problem_count=1000)
PROBLEMS = ENVIRONMENT.load_problems()
WEIGHTS = Weights(3, bytes(32), b"")
REQUESTS = [
    GenerationRequest(problem.prompt, seed, SamplingParameters(100_000))
    for seed, problem in enumerate(PROBLEMS)
]
GENERATIONS = POLICY.generate_tokens(WEIGHTS, REQUESTS)


def score_generation(problem, generation):
    return ENVIRONMENT.score_completion(problem, POLICY.decode_tokens(generation)).value


def test_the_plan_predicts_length_and_reward():
    plans = [POLICY.plan_sample(request, WEIGHTS.version) for request in REQUESTS]
    assert plans == [
        (len(generation.token_ids), score_generation(problem, generation))
        for problem, generation in zip(PROBLEMS, GENERATIONS, strict=True)
    ]
    lengths, outcomes = np.array(plans).T
    assert (lengths.min(), lengths.max()) == (1000, 4000)
    assert np.median(lengths) == pytest.approx(2000, rel=0.05)
    assert outcomes.mean() == pytest.approx(0.5, abs=0.05)


def test_max_tokens_of_the_request_clamps_the_length():
    request = replace(REQUESTS[0], sampling=SamplingParameters(4))
    assert POLICY.plan_sample(request, 0) == (4, False)


def test_payloads_are_valid_and_barely_compressible():
    payloads = [encode_payload(Payload(generation, 0.0)) for generation in GENERATIONS[:100]]
    assert (decode_payload(payloads[0]).generation.log_probabilities < 0).all()
    data = b"".join(payloads)
    assert len(zstandard.compress(data)) > 0.85 * len(data)


def test_verification_depends_on_the_weights_hash():
    for weights, expected in (
        (WEIGHTS, Agreement.MATCH),
        (replace(WEIGHTS, weights_hash=bytes(31) + b"1"), Agreement.MISMATCH),
    ):
        comparisons = POLICY.verify_tokens(weights, REQUESTS, GENERATIONS)
        assert {comparison.agreement for comparison in comparisons} == {expected}


def test_a_pasted_answer_earns_the_reward_and_mismatches_at_its_position():
    problem, honest = next(
        pair for pair in zip(PROBLEMS, GENERATIONS, strict=True) if not score_generation(*pair)
    )
    token_ids = np.concatenate([honest.token_ids[:-8], compute_answer_tokens(problem.prompt)])
    forged = replace(honest, token_ids=token_ids)
    assert score_generation(problem, forged) == 1
    assert find_first_mismatch(forged, honest) == len(token_ids) - 8
