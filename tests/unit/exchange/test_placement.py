from statistics import correlation

from rollex.protocol.commands import Outcome, ReportVerdicts, Verdict
from rollex.protocol.settings import VerificationSettings
from tests.support.exchange import HOST, Harness


def test_longer_problems_go_to_faster_machines():
    harness = Harness(group_size=2, max_batch_samples=10_000)
    state = harness.state
    state.scheduling.problem_token_counts = {index: 100 + index for index in range(1000)}
    state.scheduling.mean_sample_ms = 30_000.0
    speeds, lengths = [1 + index * 37 % 100 for index in range(600)], []
    for speed in speeds:
        volunteer = harness.add_volunteer(slot_count=1)
        state.scheduling.sessions[volunteer.session_id].tokens_per_ms = float(speed)
        lengths.append(volunteer.take_lease().problem_index)
    assert correlation(speeds[300:], lengths[300:]) > 0.7
    assert len(state.scheduling.open_group_ids) <= 16


def count_closed_tasks_after_aging_out(usual_duration_s):
    harness = Harness(max_lag=0)
    volunteer = harness.add_volunteer()
    lease = volunteer.take_lease()
    harness.advance_time(usual_duration_s)
    volunteer.submit(lease)
    harness.verify_all()
    harness.consume()
    volunteer.take_lease()
    harness.advance_time(20)
    # This seal could have taken its sample.
    harness.consume()
    harness.publish()
    harness.advance_time()
    assert harness.state.totals.lost_lease_counts == {"aged_out": 1}
    assert bool(harness.state.workers[0].loss_rate) != bool(harness.state.totals.closed_task_count)
    return harness.state.totals.closed_task_count


def test_task_that_ages_out_is_retried_only_if_it_may_have_been_withheld():
    assert count_closed_tasks_after_aging_out(usual_duration_s=10) == 1
    assert count_closed_tasks_after_aging_out(usual_duration_s=1) == 0


def test_hoarder_is_throttled_and_closes_few_tasks_although_samples_are_long():
    harness = Harness(max_lag=0)
    hoarder = harness.add_volunteer(slot_count=20)
    lease = hoarder.take_lease()
    harness.advance_time(10)
    hoarder.submit(lease)
    assert len(hoarder.request_grant(64).leases) == 64
    harness.advance_time(20)
    harness.publish()
    harness.advance_time()
    assert harness.state.totals.closed_task_count <= 12
    assert harness.state.workers[hoarder.worker_id].throttle_level


def test_long_sample_near_its_expiry_is_held_for_spare_audits():
    harness = Harness(verification=VerificationSettings(min_audit_rate=0, probation_count=0))
    volunteer = harness.add_volunteer()
    old = volunteer.take_lease()
    harness.publish(3)
    fresh = volunteer.take_lease()
    harness.advance_time(20)
    for lease in (old, fresh):
        volunteer.submit(lease)
    verdicts = [Verdict(s.sample_id, False, Outcome.PASS) for s in harness.take_checks().rescores]
    harness.exchange.apply(ReportVerdicts(HOST, 1, verdicts), harness.time_ms)
    assert [*harness.verification.hold_deadlines] == [old.sample_id, fresh.sample_id]
