"""The sampler draws from the softmax, and the screen's noise predicts its choice."""

import numpy as np
import pytest

from rollex.policies.int8 import sampling
from rollex.protocol.run import SamplingParameters

LOGITS = np.log(np.array([0.02, 0.4, 0.08, 0.3, 0.2], np.float32))


def sample_rows(logits, seeds, **options):
    count = len(logits)
    draws = sampling.create_draws(seeds, range(count), [SamplingParameters(**options)] * count)
    return sampling.sample_tokens(logits, draws)


@pytest.mark.parametrize(
    ("options", "weights"),
    [
        ({}, [2, 40, 8, 30, 20]),
        ({"temperature": 0.5}, [4, 1600, 64, 900, 400]),
        ({"top_p": 0.71}, [0, 40, 0, 30, 20]),
        ({"top_p": 0.69}, [0, 40, 0, 30, 0]),
        ({"temperature": 1e-300}, [0, 1, 0, 0, 0]),
    ],
)
def test_frequencies_follow_the_distribution(options, weights):
    count = 10_000
    token_ids = sample_rows(np.tile(LOGITS, (count, 1)), 7, **options)[:, 0]
    expected = count * np.array(weights) / sum(weights)
    assert (np.abs(np.bincount(token_ids, minlength=5) - expected) <= 4 * np.sqrt(expected)).all()


def test_log_probabilities_ignore_top_p():
    results = sample_rows(np.tile(LOGITS, (100, 1)), 7, top_p=0.8)
    actual = sampling.compute_log_probabilities(results)
    assert actual == pytest.approx(LOGITS[results[:, 0]], abs=1e-5)


@pytest.mark.parametrize("seed", [2**64 - 1, np.arange(200, dtype=np.uint64) << np.uint64(55)])
def test_token_has_the_largest_sum_of_logit_and_noise(seed):
    logits = np.random.default_rng(0).normal(0, 2, (200, 1000)).astype(np.float32)
    noise = sampling.draw_token_noise(seed, np.tile(np.arange(1000), (200, 1)))
    assert np.array_equal(sample_rows(logits, seed)[:, 0], (logits + noise).argmax(-1))


def test_variates_are_exponential_in_both_tails_and_independent():
    keys = sampling.derive_noise_keys(0, np.arange(20))
    variates = sampling.draw_exponentials(keys[:, None], np.arange(150_000))
    for threshold in (1e-5, 1e-3, 0.28, 0.3, 1, 5, 10):
        share = -np.expm1(-threshold)
        deviation = np.sqrt(share * (1 - share) / variates.size)
        assert (variates < threshold).mean() == pytest.approx(share, abs=4 * deviation)
    for shifted in (np.roll(variates, 1, 0), np.roll(variates, 1, 1)):
        assert abs(np.corrcoef(variates.ravel(), shifted.ravel())[0, 1]) < 0.003
