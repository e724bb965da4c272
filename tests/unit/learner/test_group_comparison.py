"""Which samples `GroupComparison` withholds."""

import numpy as np
import pytest
from msgspec.structs import replace

from rollex.learner.batches import TrainingSample
from rollex.learner.group_comparison import GroupComparison
from rollex.protocol.batches import SampleRecord
from rollex.protocol.payloads import FinishReason, Generation
from rollex.protocol.run import SamplingParameters
from rollex.protocol.segments import Segment

RECORD = SampleRecord(0, 0, 0, 0, 0, 0, 0, b"", 0, 0, 0.0, False, 0)


def create_sample(sample_id, token_ids=(1, 2, 3), errors=0.0, **fields):
    """An honest log-probability depends on the tokens up to its own. `fields` are the record's."""
    record = replace(RECORD, **{"sample_id": sample_id, "worker_id": sample_id} | fields)
    values = (np.array(errors) - np.cumsum(token_ids)).astype(np.float32)
    tokens = np.array(token_ids, np.uint32)
    generation = Generation(tokens, values, FinishReason.STOP, record.segments)
    return TrainingSample(record, None, generation, b"")


def select_suspects(*samples):
    return sorted(GroupComparison().select_suspects(samples))


@pytest.mark.parametrize("errors", [(0.01, 0, 0), (0, -0.01, 0), (-3e38, 0, 0)])
def test_member_that_contradicts_a_majority_is_withheld(errors):
    honest = [create_sample(0), create_sample(1, (1, 2)), create_sample(2, (1, 7, 7))]
    assert select_suspects(*honest) == []
    assert select_suspects(create_sample(9, (1, 2, 5), errors), *honest) == [9]


def test_tie_withholds_both_sides_and_a_worker_has_one_vote():
    forged = [create_sample(sample_id, errors=0.1, worker_id=9) for sample_id in (1, 2)]
    assert select_suspects(create_sample(0), *forged) == [0, 1, 2]


def test_colluding_majority_is_withheld_once_the_honest_member_has_passed():
    comparison, forged = GroupComparison(), [create_sample(index, errors=0.1) for index in (1, 2)]
    assert comparison.select_suspects([create_sample(0), *forged]) == [0]
    assert comparison.select_suspects([create_sample(0, is_reexecuted=True), *forged]) == [1, 2]


@pytest.mark.parametrize(
    "fields",
    [
        {"version": 1},
        {"group_id": 1},
        {"token_ids": (1, 4, 3)},
        {"segments": (Segment(0, 2), Segment(1, 1))},
    ],
)
def test_tokens_with_other_inputs_are_not_compared(fields):
    assert select_suspects(create_sample(0), create_sample(1, errors=(0, 0, 0.5), **fields)) == []


def test_first_segment_is_compared_even_if_it_is_context():
    fields = {"segments": (Segment(0, 2), Segment(1, 1)), "context_token_count": 2}
    forged = create_sample(1, errors=(0, 0.5, 0), **fields)
    assert select_suspects(create_sample(0, is_reexecuted=True), forged) == [1]


def test_rounding_that_a_low_temperature_magnifies_is_tolerated():
    sampling = SamplingParameters(temperature=0.01)
    samples = [create_sample(index, errors=0.01 * index, sampling=sampling) for index in (0, 1)]
    assert select_suspects(*samples) == []


def test_tolerance_rises_to_the_noise_of_a_policy_with_few_reexecutions():
    comparison, random, withheld_counts = GroupComparison(), np.random.default_rng(0), []
    for _ in range(20):
        samples = [
            create_sample(index, errors=random.normal(0, 0.02, 3), group_id=index // 8)
            for index in range(256)
        ]
        while suspect_ids := comparison.select_suspects(samples):
            withheld_counts.append(len(suspect_ids))
            for index in suspect_ids:
                samples[index].record = replace(samples[index].record, is_reexecuted=True)
    assert max(withheld_counts) == 32
    assert sum(withheld_counts) < 100
    assert comparison.select_suspects([*samples, create_sample(999, errors=0.5)]) == [999]
