"""False log-probabilities that the group comparison misses."""

from rollex.learner.group_comparison import GroupComparison
from rollex.protocol.segments import Segment
from tests.support.known_issues import mark_known_issue
from tests.unit.learner.test_group_comparison import create_sample, select_suspects


@mark_known_issue("no other member has these tokens on these versions")
def test_sample_that_alone_switches_versions_after_one_token_is_compared():
    forged = create_sample(9, errors=(0, 0.5, 0.5), segments=(Segment(0, 1), Segment(1, 2)))
    assert select_suspects(create_sample(0), create_sample(1), forged) == [9]


@mark_known_issue("two samples cannot be told from two honest ones with opposite errors")
def test_raised_tolerance_does_not_hide_an_error_from_a_single_other_worker():
    comparison = GroupComparison()
    comparison.select_suspects(
        [
            create_sample(index, errors=0.09 * (-1) ** index, is_reexecuted=True)
            for index in range(2)
        ]
    )
    assert comparison.select_suspects([create_sample(2), create_sample(3, errors=0.2)])
