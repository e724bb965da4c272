"""One host's errors, wrong results or silence ban nobody, set no reward and block no check."""

import pytest
from msgspec.structs import replace

from rollex.protocol.batches import CommittedBatch
from rollex.protocol.commands import (
    Certainty,
    ClearVoter,
    CommitBatch,
    EndRun,
    Outcome,
    PrepareBatch,
    RetireVoter,
)
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.samples import SampleState
from tests.support.exchange import Harness, check_invariants
from tests.support.voters import FIRST, SECOND, THIRD, Scenario

PASS, FAIL, DOUBTFUL, ERROR = Outcome
each_kind = pytest.mark.parametrize("is_audit", [False, True], ids=["rescore", "audit"])


def outvote_first_host(scenario):
    scenario.cast_vote(FIRST, FAIL)
    scenario.take_and_vote(SECOND, PASS)
    scenario.take_and_vote(THIRD, PASS)


@each_kind
@pytest.mark.parametrize(
    ("outcome", "hosts"), [(ERROR, "ab"), (ERROR, "abc"), (DOUBTFUL, "abc"), (FAIL, "abc")]
)
def test_other_hosts_pass_a_check_at_no_cost_to_the_worker(is_audit, outcome, hosts):
    scenario = Scenario(is_audit, hosts)
    scenario.cast_vote(FIRST, outcome)
    assert not scenario.take_samples(FIRST)
    for host in hosts[1:2] if outcome is ERROR else hosts[1:]:
        assert scenario.sample_state is SampleState.ACKNOWLEDGED
        scenario.take_and_vote(host, PASS)
    assert scenario.sample_state is SampleState.VERIFIED
    assert scenario.worker.trust == scenario.trust


@each_kind
@pytest.mark.parametrize("hosts", ["a", "ab", "abc"])
def test_ban_takes_two_hosts_unless_the_cell_has_one(is_audit, hosts):
    scenario = Scenario(is_audit, hosts)
    scenario.cast_vote(FIRST, FAIL)
    if len(hosts) > 1:
        assert not scenario.state.bans and scenario.status.suspected_worker_count == 1
        scenario.take_and_vote(SECOND, FAIL)
    assert scenario.sample_state is SampleState.EXCLUDED
    assert scenario.state.bans[0].evidence.sample.signature
    assert not scenario.verification.suspicions


@each_kind
def test_no_restart_process_or_absence_lets_a_host_confirm_its_own_vote(is_audit):
    scenario = Scenario(is_audit)
    scenario.cast_vote(FIRST, FAIL)
    for name in ("a", "a1", "a2"):
        scenario.advance_while_polling(700, [name])
        assert not scenario.take_samples(name)
        scenario.cast_vote(name, FAIL)
    assert not scenario.state.bans and scenario.status.blocked_check_count == 1
    scenario.take_and_vote("b1", FAIL)
    assert not scenario.state.bans
    scenario.take_and_vote("a2", FAIL)
    assert scenario.state.bans


def test_peer_that_has_never_polled_counts_as_a_voter():
    harness = Harness()
    harness.add_volunteer().submit_samples(1)
    harness.report_verdicts(harness.take_checks(peers=["other"]).rescores, False, FAIL)
    assert harness.verification.suspicions and not harness.state.bans


def test_vote_of_a_host_that_the_cell_does_not_know_has_no_effect():
    scenario = Scenario(False, "a")
    scenario.cast_vote("z", FAIL)
    assert not scenario.verification.suspicions and not scenario.state.bans


@each_kind
@pytest.mark.parametrize(
    "outcomes", [(FAIL, PASS), (FAIL, DOUBTFUL), (DOUBTFUL, PASS), (DOUBTFUL, DOUBTFUL)]
)
def test_two_hosts_that_do_not_agree_drop_the_sample_and_ban_nobody(is_audit, outcomes):
    scenario = Scenario(is_audit)
    scenario.cast_vote(FIRST, outcomes[0])
    scenario.take_and_vote(SECOND, outcomes[1])
    assert scenario.sample_state is SampleState.REJECTED and not scenario.state.bans
    assert scenario.worker.probation_remaining == (is_audit or FAIL in outcomes)
    expected_count = int(outcomes == (FAIL, PASS))
    assert [voter.unresolved_count for voter in scenario.status.voters] == [expected_count] * 2


@each_kind
def test_payload_on_which_two_hosts_only_have_errors_does_not_wait_for_the_third(is_audit):
    scenario = Scenario(is_audit, "abc")
    scenario.advance_while_polling(6, "ab", renewing_name=FIRST)
    scenario.cast_vote(FIRST, ERROR)
    for host in "babab":
        assert scenario.sample_state is SampleState.ACKNOWLEDGED
        scenario.take_and_vote(host, ERROR)
    assert scenario.sample_state is SampleState.REJECTED


@pytest.mark.parametrize("claim", [None, 0.0, 0.5])
def test_score_without_an_equal_claim_is_the_one_on_which_two_hosts_agree(claim):
    scenario = Scenario(False, "abc", claim)
    scenario.cast_vote(FIRST, PASS, 1.0)
    scenario.take_and_vote(SECOND, PASS, 0.5)
    assert scenario.reward is None
    scenario.take_and_vote(THIRD, PASS, 0.5)
    assert (scenario.sample_state, scenario.reward) == (SampleState.VERIFIED, 0.5)
    assert scenario.verification.excluded_host == FIRST


@pytest.mark.parametrize("claim", [None, 1.0])
def test_host_that_alone_reports_a_score_as_subjective_sets_no_reward(claim):
    scenario = Scenario(False, "abc", claim)
    for _ in range(2):
        scenario.cast_vote(FIRST, PASS, -7.0, certainty=Certainty.SUBJECTIVE)
        for host in (SECOND, THIRD):
            scenario.take_and_vote(host, PASS, 1.0)
        assert scenario.reward == 1.0
        scenario.sample = scenario.submit_sample()


def test_one_vote_decides_for_a_scorer_that_two_hosts_have_reported_as_subjective():
    scenario = Scenario(False, "abc")
    scenario.cast_vote(FIRST, PASS, 0.3, certainty=Certainty.SUBJECTIVE)
    scenario.take_and_vote(SECOND, PASS, 0.4, certainty=Certainty.SUBJECTIVE)
    assert scenario.reward == 0.3
    for encoded_environment, expected_reward in ((b"", 0.5), (b"another scorer", None)):
        scenario.sample = scenario.submit_sample()
        scenario.state.samples[scenario.sample.sample_id].encoded_environment = encoded_environment
        scenario.take_and_vote(THIRD, PASS, 0.5, certainty=Certainty.SUBJECTIVE)
        assert scenario.reward == expected_reward


@each_kind
def test_lenient_host_does_not_protect_a_forger_that_another_has_found(is_audit):
    scenario = Scenario(is_audit, "abc")
    scenario.cast_vote(FIRST, FAIL)
    scenario.take_and_vote(SECOND, PASS)
    scenario.take_and_vote(THIRD, FAIL)
    assert scenario.state.bans and scenario.verification.excluded_host == SECOND


@each_kind
def test_outvoted_host_gets_no_first_vote_until_it_is_cleared(is_audit):
    scenario = Scenario(is_audit, "abc")
    outvote_first_host(scenario)
    scenario.sample = scenario.submit_sample()
    scenario.advance_while_polling(10, [FIRST])
    assert not scenario.take_samples(FIRST) and scenario.status.blocked_check_count == 1
    scenario.cast_vote(FIRST, PASS)
    assert scenario.sample_state is SampleState.ACKNOWLEDGED

    scenario.apply(ClearVoter(FIRST))
    scenario.sample = scenario.submit_sample(scenario.add_volunteer())
    scenario.take_and_vote(FIRST, PASS)
    assert scenario.sample_state is SampleState.VERIFIED
    assert not any(voter.outvoted_count for voter in scenario.status.voters)


def test_at_most_one_host_is_excluded_and_the_next_run_remembers_it():
    scenario = Scenario(False, "abc")
    outvote_first_host(scenario)
    scenario.sample = scenario.submit_sample()
    for host, outcome in ((SECOND, FAIL), (THIRD, PASS), (FIRST, PASS)):
        scenario.take_and_vote(host, outcome)
    scenario.apply(EndRun(bytes(16), None))
    voters = [(voter.is_excluded, voter.outvoted_count) for voter in scenario.status.voters]
    assert voters == [(True, 1), (False, 1), (False, 0)]


@pytest.mark.parametrize("variable_host", "abc")
def test_result_that_may_not_repeat_excludes_no_host(variable_host):
    scenario = Scenario(False, "abc", claim=None)
    for host, reward in zip("abc", (0.0, 1.0, 1.0), strict=True):
        scenario.cast_vote(host, PASS, reward, certainty=Certainty(host == variable_host))
    assert (scenario.reward, scenario.verification.excluded_host) == (1.0, None)


@each_kind
def test_standby_takes_disputes_and_first_votes_only_without_another_host(is_audit):
    scenario = Scenario(is_audit, "abc", standby_hosts="bc")
    other = scenario.submit_sample(scenario.add_volunteer())
    scenario.advance_while_polling(60, renewing_name=FIRST)
    assert not scenario.take_samples(SECOND)
    scenario.cast_vote(FIRST, FAIL)
    assert scenario.take_samples(SECOND) == [scenario.sample]
    scenario.advance_while_polling(6, "bc", renewing_name=SECOND)
    assert scenario.take_samples(THIRD) == [other]


@each_kind
def test_standby_replaces_a_host_that_polls_and_makes_no_progress(is_audit):
    scenario = Scenario(is_audit, "ab", standby_hosts="b")
    other = scenario.submit_sample(scenario.add_volunteer())
    scenario.advance_while_polling(4)
    assert scenario.take_samples(SECOND) == [other, scenario.sample]


@each_kind
def test_standby_replaces_a_host_until_it_reports_something_other_than_an_error(is_audit):
    scenario = Scenario(is_audit, "ab", standby_hosts="b")
    scenario.spend_repeat_budget()
    others = [scenario.submit_sample(scenario.add_volunteer()) for _ in range(4)]
    scenario.cast_vote(FIRST, ERROR)
    assert others[0] in scenario.take_samples(SECOND, 2)
    scenario.cast_votes(FIRST, scenario.take_samples(FIRST, 1), is_audit)
    assert others[3] not in scenario.take_samples(SECOND)
    assert others[3] in scenario.take_samples(FIRST)


@each_kind
@pytest.mark.parametrize("retired_host", "ab")
@pytest.mark.parametrize("outcome", [PASS, FAIL])
def test_retired_host_is_not_awaited_and_the_other_votes_again(is_audit, retired_host, outcome):
    scenario = Scenario(is_audit)
    scenario.cast_vote(FIRST, FAIL)
    scenario.apply(RetireVoter(retired_host))
    check_invariants(scenario.state)
    assert scenario.verification.suspicions and not scenario.state.bans
    scenario.take_and_vote(FIRST if retired_host == SECOND else SECOND, outcome)
    expected_state = SampleState.VERIFIED if outcome is PASS else SampleState.EXCLUDED
    assert scenario.sample_state is expected_state
    with pytest.raises(RefusedError, match=Reason.FORBIDDEN):
        scenario.take_samples(retired_host)
    assert len(scenario.status.voters) == 1
    scenario.apply(ClearVoter(retired_host))
    scenario.take_samples(retired_host)
    assert len(scenario.status.voters) == 2


@each_kind
def test_vote_from_before_a_repair_does_not_agree_with_the_next_faulty_host(is_audit):
    scenario = Scenario(is_audit, "abc")
    scenario.cast_vote(FIRST, FAIL)
    scenario.apply(ClearVoter(FIRST))
    for host, outcome in ((SECOND, FAIL), (FIRST, PASS), (THIRD, PASS)):
        assert scenario.verification.suspicions
        scenario.take_and_vote(host, outcome)
    assert scenario.sample_state is SampleState.VERIFIED


@pytest.mark.parametrize("command_type", [RetireVoter, ClearVoter])
def test_unknown_host_is_refused(command_type):
    with pytest.raises(RefusedError, match=Reason.NOT_FOUND):
        Scenario(False).apply(command_type("z"))


def submit_verified_samples(scenario, count):
    """Decide the scenario's sample and `count` more, and make the next one its sample."""
    samples = [scenario.sample, *(scenario.submit_sample() for _ in range(count))]
    scenario.cast_votes(FIRST, samples, scenario.is_audit)
    scenario.sample = scenario.submit_sample()
    return samples


@each_kind
@pytest.mark.parametrize("outcome", [PASS, FAIL])
def test_vote_for_a_ban_holds_every_unconsumed_sample_of_the_worker(is_audit, outcome):
    scenario = Scenario(is_audit, "abc")
    samples = [*submit_verified_samples(scenario, 2), scenario.sample]
    claimed_ids = scenario.claim_samples(2, allow_partial=True)[0]
    assert scenario.state.state_counts[SampleState.CLAIMED] == 2

    scenario.take_and_vote(FIRST, FAIL)
    assert not scenario.seal_samples(claimed_ids).samples and not scenario.consume()
    for host in (SECOND, THIRD):
        scenario.cast_vote(host, outcome)
    expected_state = SampleState.VERIFIED if outcome is PASS else SampleState.EXCLUDED
    assert set(map(scenario.get_sample_state, samples)) == {expected_state}


@each_kind
@pytest.mark.parametrize("outcome", [PASS, DOUBTFUL, ERROR])
def test_hold_lasts_until_the_third_host_has_voted(is_audit, outcome):
    scenario = Scenario(is_audit, "abc")
    submit_verified_samples(scenario, 2)
    scenario.take_and_vote(FIRST, FAIL)
    scenario.take_and_vote(SECOND, outcome)
    assert not scenario.consume()
    scenario.take_and_vote(THIRD, FAIL)
    assert scenario.state.bans[0].excluded_count == 4


@each_kind
def test_vote_for_a_ban_refuses_the_commit_of_a_prepared_batch(is_audit):
    scenario = Scenario(is_audit)
    [earlier] = submit_verified_samples(scenario, 0)
    request = scenario.create_seal_request(scenario.claim_samples()[0])
    assert scenario.apply(PrepareBatch(request)).sample_ids == [earlier.sample_id]
    scenario.cast_vote(FIRST, FAIL)
    with pytest.raises(RefusedError, match="suspected"):
        scenario.apply(CommitBatch(CommittedBatch(request.batch_id, (0,), 1)))


@each_kind
def test_vote_for_a_ban_reopens_a_check_that_another_host_has_passed_meanwhile(is_audit):
    scenario = Scenario(is_audit, "abc")
    scenario.advance_while_polling(4)
    scenario.take_and_vote(SECOND, PASS)
    claimed_ids, signed = scenario.claim_samples()[0], scenario.sample
    assert claimed_ids
    scenario.cast_votes(FIRST, [replace(signed, seed=0)], is_audit, FAIL)
    assert not scenario.seal_samples(claimed_ids).samples

    assert [sample.seed for sample in scenario.take_samples(THIRD)] == [signed.seed]
    scenario.cast_vote(THIRD, FAIL)
    assert scenario.state.bans[0].evidence.sample.seed == signed.seed


@each_kind
def test_pending_vote_for_a_ban_stops_only_the_leases_of_its_worker(is_audit):
    scenario = Scenario(is_audit)
    scenario.cast_vote(FIRST, FAIL)
    assert not scenario.volunteer.request_grant(1).leases
    scenario.advance_while_polling(60)
    assert scenario.add_volunteer().request_grant(1).leases


@each_kind
def test_dispute_is_assigned_before_older_checks(is_audit):
    scenario = Scenario(is_audit)
    scenario.submit_sample(scenario.add_volunteer())
    scenario.advance_time(1)
    scenario.cast_vote(FIRST, FAIL)
    assert scenario.take_samples(SECOND, 1) == [scenario.sample]


def crash_with_check(scenario, name, online_names):
    """Return whether the process got the check before it timed out."""
    scenario.poll_checks(name)
    scenario.advance_while_polling(4, [name, *online_names])
    has_check = bool(scenario.take_samples(name))
    scenario.advance_while_polling(6, online_names)
    check_invariants(scenario.state)
    return has_check


@each_kind
def test_host_that_keeps_crashing_abstains_and_the_others_decide(is_audit):
    scenario = Scenario(is_audit, "abc")
    scenario.advance_while_polling(6, "bc")
    takes = [crash_with_check(scenario, f"a{index}", "bc") for index in range(8)]
    assert takes == [True] * 4 + [False] * 4
    assert crash_with_check(scenario, "b1", "c")
    scenario.take_and_vote(THIRD, PASS)
    assert scenario.sample_state is SampleState.VERIFIED
    assert scenario.worker.trust == scenario.trust


@each_kind
def test_payload_that_crashes_two_hosts_does_not_wait_for_the_third(is_audit):
    scenario = Scenario(is_audit, "abc")
    scenario.advance_while_polling(6, "")
    for name in ("b1", "a1", "b2", "a2", "b3"):
        assert scenario.sample_state is SampleState.ACKNOWLEDGED
        assert crash_with_check(scenario, name, "")
    assert scenario.sample_state is SampleState.REJECTED


@pytest.mark.parametrize(
    ("is_audit", "claim", "wrong_vote"),
    [(True, 1.0, (FAIL,)), (False, 1.0, (FAIL, 0.0)), (False, None, (PASS, 0.5))],
    ids=["audit", "overclaim", "unscored"],
)
@pytest.mark.parametrize("has_sound_vote", [False, True])
def test_old_vote_does_not_agree_with_the_next_faulty_host(
    is_audit, claim, wrong_vote, has_sound_vote
):
    scenario = Scenario(is_audit, "abc", claim)
    scenario.cast_vote(FIRST, *wrong_vote)
    if has_sound_vote:
        scenario.take_and_vote(SECOND, PASS)
    scenario.advance_while_polling(15, "ab" if has_sound_vote else "a")
    scenario.take_and_vote(THIRD, *wrong_vote)
    for host in (FIRST, SECOND):
        assert scenario.sample_state is SampleState.ACKNOWLEDGED
        scenario.take_and_vote(host, PASS)
    assert (scenario.sample_state, scenario.reward) == (SampleState.VERIFIED, 1.0)
    assert scenario.verification.excluded_host == THIRD


@each_kind
def test_slow_hosts_ban_once_the_first_has_repeated_its_vote(is_audit):
    scenario = Scenario(is_audit)
    scenario.cast_vote(FIRST, FAIL)
    for host in (SECOND, FIRST):
        assert scenario.verification.suspicions and not scenario.state.bans
        scenario.advance_while_polling(60)
        scenario.take_and_vote(host, FAIL)
    assert scenario.state.bans


def test_unscored_sample_that_only_waits_in_a_queue_takes_two_votes():
    scenario = Scenario(False, claim=None)
    scenario.cast_vote(FIRST, PASS)
    scenario.advance_while_polling(60)
    scenario.take_and_vote(SECOND, PASS)
    assert scenario.sample_state is SampleState.VERIFIED


@each_kind
def test_standby_replaces_a_hung_host_that_has_timed_out_and_asks_for_no_check(is_audit):
    scenario = Scenario(is_audit, "ab", standby_hosts="b")
    scenario.advance_while_polling(6, SECOND)
    scenario.take_and_vote(SECOND, PASS)
    scenario.advance_while_polling(5)
    sample = scenario.submit_sample()
    assert scenario.take_samples(SECOND) == [sample]


@each_kind
def test_standby_does_not_replace_an_idle_host(is_audit):
    scenario = Scenario(is_audit, "ab", standby_hosts="b")
    scenario.spend_repeat_budget()
    scenario.cast_vote(FIRST, PASS)
    for _ in range(10):
        scenario.advance_while_polling(1, SECOND)
        assert not scenario.take_samples(FIRST)
    scenario.submit_sample()
    assert not scenario.take_samples(SECOND)


def test_provisional_errors_are_no_abstention():
    scenario = Scenario(False, "a")
    for _ in range(10):
        scenario.cast_vote(FIRST, ERROR, certainty=Certainty.VARIABLE)
        assert scenario.take_samples(FIRST)
    assert len(scenario.verification.rescores[scenario.sample.sample_id].votes) == 1
    scenario.cast_vote(FIRST, PASS)
    assert scenario.sample_state is SampleState.VERIFIED
