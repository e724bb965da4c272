import numpy as np
import pytest

from rollex.policies import tolerant
from rollex.policies.interface import Agreement, GenerationRequest
from rollex.protocol.payloads import FinishReason, Generation
from rollex.protocol.run import SamplingParameters

REQUEST = GenerationRequest("", 7, SamplingParameters(64, 1.0))
LOGITS = np.random.default_rng(0).normal(0, 2, (64, 100)).astype(np.float32)


def create_generation(token_ids, log_probabilities=None, finish_reason=FinishReason.LENGTH):
    values = np.zeros(len(token_ids)) if log_probabilities is None else log_probabilities
    return Generation(np.array(token_ids, np.uint32), np.array(values, np.float32), finish_reason)


def sample_steps(logits, request=REQUEST):
    steps = [tolerant.choose_token(request, position, row) for position, row in enumerate(logits)]
    return create_generation(*zip(*steps, strict=True))


def classify_generation(generation, logits=LOGITS, request=REQUEST):
    errors = tolerant.measure_errors(request, generation, logits)
    return tolerant.Tolerance().classify_errors(errors).agreement


def test_tokens_follow_the_softmax_at_the_temperature():
    request = GenerationRequest("", 2**63 - 1, SamplingParameters(temperature=2.0))
    probabilities = np.array([0.1, 0.2, 0.7])
    generation = sample_steps(np.tile(2 * np.log(probabilities), (5000, 1)), request)
    assert np.bincount(generation.token_ids) / 5000 == pytest.approx(probabilities, abs=0.02)
    assert np.exp(generation.log_probabilities) == pytest.approx(
        probabilities[generation.token_ids]
    )


@pytest.mark.parametrize(
    ("error", "temperature", "expected"),
    [
        (1e-4, 1.0, Agreement.MATCH),
        (1e-4, 0.01, Agreement.MATCH),
        (1e-2, 1.0, Agreement.DOUBTFUL),
        (1.0, 1.0, Agreement.MISMATCH),
    ],
)
def test_the_size_of_the_error_decides(error, temperature, expected):
    request = GenerationRequest("", 7, SamplingParameters(64, temperature))
    logits = LOGITS * np.float32(temperature)
    perturbed = logits + np.random.default_rng(1).normal(0, error, logits.shape).astype(np.float32)
    assert classify_generation(sample_steps(perturbed, request), logits, request) == expected


def test_a_near_tie_may_go_either_way():
    logits = -tolerant.draw_noise(REQUEST.seed, 0, 2).astype(np.float32)[None]
    generations = [sample_steps(logits + bias) for bias in np.eye(2, dtype=np.float32) * 1e-4]
    assert [generation.token_ids[0] for generation in generations] == [0, 1]
    assert {classify_generation(generation, logits) for generation in generations} == {
        Agreement.MATCH
    }


def test_true_log_probabilities_do_not_excuse_another_seed():
    reseeded = sample_steps(LOGITS, GenerationRequest("", 8, REQUEST.sampling))
    assert classify_generation(reseeded) == Agreement.MISMATCH


def test_a_numerical_failure_is_neither_a_pass_nor_a_ban():
    broken = LOGITS.copy()
    broken[5, 5] = np.nan
    assert classify_generation(sample_steps(LOGITS), broken) == Agreement.DOUBTFUL
    with pytest.raises(ValueError, match="position 5 are not finite"):
        sample_steps(broken)


@pytest.mark.parametrize(
    ("token_ids", "finish_reason", "expected"),
    [
        ([1, 0], "stop", None),
        ([1, 1, 0], "stop", None),
        ([1, 1, 1], "length", None),
        ([1, 1, 1, 0], "stop", "has 4 tokens"),
        ([10, 0], "stop", "outside the vocabulary"),
        ([0, 0], "stop", "continues after"),
        ([1, 1], "length", "without a stop token"),
        ([1, 1, 1], "stop", "finish_reason"),
    ],
)
def test_impossible_generations_are_named(token_ids, finish_reason, expected):
    generation = create_generation(token_ids, finish_reason=FinishReason(finish_reason))
    impossibility = tolerant.find_impossibility(generation, 3, 10, {0})
    assert impossibility is None if expected is None else expected in impossibility


def test_top_p_samples_the_renormalized_nucleus():
    request = GenerationRequest("", 1, SamplingParameters(top_p=0.7))
    probabilities = np.array([0.05, 0.3, 0.15, 0.5])
    generation = sample_steps(np.tile(np.log(probabilities), (5000, 1)), request)
    assert set(generation.token_ids) == {1, 3}
    assert (generation.token_ids == 1).mean() == pytest.approx(0.375, abs=0.02)


@pytest.mark.parametrize("temperature", [0.05, 1.0, 3.0])
@pytest.mark.parametrize(
    ("probabilities", "top_p"),
    [([0.5, 0.3, 0.2], 0.8), ([0.25] * 4, 0.5), ([0.5, 0.5], 1e-6), ([0.01] * 100, 0.9)],
)
def test_rounding_at_the_edge_of_the_nucleus_is_never_a_mismatch(probabilities, top_p, temperature):
    request = GenerationRequest("", 3, SamplingParameters(300, temperature, top_p))
    logits = np.tile(temperature * np.log(probabilities), (300, 1))
    offsets = np.random.default_rng(0).uniform(-1, 1, logits.shape)
    generation = sample_steps(logits + 0.0004 * offsets, request)
    assert (generation.token_ids != sample_steps(logits, request).token_ids).any()
    assert classify_generation(generation, logits, request) is Agreement.MATCH
    generation = sample_steps(logits + 0.045 * offsets, request)
    assert classify_generation(generation, logits, request) is Agreement.DOUBTFUL


@pytest.mark.parametrize("used_top_p", [0.1, 1.0])
def test_sampling_with_another_top_p_is_a_mismatch(used_top_p):
    used, leased = (
        GenerationRequest("", 7, SamplingParameters(top_p=top_p)) for top_p in (used_top_p, 0.6)
    )
    assert classify_generation(sample_steps(LOGITS, used), LOGITS, leased) is Agreement.MISMATCH


def test_noise_of_selected_tokens_equals_that_of_the_whole_vocabulary():
    token_ids = np.array([[0, 15, 16, 151_935], [99_999, 3, 3, 17]])
    expected = [tolerant.draw_noise(-5, step, 151_936)[row] for step, row in enumerate(token_ids)]
    assert np.array_equal(tolerant.draw_token_noise(-5, token_ids), expected)


@pytest.mark.parametrize("temperature", [1e-30, 1e-6, 1e-4, 1e-2])
@pytest.mark.parametrize("top_p", [1e-6, 0.5, 0.95, 0.9999, 1.0])
@pytest.mark.parametrize("runner_up_gap", [0.0, 0.0005, 0.05, 3.0])
def test_a_pasted_token_is_a_mismatch_at_a_low_temperature(temperature, top_p, runner_up_gap):
    request = GenerationRequest("", 3, SamplingParameters(1, temperature, top_p))
    logits = np.array([[0.0, -runner_up_gap, -1.0, -5.0]], np.float32)
    scaled = logits[0].astype(np.float64) / temperature
    pasted = create_generation([2], [scaled[2] - np.logaddexp.reduce(scaled)])
    assert classify_generation(pasted, logits, request) is Agreement.MISMATCH
    for drift in np.random.default_rng(0).uniform(-0.0004, 0.0004, (20, 1, 4)):
        honest = sample_steps(logits + drift, request)
        assert classify_generation(honest, logits, request) is Agreement.MATCH
