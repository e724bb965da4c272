"""A host that keeps confirming an account's refuted scores is named, and needs a second vote."""

import random

import pytest

from rollex.admin.voters import list_voter_problems
from rollex.protocol.commands import Certainty, ClearVoter, Outcome, ReportVerdicts, Verdict
from tests.support.exchange import check_invariants
from tests.support.voters import FIRST, Scenario, get_verifier_id


def create_scenario():
    scenario = Scenario(False, "abc", standby_hosts="bc")
    scenario.cast_vote(FIRST, Outcome.PASS)
    report_scores(scenario, "bc", lambda _: 1.0)
    scenario.consume()
    return scenario


def report_scores(scenario, hosts, get_score, detail="scored"):
    for host in hosts:
        terms = False, Outcome.PASS, get_score(host), detail
        samples = scenario.take_samples(host)
        verdicts = [Verdict(s.sample_id, *terms, certainty=Certainty.VARIABLE) for s in samples]
        if verdicts:
            scenario.apply(ReportVerdicts(host, get_verifier_id(host), verdicts))


def train_on_claim(scenario, get_score, volunteer=None, detail="scored"):
    """Return the rewards that are sealed after the first host's vote, and after the others'."""
    scenario.submit_sample(volunteer)
    report_scores(scenario, "a", get_score)
    early_rewards = [sample.reward for sample in scenario.consume()]
    report_scores(scenario, "bc", get_score, detail)
    late_rewards = [sample.reward for sample in scenario.consume()]
    scenario.publish()
    check_invariants(scenario.state)
    return early_rewards, late_rewards


def get_lenient_score(host):
    return float(host == FIRST)


def test_lenient_host_stops_deciding_for_one_account_and_is_named():
    scenario = create_scenario()
    results = [train_on_claim(scenario, get_lenient_score) for _ in range(16)]
    assert results == [([1.0], [])] * 8 + [([], [0.0])] * 8
    [problem] = list_voter_problems(scenario.status)
    assert "host a keeps confirming" in problem and scenario.worker.account in problem
    # The host may be sound, and the account's programs may detect it.
    assert scenario.verification.excluded_host is None
    assert train_on_claim(scenario, lambda _: 1.0) == ([], [1.0])
    other = scenario.add_volunteer()
    other.claimed_score = 1.0
    assert train_on_claim(scenario, lambda _: 1.0, other) == ([1.0], [])
    scenario.apply(ClearVoter(FIRST))
    assert train_on_claim(scenario, lambda _: 1.0) == ([1.0], [])
    assert not list_voter_problems(scenario.status)


@pytest.mark.parametrize("success_rate", [0.2, 0.5, 0.8])
def test_flaky_programs_have_no_host_distrusted(success_rate):
    scenario, rng = create_scenario(), random.Random(0)
    for _ in range(300):
        scores = {host: float(rng.random() < success_rate) for host in "abc"}
        early_rewards, _ = train_on_claim(scenario, scores.get)
        assert bool(early_rewards) == bool(scores[FIRST])
    assert not list_voter_problems(scenario.status)


def test_timeouts_of_slow_standbys_have_no_host_distrusted():
    scenario = create_scenario()
    for _ in range(20):
        assert train_on_claim(scenario, get_lenient_score, detail="timeout") == ([1.0], [])
    assert not list_voter_problems(scenario.status)
