"""When `PrefixBudget` allows a prefix audit, and how long the prefix is."""

from random import Random

import pytest

from rollex.protocol.commands import Checks
from rollex.protocol.run import Problem
from rollex.protocol.samples import Sample
from rollex.protocol.segments import Segment
from rollex.verifier.prefixes import MIN_TOKEN_COUNT, TIME_RATIO, PrefixBudget


def create_sample(token_count=2000, **fields):
    return Sample(1, 0, 0, 0, 0, 0, 0, 0, token_count=token_count, **fields)


def create_budget(token_count=2000, prompt="prompt", audits_per_ten_samples=1, spare_s=10.0):
    budget, sample = PrefixBudget([Problem(prompt, None)], Random(0)), create_sample(token_count)
    for _ in range(100):
        audits = [sample] * audits_per_ten_samples
        budget.record_checks(Checks([sample] * 10, audits, len(audits)), 10)
    budget.record_spare_time(spare_s)
    return budget


def test_prefix_audits_get_time_in_proportion_to_spare_audits():
    budget, count = create_budget(spare_s=10 / TIME_RATIO), 1
    budget.start_audit(create_sample())
    assert not budget.is_audit_due
    budget.end_audit(0.5)
    while budget.is_audit_due:
        budget.start_audit(create_sample())
        count += 1
    assert count == 20


@pytest.mark.parametrize(
    "options",
    [{"spare_s": 0}, {"token_count": 23}, {"prompt": "four" * 2000}, {"audits_per_ten_samples": 6}],
)
def test_no_prefix_audit_without_spare_time_or_where_whole_audits_are_better(options):
    assert not create_budget(**options).is_audit_due


def test_no_prefix_audit_starts_while_drawn_audits_may_be_waiting():
    budget, audits = create_budget(), [create_sample()] * 2
    budget.record_checks(Checks([], audits, spare_count=0), 2)
    budget.record_checks(Checks([], []), 0)
    assert not budget.is_audit_due
    budget.record_checks(Checks([], audits, spare_count=1), 2)
    assert budget.is_audit_due


def test_prefix_can_have_any_length_but_only_one_version():
    budget, sample = create_budget(), create_sample(segments=(Segment(0, 500), Segment(1, 1500)))
    lengths = [budget.start_audit(sample) for _ in range(2000)]
    assert (min(lengths), max(lengths)) == (MIN_TOKEN_COUNT, 500)
    assert sum(lengths) / len(lengths) < 50
