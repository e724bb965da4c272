"""While a sound verifier host is down, the checks that wait for it do not stop training."""

from itertools import count

import pytest

from rollex.exchange.cell.verification.blocked import BLOCKED_AUDIT_TIMEOUT_MS
from rollex.protocol.commands import Certainty, Outcome
from rollex.protocol.samples import SampleState
from tests.support.exchange import check_invariants
from tests.support.voters import FIRST, SECOND, THIRD, Scenario

PASS, FAIL, DOUBTFUL, ERROR = Outcome
TIMEOUT_S = BLOCKED_AUDIT_TIMEOUT_MS // 1000


@pytest.mark.parametrize(
    ("hosts", "claim", "votes"),
    [
        ("ab", None, [(PASS, 1.0)]),
        ("ab", 1.0, [(DOUBTFUL, 0.0)]),
        ("abc", 1.0, [(PASS, 0.0), (PASS, 1.0)]),
    ],
    ids=["unscored", "irreproducible", "flaky"],
)
def test_blocked_rescore_holds_only_its_own_sample(hosts, claim, votes):
    scenario = Scenario(False, hosts, claim)
    scenario.advance_while_polling(6, hosts[:-1], renewing_name=FIRST)
    for host, vote in zip(hosts, votes, strict=False):
        scenario.cast_vote(host, *vote, certainty=Certainty.VARIABLE)
    scenario.volunteer.claimed_score = 1.0
    later = scenario.submit_sample()
    scenario.cast_votes(FIRST, [later], False)
    scenario.advance_while_polling(1, hosts[:-1])
    check_invariants(scenario.state)
    assert scenario.get_sample_state(later) is SampleState.VERIFIED

    scenario.advance_while_polling(2 * TIMEOUT_S, hosts[:-1])
    assert scenario.sample_state is SampleState.ACKNOWLEDGED
    scenario.take_and_vote(hosts[-1], PASS)
    if is_decided := votes[0][0] is PASS:
        scenario.take_and_vote(hosts[-2], PASS)
    assert scenario.sample_state is (SampleState.VERIFIED if is_decided else SampleState.REJECTED)
    assert not scenario.verification.skipped_rescores


def test_skipped_rescore_does_not_let_samples_pass_an_audit():
    scenario = Scenario(True)
    scenario.volunteer.claimed_score = None
    unscored = scenario.submit_sample()
    scenario.volunteer.claimed_score = 1.0
    later = scenario.submit_sample()
    scenario.cast_votes(FIRST, [unscored, later], True)
    scenario.advance_while_polling(6, FIRST, renewing_name=FIRST)
    assert scenario.verification.skipped_rescores
    assert scenario.get_sample_state(later) is SampleState.ACKNOWLEDGED
    scenario.cast_vote(FIRST, PASS)
    assert scenario.get_sample_state(later) is SampleState.VERIFIED


@pytest.mark.parametrize("max_lag", [0, 1, 4])
@pytest.mark.parametrize(("worker_count", "omitting_count"), [(1, 0), (4, 0), (4, 1)])
def test_steps_fill_although_every_worker_has_blocked_rescores(
    max_lag, worker_count, omitting_count
):
    """Every third group is unscored, and so is every sample of `omitting_count` workers."""
    sizes = {"min_batch_samples": 16, "max_batch_samples": 16, "group_size": 2}
    scenario = Scenario(False, max_lag=max_lag, **sizes)
    scenario.advance_while_polling(6, FIRST, renewing_name=FIRST)
    scenario.cast_vote(FIRST, PASS)
    volunteers = [scenario.volunteer, *(scenario.add_volunteer() for _ in range(worker_count - 1))]
    for round_index in count():
        assert round_index < 3000, f"training stopped at version {scenario.state.version}"
        for index, volunteer in enumerate(volunteers):
            for lease in volunteer.request_grant(1).leases:
                is_unscored = index < omitting_count or lease.task_id // 2 % 3 == 0
                volunteer.claimed_score = None if is_unscored else 1.0
                volunteer.submit(lease)
        if samples := scenario.take_samples(FIRST):
            scenario.cast_votes(FIRST, samples, False)
        scenario.advance_time()
        if scenario.state.batches.complete_sample_count >= 16:
            scenario.consume(max_count=16)
            scenario.publish()
        if scenario.state.version == 30:
            break
    assert not scenario.state.state_counts[SampleState.REJECTED]


def test_work_is_bounded_while_every_rescore_is_blocked():
    scenario = Scenario(False, claim=None, min_batch_samples=8, max_batch_samples=8, max_lag=0)
    scenario.advance_while_polling(6, FIRST, renewing_name=FIRST)
    for _ in range(100):
        for lease in scenario.volunteer.request_grant(4).leases:
            scenario.volunteer.submit(lease)
        if samples := scenario.take_samples(FIRST):
            scenario.cast_votes(FIRST, samples, False)
        scenario.advance_time()
    assert scenario.state.totals.acknowledged_count <= 6 * 8


@pytest.mark.parametrize("outcome", [DOUBTFUL, FAIL])
def test_blocked_audit_ends_unless_a_host_has_voted_for_a_ban(outcome):
    scenario = Scenario(True, "abc")
    scenario.advance_while_polling(6, "ab", renewing_name=FIRST)
    later = scenario.submit_sample()
    scenario.cast_votes(FIRST, [later], True)
    scenario.cast_vote(FIRST, outcome)
    scenario.take_and_vote(SECOND, PASS)
    scenario.advance_while_polling(TIMEOUT_S, "ab")
    assert scenario.sample_state is SampleState.ACKNOWLEDGED
    scenario.advance_while_polling(3, "ab")
    check_invariants(scenario.state)
    states = scenario.sample_state, scenario.get_sample_state(later)
    if outcome is FAIL:
        assert states == (SampleState.ACKNOWLEDGED,) * 2
    else:
        assert states == (SampleState.REJECTED, SampleState.VERIFIED)


def test_outage_of_all_hosts_ends_no_audit():
    scenario = Scenario(True, "abc")
    scenario.cast_vote(FIRST, DOUBTFUL)
    scenario.advance_while_polling(3 * TIMEOUT_S, "")
    for host in (SECOND, THIRD):
        scenario.take_and_vote(host, PASS)
    assert scenario.sample_state is SampleState.VERIFIED
