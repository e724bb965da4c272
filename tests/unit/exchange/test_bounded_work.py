"""Frequent commands execute no more code in a large state than in a small one."""

import sys

import pytest

from rollex.exchange.cell.batches.seals import list_invalid_batch_ids
from rollex.exchange.cell.verification import delays
from rollex.exchange.cell.verification.checks import list_audit_versions
from rollex.protocol.commands import Certainty, Outcome, PrepareBatch
from tests.support.voters import FIRST, Scenario


def count_executed_lines(function, *arguments):
    line_count = 0

    def trace_line(_frame, event, _argument):
        nonlocal line_count
        line_count += event == "line"
        return trace_line

    previous = sys.gettrace()
    sys.settrace(trace_line)
    try:
        function(*arguments)
    finally:
        sys.settrace(previous)
    return line_count


def create_fleet_with_skipped_rescore(worker_count, samples_per_worker):
    scenario = Scenario(False, max_batch_samples=10_000)
    for _ in range(worker_count):
        scenario.add_volunteer().request_grant(samples_per_worker)
    scenario.cast_vote(FIRST, Outcome.ERROR, certainty=Certainty.VARIABLE)
    assert scenario.verification.skipped_rescores
    return scenario


def test_tick_with_a_skipped_rescore_does_not_visit_the_fleet():
    line_counts = []
    for worker_count in (delays.MAX_VISITED_SESSIONS, 3 * delays.MAX_VISITED_SESSIONS):
        scenario = create_fleet_with_skipped_rescore(worker_count, 1)
        line_counts.append(count_executed_lines(scenario.advance_time))
        assert [*scenario.verification.delayed_worker_ids] == [scenario.worker.worker_id]
    assert line_counts[1] < 1.1 * line_counts[0]


@pytest.mark.parametrize(("lease_count", "is_delayed"), [(1, True), (4, False)])
def test_visited_sessions_stand_for_the_fleet(monkeypatch, lease_count, is_delayed):
    """Two workers have a skipped rescore each, and the ten others have one lease each."""
    monkeypatch.setattr(delays, "MAX_VISITED_SESSIONS", 2)
    scenario = create_fleet_with_skipped_rescore(10, 1)
    scenario.volunteer.request_grant(lease_count)
    sample = scenario.submit_sample(scenario.add_volunteer())
    assert sample in scenario.take_samples(FIRST)
    scenario.cast_votes(FIRST, [sample], False, Outcome.ERROR, certainty=Certainty.VARIABLE)
    scenario.advance_time()
    assert (scenario.worker.worker_id in scenario.verification.delayed_worker_ids) is is_delayed


def test_suspicion_does_not_make_a_commit_visit_its_samples():
    line_counts = []
    for sample_count in (10, 60):
        scenario = Scenario(False)
        scenario.cast_vote(FIRST, Outcome.FAIL, reward=0.0)
        scenario.add_volunteer().submit_samples(sample_count)
        scenario.cast_votes(FIRST, scenario.take_samples(FIRST), False)
        sample_ids, _ = scenario.claim_samples()
        scenario.apply(PrepareBatch(scenario.create_seal_request(sample_ids)))
        assert scenario.verification.suspicions
        assert len(scenario.state.batches.prepared_ids) == sample_count
        line_counts.append(count_executed_lines(list_invalid_batch_ids, scenario.state))
    assert line_counts[0] == line_counts[1]


def test_report_to_the_root_does_not_visit_the_audits():
    scenario = Scenario(True)
    line_count = count_executed_lines(list_audit_versions, scenario.state)
    scenario.volunteer.submit_samples(20)
    assert len(scenario.verification.audits) == 21
    assert count_executed_lines(list_audit_versions, scenario.state) == line_count
