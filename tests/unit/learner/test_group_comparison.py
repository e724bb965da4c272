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


def test_later_segments_are_compared_while_their_versions_are_equal():
    segments = (Segment(0, 1), Segment(1, 2))
    honest = [create_sample(index, segments=segments) for index in range(2)]
    assert select_suspects(*honest, create_sample(9, errors=(0, 0.5, 0.5), segments=segments)) == [
        9
    ]
    skipping = create_sample(9, errors=(0, 0.5, 0.5), segments=(Segment(0, 1), Segment(2, 2)))
    assert select_suspects(*honest, skipping) == []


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
    # The first claim is withheld: until samples have passed, noise cannot be told from forgery.
    assert withheld_counts[0] == 249
    assert sum(withheld_counts[1:]) < 100 - 32
    assert comparison.select_suspects([*samples, create_sample(999, errors=0.5)]) == [999]


def test_every_contradicted_sample_of_a_large_claim_is_withheld():
    samples = [
        create_sample(index, errors=float(index % 8 < 3), group_id=index // 8)
        for index in range(256)
    ]
    assert select_suspects(*samples) == [index for index in range(256) if index % 8 < 3]


def test_majority_is_contested_unless_one_of_it_was_reexecuted():
    find_contradictions, minority = (
        GroupComparison().find_contradictions,
        create_sample(9, errors=1),
    )
    assert find_contradictions([create_sample(0), create_sample(1), minority]) == ([9], [0, 1])
    checked = create_sample(1, is_reexecuted=True)
    assert find_contradictions([create_sample(0), checked, minority]) == ([9], [])


@pytest.mark.parametrize(("noisy_group_count", "noisy_interval"), [(4, 1), (1000, 4), (1000, 1)])
def test_two_workers_cannot_keep_the_tolerance_raised(noisy_group_count, noisy_interval):
    comparison = GroupComparison()

    def create_group(group_id, errors, is_reexecuted=False):
        return [
            create_sample(
                8 * group_id + index,
                errors=error,
                group_id=group_id,
                is_reexecuted=is_reexecuted and bool(error),
            )
            for index, error in enumerate(errors + [0.0] * (8 - len(errors)))
        ]

    for group_id in range(20):
        is_noisy = group_id < noisy_group_count and group_id % noisy_interval == 0
        comparison.select_suspects(create_group(group_id, [0.09, -0.09] * is_noisy, True))
    assert sorted(comparison.select_suspects(create_group(20, [0.2] * 3))) == [160, 161, 162]
