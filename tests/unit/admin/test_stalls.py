"""The cause that `status` and `health` give when training stops."""

from unittest.mock import AsyncMock

from msgspec.structs import replace

from rollex.admin.stalls import explain_stall
from rollex.admin.status import CellStatus, ClusterStatus, get_cell_status
from rollex.exchange.machine import Exchange
from rollex.ledger.client.replica_protocol import NodeStatus
from rollex.protocol.commands import DrainChecks, Outcome
from rollex.protocol.queries import GetStatus
from rollex.protocol.settings import RetentionSettings, VerificationSettings
from tests.support.exchange import Harness
from tests.support.volunteers import MemoryLedger


def create_node_status(is_store_registered=True):
    return NodeStatus(0, "follower", is_store_silent=False, is_store_registered=is_store_registered)


def explain_after_waiting(harness, volunteer=None, version=None, has_verifier=True):
    for _ in range(25):
        harness.advance_time(4)
        if has_verifier:
            harness.take_checks(rescore_count=0)
        if volunteer is not None:
            volunteer.request_grant(0, version)
    nodes = [create_node_status()] * 3
    return ClusterStatus([CellStatus(harness.exchange.query(GetStatus()), nodes)]).stall_cause


def test_run_within_its_usual_step_duration_has_no_cause():
    assert explain_stall(Harness().exchange.query(GetStatus())) is None


def test_drain_is_the_cause_only_until_it_ends():
    harness = Harness()
    volunteer = harness.add_volunteer()
    harness.apply(DrainChecks(150_000))
    assert "`rollex run new` has paused" in explain_after_waiting(harness, volunteer)
    assert "online workers have delivered 0" in explain_after_waiting(harness, volunteer)


def test_cell_whose_verifiers_finish_no_audit_is_named():
    def find_problems():
        run = replace(harness.exchange.query(GetStatus()), cell_count=2)
        return ClusterStatus([CellStatus(run, [create_node_status()] * 3)] * 2).find_cell_problems()

    harness = Harness(verification=VerificationSettings(min_audit_rate=1, max_audit_rate=1))
    harness.add_volunteer().submit_samples(2)
    audits = harness.take_checks().audits
    for _ in range(15):
        assert find_problems() == {}
        harness.advance_time(4.1)
        harness.take_checks()
    assert "finish no audit" in find_problems()[1]
    harness.report_verdicts(audits[:1], True, Outcome.PASS)
    assert find_problems() == {}


def test_slow_audit_is_a_stall_only_without_progress():
    harness = Harness(verification=VerificationSettings(min_audit_rate=1, max_audit_rate=1))
    harness.add_volunteer().submit_samples(4)
    are_stalled = []
    for index, audit in enumerate(harness.take_checks().audits):
        for _ in range(40):
            harness.advance_time(2)
            harness.take_checks(renewed_audit_ids=[audit.sample_id] * (index % 2))
        are_stalled.append(harness.exchange.query(GetStatus()).are_audits_stalled)
        harness.report_verdicts([audit], True, Outcome.PASS)
    assert are_stalled == [True, False, True, False]


def test_idle_time_ends_the_allowance_for_an_earlier_stall():
    harness = Harness(verification=VerificationSettings(min_audit_rate=1, max_audit_rate=1))
    for _ in range(2):
        harness.add_volunteer().submit_samples(1)
        audits = harness.take_checks().audits
        harness.advance_time_while_online(80)
        harness.take_checks()
        assert harness.exchange.query(GetStatus()).are_audits_stalled
        harness.report_verdicts(audits, True, Outcome.PASS)
        harness.advance_time_while_online(80)


def test_missing_role_is_named():
    assert "quorum" in ClusterStatus([CellStatus(None, [None] * 3)]).stall_cause
    assert "no learner" in explain_stall(Exchange().query(GetStatus()))
    assert "no verifier is online" in explain_after_waiting(Harness(), has_verifier=False)
    assert "for 100 s: no worker is online" in explain_after_waiting(Harness())


def test_unregistered_stores_are_no_quorum():
    run = Harness().exchange.query(GetStatus())
    registered, unregistered = create_node_status(), create_node_status(is_store_registered=False)
    assert ClusterStatus([CellStatus(run, [registered, registered, unregistered])]).has_quorum
    status = ClusterStatus([CellStatus(run, [registered, unregistered, unregistered])])
    assert not status.has_quorum
    assert "have registered" in status.stall_cause


async def test_replicas_that_resume_during_a_poll_are_no_outage_of_stores():
    ledger, node = MemoryLedger(), create_node_status()
    ledger.get_refusals = dict
    ledger.get_node_statuses = AsyncMock(side_effect=[[None, None, node], [node] * 3])
    assert (await get_cell_status(ledger)).quorum_problem is None
    ledger.get_node_statuses = AsyncMock(return_value=[None, None, node])
    assert "replicas" in (await get_cell_status(ledger)).quorum_problem


def test_cause_follows_a_sample_along_its_path():
    harness = Harness(max_lag=1)
    volunteer = harness.add_volunteer()
    harness.publish()
    assert "recent weights" in explain_after_waiting(harness, volunteer, version=0)
    lease = volunteer.take_lease()
    assert "0 of the 1 samples" in explain_after_waiting(harness, volunteer)
    volunteer.submit(lease)
    assert "verifiers are behind" in explain_after_waiting(harness, volunteer)
    harness.verify_all()
    assert "the learner has 1 verified" in explain_after_waiting(harness, volunteer)


def test_full_disk_is_named():
    harness = Harness(min_batch_samples=2, retention=RetentionSettings(disk_limit_mb=0.01))
    volunteer = harness.add_volunteer()
    lease, _ = volunteer.request_grant(2).leases
    volunteer.submit(lease, token_count=2000)
    harness.verify_all()
    assert "disk_limit_mb" in explain_after_waiting(harness, volunteer)


def test_disk_that_one_lease_fills_does_not_stall_the_step():
    harness = Harness(min_batch_samples=2, retention=RetentionSettings(disk_limit_mb=0.01))
    volunteer = harness.add_volunteer()
    volunteer.submit(volunteer.take_lease(), token_count=2000)
    harness.verify_all()
    assert "1 of the 2 samples" in explain_after_waiting(harness, volunteer)
    [lease] = volunteer.request_grant(2).leases
    assert "disk_limit_mb" in explain_after_waiting(harness, volunteer)
    volunteer.submit(lease)
    harness.verify_all()
    assert "the learner has 2 verified" in explain_after_waiting(harness, volunteer)


def test_errors_of_workers_are_quoted():
    harness = Harness()
    volunteer = harness.add_volunteer()
    for lease in volunteer.request_grant(2).leases:
        volunteer.release(lease, is_failure=True, detail="too long\x1b[2J")
    assert explain_after_waiting(harness, volunteer).endswith(r"report 2 x 'too long\x1b[2J'")
