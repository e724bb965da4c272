"""A key whose samples are mostly rejected, or whose scores are false, is throttled and listed."""

import pytest

from rollex.protocol.commands import Certainty, Outcome
from rollex.protocol.records import UndecidedCause
from tests.support.known_issues import mark_known_issue
from tests.support.voters import FIRST, SECOND, THIRD, Scenario

PASS, FAIL, DOUBTFUL, ERROR = Outcome
SAMPLE_COUNT = 120


def deliver_until_throttled(scenario, decide_check):
    """Return the number of samples, or None if the worker is never throttled."""
    for count in range(1, SAMPLE_COUNT):
        decide_check(count)
        if scenario.worker.throttle_level:
            return count
        scenario.consume()
        scenario.skip_reissue_wait()
        scenario.sample = scenario.submit_sample()
        scenario.take_samples(FIRST)
    return None


def abstain(scenario, outcome, host=FIRST):
    for _ in range(3 if outcome is ERROR else 1):
        scenario.take_samples(host)
        scenario.cast_vote(host, outcome)


@pytest.mark.parametrize(("is_audit", "outcome"), [(True, DOUBTFUL), (True, ERROR), (False, ERROR)])
def test_worker_whose_samples_are_all_rejected_is_throttled(is_audit, outcome):
    scenario = Scenario(False, "a")
    if is_audit:
        scenario = Scenario(True, "a")
        # On probation, rescores wait for the audits.
        scenario.submit_sample = lambda: scenario.volunteer.submit_samples(1)[0]
    assert deliver_until_throttled(scenario, lambda _: abstain(scenario, outcome))
    assert scenario.verification.undecided_checks and not scenario.state.bans
    assert scenario.state.totals.closed_task_count < scenario.worker.acknowledged_count / 6


@pytest.mark.parametrize("is_repaired", [False, True])
def test_only_verified_deliveries_end_the_throttle_for_rejections(is_repaired):
    scenario = Scenario(False, "a")
    assert deliver_until_throttled(scenario, lambda _: abstain(scenario, DOUBTFUL))
    scenario.advance_time_while_online(scenario.worker.throttled_until_ms / 1000)
    for _ in range(600):
        scenario.skip_reissue_wait()
        for lease in scenario.volunteer.request_grant(1).leases:
            scenario.volunteer.submit(lease)
            if is_repaired:
                scenario.cast_votes(FIRST, scenario.take_samples(FIRST), False)
                scenario.consume()
    assert bool(scenario.worker.throttle_level) != is_repaired


def test_worker_with_a_third_of_its_samples_rejected_is_not_throttled():
    scenario = Scenario(False, "a")

    def decide_check(count):
        return scenario.cast_vote(FIRST, PASS) if count % 3 else abstain(scenario, ERROR)

    assert not deliver_until_throttled(scenario, decide_check)
    assert not scenario.verification.undecided_checks


def test_doubts_of_one_host_of_two_throttle_nobody():
    scenario = Scenario(True)
    scenario.submit_sample = lambda: scenario.volunteer.submit_samples(1)[0]

    def decide_check(_count):
        scenario.cast_vote(FIRST, DOUBTFUL)
        scenario.cast_vote(SECOND, PASS)

    assert not deliver_until_throttled(scenario, decide_check)


@pytest.mark.parametrize("hosts", ["a", "abc"])
@pytest.mark.parametrize(
    ("claim", "certainty", "interval", "is_throttled"),
    [
        (2.0, Certainty.REPRODUCIBLE, 1, True),
        (2.0, Certainty.REPRODUCIBLE, 2, True),
        (2.0, Certainty.REPRODUCIBLE, 10, False),
        (2.0, Certainty.VARIABLE, 1, False),
        (0.0, Certainty.REPRODUCIBLE, 1, False),
    ],
    ids=["all", "half", "rare", "earlier rules", "too low"],
)
def test_frequent_claims_above_an_exact_score_throttle(
    hosts, claim, certainty, interval, is_throttled
):
    scenario = Scenario(False, hosts)

    def decide_check(count):
        for host in (FIRST, THIRD)[: len(hosts)]:
            scenario.cast_vote(host, PASS, certainty=certainty)
        scenario.volunteer.claimed_score = 1.0 if count % interval else claim

    assert bool(deliver_until_throttled(scenario, decide_check)) == is_throttled
    causes = [each.last_cause for each in scenario.verification.undecided_checks.values()]
    assert causes == [UndecidedCause.FALSE_SCORE] * is_throttled
    assert not scenario.state.bans


@pytest.mark.parametrize("claim", [2.0, None])
def test_false_claim_of_a_variable_score_gains_no_more_than_an_omitted_one(claim):
    scenario = Scenario(False, "abc", claim=claim)
    scenario.cast_vote(FIRST, PASS, certainty=Certainty.VARIABLE)
    assert scenario.reward is None
    scenario.take_and_vote(THIRD, PASS, certainty=Certainty.VARIABLE)
    assert scenario.reward == 1.0 and not scenario.verification.rescores


@mark_known_issue("an honest worker of an earlier release makes the same claims")
def test_constant_claims_above_a_score_that_is_not_reproducible_throttle():
    scenario = Scenario(False, "abc", claim=2.0)

    def decide_check(_count):
        for host in (FIRST, THIRD):
            scenario.cast_vote(host, PASS, certainty=Certainty.VARIABLE)

    assert deliver_until_throttled(scenario, decide_check)
