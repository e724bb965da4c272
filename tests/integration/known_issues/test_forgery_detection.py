"""False log-probabilities that the group comparison does not select for re-execution."""

from rollex.learner.group_comparison import GroupComparison
from rollex.protocol.segments import Segment
from tests.support.known_issues import mark_known_issue
from tests.unit.learner.test_group_comparison import create_sample, select_suspects


@mark_known_issue("only the first segment is compared")
def test_sample_with_a_first_segment_of_one_token_is_compared():
    segments = (Segment(0, 1), Segment(1, 2))
    honest = [create_sample(index, segments=segments) for index in range(2)]
    forged = create_sample(9, errors=(0, 0.5, 0.5), segments=segments)
    assert select_suspects(*honest, forged) == [9]


@mark_known_issue("they cannot be told from honest machines with that much noise")
def test_workers_that_deliver_a_quarter_of_the_samples_cannot_raise_the_tolerance():
    comparison = GroupComparison()

    def create_group(group_id, errors, is_reexecuted):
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
        comparison.select_suspects(create_group(group_id, [0.09, -0.09], True))
    assert comparison.select_suspects(create_group(20, [0.2], False)) == [160]
