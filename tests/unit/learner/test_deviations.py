import math

import numpy as np
import pytest
from msgspec.structs import replace

from rollex import FinishReason, Generation, GenerationRequest, SamplingParameters
from rollex.learner.deviations import measure_deviation, measure_sample
from rollex.policies import tolerant
from tests.support.training import create_trainer, generate_samples

[TEMPLATE] = generate_samples(create_trainer().weights, [7])
RANDOM = np.random.default_rng(0)
# More than one block, with most of the mass on a few tokens, as in a language model.
LOGITS = RANDOM.permuted(np.tile(-1.6 * np.log(np.arange(1, 50_001)), (100, 1)), axis=1)
LOGITS = (LOGITS + RANDOM.normal(0, 0.5, LOGITS.shape)).astype(np.float32)
NUCLEUS = SamplingParameters(100, 0.8, top_p=0.8)


def create_sample(sampling, seed=TEMPLATE.record.seed):
    """Sample from `LOGITS` with the given parameters, under a lease with `NUCLEUS`."""
    request = GenerationRequest("", seed, sampling)
    steps = [tolerant.choose_token(request, position, row) for position, row in enumerate(LOGITS)]
    token_ids, values = np.array(steps).T
    generation = Generation(
        token_ids.astype(np.uint32), values.astype(np.float32), FinishReason.LENGTH
    )
    record = replace(TEMPLATE.record, sampling=NUCLEUS)
    return replace(TEMPLATE, record=record, _generation=generation)


HONEST = create_sample(NUCLEUS)


def measure_first_token(claimed_probability):
    """The trainer gives token 0 a probability of 0.2, and the noise favors it by a factor of 2."""
    values = np.log([claimed_probability], dtype=np.float32)
    generation = Generation(np.array([0], np.uint32), values, FinishReason.LENGTH)
    return measure_deviation(generation, np.log([[0.2, 0.8]]), np.log([[2.0, 1.0]]))


def test_the_corrected_margin_separates_drift_from_forgery():
    drifted, forged = measure_first_token(0.4), measure_first_token(0.2)
    assert drifted.margin == forged.margin == pytest.approx(np.log(2))
    assert drifted.corrected_margin == 0 < drifted.log_odds_gap
    assert forged.corrected_margin == pytest.approx(np.log(2))


def test_honest_sample_has_no_deviation_and_rows_of_the_prompt_are_ignored():
    logits = np.vstack([LOGITS[:3], LOGITS])
    assert measure_sample(tolerant, HONEST, logits) == (0, 0, 0)
    assert np.array_equal(logits[3:], LOGITS)


def test_drift_across_the_cutoff_of_top_p_gives_no_larger_margin_than_the_drift():
    drifted = LOGITS.copy()
    drifted[range(len(LOGITS)), LOGITS.argmax(axis=1)] -= 0.3
    request = GenerationRequest("", HONEST.record.seed, NUCLEUS)
    exact = tolerant.Tolerance(1e-6, 1e-6)
    assert tolerant.measure_errors(request, HONEST.generation, drifted, 0, exact).max() > 1
    assert measure_sample(tolerant, HONEST, drifted).margin < 0.31 / NUCLEUS.temperature


@pytest.mark.parametrize(
    "arguments",
    [(NUCLEUS, 8), (replace(NUCLEUS, top_p=1.0),), (replace(NUCLEUS, top_p=0.3),)],
    ids=["another seed", "larger top_p", "smaller top_p"],
)
def test_tokens_that_the_lease_would_not_yield_have_a_margin(arguments):
    deviation = measure_sample(tolerant, create_sample(*arguments), LOGITS)
    assert deviation.log_odds_gap == 0
    assert deviation.corrected_margin > 0.5


def test_tensor_with_a_graph_gives_the_deviation_of_the_equal_array():
    torch = pytest.importorskip("torch")
    tensor = torch.tensor(LOGITS, requires_grad=True).bfloat16()
    forged = create_sample(NUCLEUS, 8)
    expected = measure_sample(tolerant, forged, tensor.detach().float().numpy())
    assert measure_sample(tolerant, forged, tensor) == pytest.approx(expected, abs=1e-3)


def test_logits_that_exclude_a_claimed_token_give_an_infinite_deviation():
    masked = LOGITS.copy()
    masked[5, HONEST.generation.token_ids[5]] = -np.inf
    for logits in (masked, LOGITS[:, :10]):
        assert measure_sample(tolerant, HONEST, logits).margin == math.inf


@pytest.mark.parametrize("logits", [LOGITS[1:], LOGITS[None]])
def test_logits_of_a_wrong_shape_are_an_error(logits):
    with pytest.raises(ValueError, match="at least 100 positions"):
        measure_sample(tolerant, HONEST, logits)
