"""Sealed batches and ban evidence stay within their limits without stalling the run."""

import sys

import pytest

from rollex.exchange.cell.retention import disk_space
from rollex.protocol.commands import Outcome
from rollex.protocol.errors import RefusedError
from rollex.protocol.queries import IsCheckpointDue
from rollex.protocol.samples import Sample
from rollex.protocol.settings import RetentionSettings
from tests.support.exchange import Harness

BATCH_SAMPLE_COUNT = 10


def create_limited_run():
    harness = Harness(
        min_batch_samples=BATCH_SAMPLE_COUNT,
        max_batch_samples=BATCH_SAMPLE_COUNT,
        retention=RetentionSettings(disk_limit_mb=0.1),
    )
    return harness, harness.add_volunteer()


def seal_step(harness, volunteer):
    volunteer.submit_samples(BATCH_SAMPLE_COUNT)
    harness.verify_all()
    assert len(harness.consume()) == BATCH_SAMPLE_COUNT


def test_a_trainer_that_saves_only_due_checkpoints_always_gets_its_samples():
    harness, volunteer = create_limited_run()
    checkpoint_count = 0
    for _ in range(40):
        seal_step(harness, volunteer)
        is_due = harness.exchange.query(IsCheckpointDue())
        checkpoint_count += is_due
        harness.publish(has_checkpoint=is_due)
        harness.advance_time()
    assert 4 <= checkpoint_count <= 10


def test_a_version_that_would_deadlock_the_run_is_refused_until_it_has_a_checkpoint():
    harness, volunteer = create_limited_run()

    def train_without_checkpoints():
        for _ in range(40):
            seal_step(harness, volunteer)
            harness.publish(has_checkpoint=False)

    for _ in range(2):
        with pytest.raises(RefusedError, match="with a checkpoint"):
            train_without_checkpoints()
        assert harness.state.version - harness.root.checkpoint.version >= 7
        harness.publish()
        harness.advance_time()


def count_lines_of_ban(earlier_ban_count):
    """Return the Python lines that one ban executes when it releases all earlier evidence."""
    harness = Harness(retention=RetentionSettings(evidence_limit_mb=0.00025))
    state, events = harness.state, []

    def trace_line(_frame, event, _argument):
        events.append(event)
        return trace_line

    def ban_new_worker():
        worker = state.workers[harness.add_volunteer().worker_id]
        sample = Sample(1, 0, 0, 0, state.version, worker.worker_id, 0, 0)
        harness.report_verdicts([sample], True, Outcome.FAIL)

    harness.publish()
    for _ in range(earlier_ban_count):
        ban_new_worker()
    assert all(ban.evidence.route for ban in state.bans)
    harness.publish()
    previous_trace = sys.gettrace()
    sys.settrace(trace_line)
    try:
        ban_new_worker()
    finally:
        sys.settrace(previous_trace)
    assert not any(ban.evidence.route for ban in state.bans)
    assert not harness.root.evidence_artifacts
    return len(events)


def test_the_cost_of_releasing_evidence_is_linear_in_the_number_of_bans():
    assert count_lines_of_ban(800) < 12 * count_lines_of_ban(80)


def test_records_of_tiny_samples_make_a_checkpoint_due_and_stop_leases(monkeypatch):
    """Their payloads take about a hundredth of the limit."""
    monkeypatch.setattr(disk_space, "_SNAPSHOT_MARGIN_BYTES", 0)
    step_count, limit_mb = 500, 15
    harness = Harness(
        min_batch_samples=step_count,
        max_batch_samples=step_count,
        retention=RetentionSettings(disk_limit_mb=limit_mb),
    )
    volunteer, due_versions = harness.add_volunteer(), []

    def train_without_checkpoints():
        for version in range(15):
            for _ in range(step_count):
                volunteer.submit(volunteer.take_lease(), token_count=4)
            harness.verify_all()
            harness.consume()
            due_versions.extend([version] * harness.exchange.query(IsCheckpointDue()))
            harness.publish(has_checkpoint=False)

    with pytest.raises(RefusedError, match="with a checkpoint"):
        train_without_checkpoints()
    assert due_versions[0] == harness.state.version // 2
    assert disk_space.count_free_bytes(harness.state) <= 0
    harness.publish()
    for _ in range(50):
        harness.advance_time()
    harness.archive_pages()
    assert disk_space.count_free_bytes(harness.state) > 0
