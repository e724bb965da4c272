from types import SimpleNamespace
from unittest.mock import patch

import numpy as np
import pytest
from msgspec.structs import replace

from rollex import ConfigError, RunSettings, create_screen
from rollex.learner.screen import Deviation, SeededScreen
from rollex.protocol.payloads import FinishReason, Generation
from rollex.protocol.run import PluginSpec
from tests.support.int8_models import create_policy_file
from tests.support.training import create_trainer, generate_samples

TRAINER = create_trainer()
SAMPLES = generate_samples(TRAINER.weights, range(20))


def create_sample(sample_id, **fields):
    record = replace(SAMPLES[0].record, sample_id=sample_id, worker_id=sample_id, **fields)
    return replace(SAMPLES[0], record=record)


def test_forgeries_are_selected_and_honest_samples_are_not():
    samples = list(SAMPLES)
    generations = [sample.generation for sample in SAMPLES]
    forgeries = [
        generations[10],
        replace(generations[1], log_probabilities=generations[1].log_probabilities - 0.3),
        replace(generations[2], token_ids=generations[2].token_ids + 24),
        Generation(np.zeros(99, np.uint32), np.zeros(99, np.float32), FinishReason.STOP),
        replace(generations[4], log_probabilities=generations[4].log_probabilities * 0 + 3e38),
    ]
    for index, generation in enumerate(forgeries):
        samples[index] = replace(samples[index], _generation=generation)
    screen = create_screen(SimpleNamespace(settings=RunSettings(), step=0), TRAINER.compute_logits)
    assert screen(samples) == [*range(5)]


def test_a_policy_without_gumbel_noise_is_refused():
    client = SimpleNamespace(settings=RunSettings(policy=PluginSpec("synthetic")))
    with pytest.raises(ConfigError, match="'synthetic' has no method draw_token_noise"):
        create_screen(client, TRAINER.compute_logits)


def test_a_claim_of_reexecuted_samples_costs_no_forward_pass():
    screen = SeededScreen(lambda samples: pytest.fail("the forward pass ran"))
    assert screen.select_suspects([create_sample(1, is_reexecuted=True)], 0) == []


def test_the_thresholds_follow_reexecuted_samples_and_ignore_forgeries():
    random = np.random.default_rng(0)

    def measure_deviations(samples):
        return [
            Deviation(*random.exponential(5, 3) + (1000 if sample.record.sample_id % 2 else 0))
            for sample in samples
        ]

    screen = SeededScreen(measure_deviations, honest_flag_rate=0.05)
    for first_id in range(0, 200_000, 2000):
        sample_ids = range(first_id, first_id + 400)
        samples = [create_sample(key, is_reexecuted=key % 10 == 0) for key in sample_ids]
        screen.select_suspects(samples, 1)
    samples = [create_sample(key) for key in range(10**6, 10**6 + 8000)]
    suspect_ids = np.array(screen.select_suspects(samples, 1))
    assert (suspect_ids % 2 == 1).sum() == 4000
    assert (suspect_ids % 2 == 0).sum() / 4000 == pytest.approx(0.05, abs=0.02)


def test_an_older_sample_may_deviate_more():
    screen = SeededScreen(lambda samples: [Deviation(0, 0.3, 0)] * len(samples))
    samples = [create_sample(version, version=version) for version in (0, 3)]
    assert screen.select_suspects(samples, 4) == [3]


def calibrate_screen(deviations, samples):
    """`deviations` maps each sample ID to the value of all three statistics."""
    screen = SeededScreen(lambda claim: [[deviations[s.record.sample_id]] * 3 for s in claim])
    for sample in samples:
        screen.select_suspects([create_sample(0), sample], 4)
    return screen


def test_neither_suspects_that_another_rank_withheld_nor_nan_raise_the_thresholds():
    samples = [create_sample(key, is_reexecuted=True, was_withheld=key > 60) for key in range(80)]
    screen = calibrate_screen([5.0] * 60 + [np.nan] + [10.0] * 19, samples)
    assert screen.select_suspects([create_sample(key) for key in (59, 60, 61)], 4) == [60, 61]


@pytest.mark.parametrize("growth_per_lag", [0, 4])
def test_the_thresholds_grow_with_lag_only_as_honest_deviations_do(growth_per_lag):
    honest = [5 * (1 + growth_per_lag * (key % 5)) for key in range(50)]
    deviations = honest + [factor * value for factor in (0.8, 1.3) for value in honest[:5]]
    samples = [create_sample(key, version=4 - key % 5, is_reexecuted=key < 50) for key in range(60)]
    screen = calibrate_screen(deviations, samples[:50])
    assert screen.select_suspects(samples[50:], 4) == [*range(55, 60)]


@pytest.mark.parametrize(("count", "lag", "expected"), [(100, 1, []), (300, 0, []), (300, 1, [0])])
def test_only_many_samples_above_lag_0_lower_the_thresholds(count, lag, expected):
    screen = calibrate_screen(
        [0.1, 0], [create_sample(1, version=4 - lag, is_reexecuted=True)] * count
    )
    assert screen.select_suspects([create_sample(0, version=3)], 4) == expected


@pytest.mark.parametrize(("large_gap_count", "expected_count"), [(15, 0), (40, 1)])
def test_logits_that_contradict_most_honest_samples_are_reported_once(
    large_gap_count, expected_count, caplog
):
    samples = [create_sample(key, is_reexecuted=True) for key in range(40)]
    calibrate_screen([14.0] * large_gap_count + [1.0] * 40, samples)
    assert caplog.text.count("input_ids") == expected_count


def test_the_initial_thresholds_allow_for_the_rounding_of_the_policy():
    deviations = [Deviation(0.7, 0.12, 0.45), Deviation(3.9, 3.9, 0.12)]
    samples = [create_sample(key, version=0) for key in range(2)]
    assert SeededScreen(lambda _: deviations).select_suspects(samples, 0) == [0, 1]
    spec = PluginSpec("int8", {"model": "absent", "policy_file": create_policy_file()})
    client = SimpleNamespace(settings=RunSettings(policy=spec), step=0)
    with patch("rollex.learner.screen.measure_samples", return_value=deviations):
        assert create_screen(client, None)(samples) == [1]


@pytest.mark.parametrize("calibration_count", [32, 160])
def test_few_reexecuted_samples_give_about_the_requested_flag_rate(calibration_count):
    random, flagged_count = np.random.default_rng(0), 0
    calibration = [create_sample(1, is_reexecuted=True)] * 32
    tested = [create_sample(0)] * 200
    for _ in range(200):
        screen = SeededScreen(lambda samples: random.exponential(5, (len(samples), 3)))
        for _ in range(calibration_count // 32):
            screen.select_suspects([tested[0], *calibration], 1)
        flagged_count += len(screen.select_suspects(tested, 1))
    assert flagged_count / 200**2 == pytest.approx(0.015, abs=0.006)
