"""The mean reward of a held-out set is that of the policy's honest samples, fast or slow."""

from contextlib import suppress

import pytest

from rollex.dashboard import timeline
from rollex.exchange.backups import reduce_to_backup
from rollex.exchange.cell import held_out
from rollex.exchange.cell.scheduling.reclamation import reclaim_leases
from rollex.exchange.root.artifacts import find_route
from rollex.protocol.cells import CellReport
from rollex.protocol.commands import AddBan, ReportCell
from rollex.protocol.errors import RefusedError
from rollex.protocol.limits import MAX_LAG
from rollex.protocol.queries import GetRun
from rollex.protocol.run import ProblemSet
from rollex.protocol.samples import SampleState
from rollex.protocol.settings import VerificationSettings
from tests.support.exchange import Harness, check_invariants

SETS = (ProblemSet("test", 500, 1000.0, is_held_out=True), ProblemSet("train", 500, 0.001))
ALL_AUDITS = VerificationSettings(1, 1, probation_count=0)


def publish_with_ticks(harness, count):
    for _ in range(count):
        harness.publish()
        harness.advance_time()
        check_invariants(harness.state)


def test_a_ban_removes_unaudited_samples_from_the_mean():
    harness = Harness(problem_sets=SETS, verification=VerificationSettings(0, 0, probation_count=0))
    volunteer = harness.add_volunteer()
    volunteer.submit_samples(4)
    harness.rescore_all()
    assert harness.state.totals.held_out_counts == {"test": 4}
    harness.apply(AddBan(volunteer.worker_id, ""))
    assert not harness.state.totals.held_out_counts.get("test")


@pytest.mark.parametrize(
    ("recent_count", "expected_means"), [(128, [0, 0, 0, 0, 0]), (3, [0.5, 0.5, 1 / 3, 0, 0])]
)
def test_a_ban_removes_recent_samples_from_the_chart(monkeypatch, recent_count, expected_means):
    monkeypatch.setattr(held_out, "RECENT_RESULT_COUNT", recent_count)
    monkeypatch.setattr(timeline, "MIN_SAMPLES_PER_HELD_OUT_POINT", 1)
    harness = Harness(problem_sets=SETS)
    honest, forger = harness.add_volunteer(), harness.add_volunteer()
    honest.claimed_score = 0.0
    for step in range(5):
        honest.submit_samples(2)
        harness.rescore_all(0.0)
        if step < 4:
            forger.submit_samples(2)
            harness.rescore_all(1.0)
        else:
            harness.apply(AddBan(forger.worker_id, ""))
        harness.publish()
    totals = harness.state.totals
    assert (totals.held_out_counts, totals.held_out_reward_sums) == ({"test": 10}, {"test": 0})
    points = timeline.build_held_out_series(harness.state.batches.history)["test"]
    assert [mean for _, mean in points] == expected_means


def test_a_ban_in_another_cell_removes_the_samples_from_before_a_move():
    harness = Harness(problem_sets=SETS)
    volunteer = harness.add_volunteer()
    volunteer.submit_samples(4)
    harness.add_volunteer().submit_samples(1)
    harness.rescore_all()
    ban_keys = {0: harness.state.workers[volunteer.worker_id].public_key}
    report = CellReport(1, series=harness.state.run_series, ban_keys=ban_keys)
    for _ in range(2):
        harness.apply(ReportCell(report, []))
        assert harness.state.totals.held_out_counts == {"test": 1}


def test_a_slow_sample_counts():
    harness = Harness(problem_sets=SETS, max_lag=0)
    volunteer = harness.add_volunteer()
    lease = volunteer.take_lease()
    harness.publish(2)
    with suppress(RefusedError):
        volunteer.submit(lease)
    harness.verify_all()
    assert harness.state.totals.held_out_counts == {"test": 1}


def test_a_slow_sample_keeps_the_weights_for_its_audit():
    harness = Harness(problem_sets=SETS, verification=ALL_AUDITS)
    volunteer = harness.add_volunteer()
    harness.publish()
    lease = volunteer.take_lease(token_count=10)
    publish_with_ticks(harness, MAX_LAG - 2)
    volunteer.submit_segments(lease, {1: 10, 3: 10, 20: 10})
    publish_with_ticks(harness, 2)
    checks = harness.take_checks(rescore_count=0)
    assert {1, 3, 20} <= checks.weights_hashes.keys()
    assert all(find_route(harness.root, version) for version in (1, 3, 20))
    harness.report_verdicts(checks.audits, True)
    harness.rescore_all()
    assert harness.get_sample_state(lease) is SampleState.EVALUATED
    publish_with_ticks(harness, 1)
    assert 1 not in harness.state.weights_hashes


@pytest.mark.parametrize(("keeps_leases", "max_lag"), [(True, MAX_LAG), (False, 4)])
def test_the_ledger_ends_a_lease_when_its_worker_does(keeps_leases, max_lag):
    harness = Harness(problem_sets=SETS, max_lag=4)
    volunteer = harness.add_volunteer()
    volunteer.keeps_held_out_leases = keeps_leases
    volunteer.attach([])
    lease = volunteer.take_lease()
    for count, expected_state in ((max_lag, SampleState.LEASED), (1, SampleState.ABANDONED)):
        publish_with_ticks(harness, count)
        assert harness.get_sample_state(lease) is expected_state
        if keeps_leases:
            manifest = harness.exchange.query(GetRun()).manifest
            is_fresh = manifest.is_fresh_held_out(lease.problem_index, lease.version)
            assert is_fresh == (expected_state is SampleState.LEASED)
            assert not manifest.is_fresh_held_out(500, manifest.version)


def test_a_training_sample_is_stale_beside_a_held_out_set():
    harness = Harness(problem_sets=(SETS[0], ProblemSet("train", 500, 1000.0)), max_lag=1)
    volunteer = harness.add_volunteer()
    leases = [volunteer.take_lease() for _ in range(2)]
    while len({lease.problem_index < 500 for lease in leases}) < 2:
        leases.append(volunteer.take_lease())
    publish_with_ticks(harness, 2)
    for lease in leases:
        is_held_out = lease.problem_index < 500
        assert (harness.get_sample_state(lease) is SampleState.LEASED) == is_held_out


@pytest.mark.parametrize(
    ("is_held_out", "duration_s", "is_reclaimed"),
    [(False, 3, True), (True, 3, False), (True, 9, True)],
)
def test_a_borrowed_lease_is_reclaimed_later(is_held_out, duration_s, is_reclaimed):
    harness = Harness(problem_sets=SETS if is_held_out else ())
    holder, requester = harness.add_volunteer(), harness.add_volunteer()
    harness.state.scheduling.mean_lease_ms = 1000.0
    for _ in range(8):
        holder.take_lease()
    harness.advance_time(duration_s)
    session = harness.state.scheduling.sessions[requester.session_id]
    assert reclaim_leases(harness.state, session, 1) == is_reclaimed


def test_a_backup_ends_a_slow_sample():
    harness = Harness(problem_sets=SETS)
    volunteer = harness.add_volunteer()
    volunteer.submit_samples(1)
    volunteer.take_lease()
    publish_with_ticks(harness, 8)
    reduce_to_backup(harness.exchange.state)
    assert not any(harness.state.live_ids_by_version.values())
