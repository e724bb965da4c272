"""Each kind of check has its own voters, backlog and capacity."""

import pytest

from rollex.admin.voters import describe_missing_pool, describe_short_pools, describe_tolerance
from rollex.exchange.cell.verification.probation import compute_probation_capacity
from rollex.protocol.commands import ClearVoter, Outcome, ReportVerdicts
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.queries import GetStatus
from rollex.protocol.samples import SampleState
from rollex.protocol.settings import VerificationSettings
from tests.support.exchange import Harness
from tests.support.voters import ALL_AUDITS, FIRST, SECOND, THIRD, Scenario, get_verifier_id

PASS, FAIL = Outcome.PASS, Outcome.FAIL
RESCORES, AUDITS, BOTH = (True, False), (False, True), (True, True)
each_kind = pytest.mark.parametrize("is_audit", [False, True], ids=["rescore", "audit"])


class PoolScenario(Scenario):
    """`other_kind_hosts` run only the kind of check that the scenario is not about."""

    def __init__(self, is_audit, hosts, other_kind_hosts):
        self.other_kind_hosts = other_kind_hosts
        super().__init__(is_audit, hosts)

    def poll_checks(self, name, *counts, **fields):
        if name[0] in self.other_kind_hosts:
            fields["pools"] = RESCORES if self.is_audit else AUDITS
        return super().poll_checks(name, *counts, **fields)


@each_kind
def test_host_of_the_other_kind_neither_votes_nor_is_awaited(is_audit):
    scenario = PoolScenario(is_audit, "ab", SECOND)
    scenario.cast_vote(SECOND, FAIL)
    assert not scenario.state.bans and not scenario.verification.suspicions
    scenario.cast_vote(FIRST, FAIL)
    assert scenario.sample_state is SampleState.EXCLUDED
    name = "audits" if is_audit else "rescores"
    assert f"for {name}, one verifier host" in describe_tolerance(scenario.status)


@each_kind
def test_late_vote_of_the_other_kind_bans_nobody(is_audit):
    scenario = PoolScenario(is_audit, "ab", SECOND)
    scenario.cast_vote(FIRST, PASS)
    scenario.cast_vote(SECOND, FAIL)
    assert not scenario.state.bans and scenario.sample_state is SampleState.VERIFIED


@each_kind
def test_ban_takes_two_hosts_of_its_kind(is_audit):
    scenario = PoolScenario(is_audit, "abc", SECOND)
    scenario.cast_vote(FIRST, FAIL)
    assert not scenario.take_samples(SECOND)
    scenario.cast_vote(SECOND, FAIL)
    assert not scenario.state.bans
    scenario.take_and_vote(THIRD, FAIL)
    assert scenario.state.bans


@each_kind
def test_host_leaves_a_quorum_only_after_the_operator_clears_it(is_audit):
    scenario = PoolScenario(is_audit, "ab", "")
    scenario.cast_vote(FIRST, FAIL)
    scenario.other_kind_hosts = SECOND
    scenario.apply(ReportVerdicts(SECOND, get_verifier_id(SECOND), [], is_exiting=True))
    scenario.advance_while_polling(10, [FIRST, "b1"])
    assert not scenario.state.bans and scenario.status.blocked_check_count == 1
    scenario.apply(ClearVoter(SECOND))
    scenario.take_and_vote(FIRST, FAIL)
    assert not scenario.state.bans
    # The earlier vote was cast under the larger quorum, so it is cast again.
    scenario.poll_checks("b1")
    assert not scenario.state.bans
    scenario.take_and_vote(FIRST, FAIL)
    assert scenario.state.bans


@pytest.mark.parametrize("pools", [AUDITS, BOTH])
def test_verifiers_of_one_of_several_hosts_run_the_same_kinds(pools):
    harness = Harness()
    harness.take_checks(0, 0, 1, host="b", peers=["a", "b"], pools=RESCORES)
    with pytest.raises(RefusedError, match=f"{Reason.CONFLICT}: an online verifier of host 'b'"):
        harness.take_checks(0, 0, 2, host="b", pools=pools)
    harness.take_checks(0, 0, 3, host="b", pools=RESCORES)
    assert list(harness.verification.verifiers) == [1, 3]
    assert harness.verification.count_voters(True) == 1
    harness.advance_time(60)
    harness.take_checks(0, 0, 2, host="b", pools=pools)
    assert harness.verification.count_voters(True) == 2


def test_verifiers_of_a_sole_host_may_run_different_kinds():
    harness = Harness()
    for verifier_id, pools in enumerate([RESCORES, AUDITS, BOTH], 1):
        harness.take_checks(0, 0, verifier_id, host="a", pools=pools)
    assert len(harness.verification.verifiers) == 3


def test_standby_takes_first_votes_of_a_kind_that_no_other_host_runs():
    harness = Harness(verification=ALL_AUDITS)
    harness.take_checks(0, 0, 1, host="a", pools=RESCORES)
    harness.add_volunteer().submit_samples(1)
    checks = harness.take_checks(verifier_id=2, host="b", is_standby=True)
    assert (len(checks.rescores), len(checks.audits)) == (0, 1)


@each_kind
def test_status_names_the_missing_kind(is_audit):
    harness = Harness(verification=ALL_AUDITS)
    volunteer = harness.add_volunteer()
    volunteer.submit_samples(1)
    checks = harness.take_checks(pools=RESCORES if is_audit else AUDITS)
    harness.report_verdicts(checks.rescores or checks.audits, not is_audit)
    harness.advance_time_while_online(2 * harness.state.scheduling.step_duration_ms / 1000 + 6)
    harness.take_checks(0, 0, pools=RESCORES if is_audit else AUDITS)
    harness.advance_time()
    status, name = harness.exchange.query(GetStatus()), "audits" if is_audit else "rescores"
    assert f"no online verifier runs {name}" in describe_missing_pool(status)
    assert describe_short_pools(status).startswith(f"{name} are behind")


def test_spare_audits_need_an_idle_slot():
    harness = Harness(verification=VerificationSettings(0, 1, probation_count=0))
    harness.add_volunteer().submit_samples(4)
    harness.rescore_all()
    assert not harness.take_checks(idle_audit_count=0).audits
    assert len(harness.take_checks(idle_audit_count=3).audits) == 3


def test_newcomers_get_what_the_audit_pool_can_finish_during_a_lease():
    harness = Harness(verification=VerificationSettings())
    harness.take_checks(0, 0, 1, capacity=50, host="a", pools=AUDITS)
    harness.state.scheduling.mean_lease_ms, harness.verification.audit_latency_ms = 30_000, 600
    # 50 slots finish 2,500 audits in 30 s, and half of the leases are audited.
    assert compute_probation_capacity(harness.state) == 5000
    harness.take_checks(0, 0, 2, capacity=900, host="b", pools=RESCORES)
    harness.take_checks(0, 0, 3, capacity=900, host="c", pools=BOTH, is_standby=True)
    assert compute_probation_capacity(harness.state) == 5000
    harness.take_checks(0, 0, 1, capacity=10, host="a", pools=AUDITS)
    assert compute_probation_capacity(harness.state) == 1000
