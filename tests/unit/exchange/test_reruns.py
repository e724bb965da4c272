"""A suspected check that outlasts a vote takes few runs in series, however many hosts vote."""

import pytest

from rollex.protocol.commands import Outcome
from rollex.protocol.samples import SampleState
from tests.support.voters import FIRST, SECOND, THIRD, Scenario

PASS, FAIL, DOUBTFUL, ERROR = Outcome
each_kind = pytest.mark.parametrize("is_audit", [False, True], ids=["rescore", "audit"])
DURATION_S = 35


def renew_lease(scenario, host):
    sample_ids = [scenario.sample.sample_id]
    scenario.poll_checks(host, renewed_rescore_ids=sample_ids, renewed_audit_ids=sample_ids)


def run_hosts(scenario, durations_s, outcomes):
    """Return the seconds from the first vote until the check ends, and the number of later runs.

    Hosts without a run poll first, which is the order that spreads the runs most.
    """
    scenario.cast_vote(FIRST, outcomes[FIRST])
    end_times_s, run_counts = {}, dict.fromkeys(durations_s, 0) | {FIRST: 1}
    for time_s in range(1000):
        for host in sorted(durations_s, key=run_counts.get):
            if end_times_s.get(host) == time_s:
                del end_times_s[host]
                scenario.cast_vote(host, outcomes[host])
            if not scenario.verification.suspicions:
                return time_s, sum(run_counts.values()) - 1
            if host in end_times_s:
                renew_lease(scenario, host)
        for host in sorted(durations_s, key=run_counts.get):
            if host not in end_times_s and scenario.take_samples(host):
                end_times_s[host] = time_s + durations_s[host]
                run_counts[host] += 1
        scenario.advance_time(1)
    raise AssertionError("the check is still pending")


def start_rerun(is_audit, hosts):
    scenario = Scenario(is_audit, hosts)
    scenario.cast_vote(FIRST, FAIL)
    assert scenario.take_samples(SECOND)
    scenario.advance_while_polling(10, renewing_name=SECOND)
    assert [each.sample_id for each in scenario.take_samples(FIRST)] == [scenario.sample.sample_id]
    return scenario


@each_kind
@pytest.mark.parametrize("hosts", ["ab", "abc", "abcdef"])
@pytest.mark.parametrize(
    ("first_duration_s", "expected_delay_s", "expected_run_count"),
    [(DURATION_S, 36, 2), (DURATION_S - 4, 35, 2), (60, 61, 2), (10, 45, 3)],
)
def test_delay_of_a_ban_is_independent_of_the_host_count(
    is_audit, hosts, first_duration_s, expected_delay_s, expected_run_count
):
    scenario = Scenario(is_audit, hosts)
    durations_s = dict.fromkeys(hosts, DURATION_S) | {FIRST: first_duration_s}
    delay_s, run_count = run_hosts(scenario, durations_s, dict.fromkeys(hosts, FAIL))
    assert (delay_s, run_count) == (expected_delay_s, expected_run_count)
    assert scenario.state.bans


@each_kind
@pytest.mark.parametrize("hosts", ["abc", "abcdef"])
def test_slow_hosts_outvote_a_false_failure_in_two_runs(is_audit, hosts):
    scenario = Scenario(is_audit, hosts)
    outcomes = dict.fromkeys(hosts, PASS) | {FIRST: FAIL}
    delay_s, _ = run_hosts(scenario, dict.fromkeys(hosts, DURATION_S), outcomes)
    assert delay_s == 2 * DURATION_S + 1
    assert scenario.sample_state is SampleState.VERIFIED
    assert scenario.verification.excluded_host == FIRST


@each_kind
@pytest.mark.parametrize("outcome", [PASS, DOUBTFUL, ERROR, FAIL])
def test_rerun_before_a_repair_or_with_another_result_gives_no_quorum(is_audit, outcome):
    scenario = start_rerun(is_audit, "abc")
    scenario.cast_vote(FIRST, outcome)
    scenario.advance_while_polling(6 if outcome is FAIL else 1, renewing_name=SECOND)
    assert not scenario.take_samples(FIRST)
    scenario.cast_vote(SECOND, FAIL)
    assert scenario.verification.suspicions and not scenario.state.bans


@each_kind
@pytest.mark.parametrize("hosts", ["ab", "abc"])
def test_rerun_that_fails_after_the_check_has_ended_does_not_reopen_it(is_audit, hosts):
    scenario = start_rerun(is_audit, hosts)
    scenario.cast_vote(SECOND, PASS)
    if THIRD in hosts:
        scenario.take_and_vote(THIRD, PASS)
    assert not scenario.verification.suspicions
    scenario.cast_vote(FIRST, FAIL)
    assert not scenario.verification.suspicions and not scenario.state.bans


@each_kind
def test_rerun_that_no_host_takes_blocks_nothing(is_audit):
    scenario = Scenario(is_audit, "abc")
    scenario.cast_vote(FIRST, FAIL)
    assert scenario.take_samples(SECOND)
    scenario.advance_while_polling(10, "bc", renewing_name=SECOND)
    assert scenario.status.blocked_check_count == 0 and not scenario.take_samples(THIRD)
    scenario.cast_vote(SECOND, FAIL)
    assert scenario.take_samples(THIRD)
    scenario.advance_while_polling(10, "bc", renewing_name=THIRD)
    scenario.take_and_vote(SECOND, FAIL)
    scenario.cast_vote(THIRD, FAIL)
    assert scenario.state.bans


@each_kind
def test_host_of_an_expired_vote_is_preferred_only_for_a_lease(is_audit):
    scenario = Scenario(is_audit, "abc")
    scenario.cast_vote(FIRST, FAIL)
    scenario.advance_while_polling(10)
    scenario.take_and_vote(SECOND, FAIL)
    assert not scenario.take_samples(THIRD)
    scenario.advance_while_polling(3)
    scenario.take_and_vote(THIRD, FAIL)
    assert scenario.state.bans
