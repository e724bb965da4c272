"""The task limit fills the learner's steps, and prefers fast sessions in an oversupply."""

from pathlib import Path

import pytest

from benchmarks import admission, scheduling
from rollex.exchange.cell.scheduling.task_limit import adapt_task_limit
from rollex.protocol.messages import WaitReason
from rollex.protocol.operations import DetachSession
from rollex.protocol.samples import SampleState
from tests.support.exchange import Harness

CAPACITY_LOSS_PATH = Path(scheduling.__file__).parent / "workloads" / "capacity-loss.toml"


@pytest.fixture
def simulate_fleet(monkeypatch):
    classes = [(count // 4, *rest) for count, *rest in admission.MACHINE_CLASSES]
    monkeypatch.setattr(admission, "MACHINE_CLASSES", classes)
    return lambda flags: admission.Simulation(admission.parse_arguments(flags.split())).run()


def test_steps_fill_although_a_group_takes_most_of_the_version_window(simulate_fleet):
    assert simulate_fleet("--step-s 15 --group-size 32")["batch_fill"] > 0.9


def test_oversupply_lowers_the_lag_and_does_not_shorten_the_samples(simulate_fleet):
    result = simulate_fleet("--supply-ratio 2")
    baseline = simulate_fleet("--supply-ratio 0.5 --warmup-steps 4 --steps 6")
    assert result["batch_fill"] > 0.97
    assert result["mean_token_lag"] < baseline["mean_token_lag"]
    assert result["relative_length"] > 0.98


def test_fast_sessions_shorten_the_steps_of_a_learner_that_waits_for_its_batch(simulate_fleet):
    flags = "--step-s 10 --group-size 32 --claim-mode per_step --fixed-batch"
    # With no preference for fast sessions, a step takes about 50 s.
    assert simulate_fleet(f"{flags} --warmup-steps 6 --steps 8")["step_s"] < 40


def create_fleet(task_count):
    """The first step ends with `task_count` unfinished tasks of 20 allowed. Then 16 remain."""
    harness = Harness(max_batch_samples=8)
    fast, slow = harness.add_volunteer(), harness.add_volunteer()
    fast.submit_samples(7)
    lease = slow.take_lease()
    harness.advance_time(1)
    slow.submit(lease)
    harness.verify_all()
    harness.consume(max_count=8)
    fast.submit_samples(task_count)
    harness.verify_all()
    harness.publish()
    if task_count > 16:
        harness.consume(max_count=task_count - 16)
    return harness, fast, slow


@pytest.mark.parametrize(("task_count", "expected_reason"), [(20, WaitReason.STANDBY), (16, None)])
def test_slow_session_is_on_standby_only_if_a_step_ended_at_the_limit(task_count, expected_reason):
    _, fast, slow = create_fleet(task_count)
    assert slow.request_grant(1).wait_reason is expected_reason
    assert fast.request_grant(1).leases


def test_lost_lease_does_not_keep_a_session_on_standby_once_its_task_is_leased_again():
    harness, fast, slow = create_fleet(20)
    harness.consume(max_count=4)
    for _ in range(2):
        departing = harness.add_volunteer()
        assert len(departing.request_grant(2).leases) == 2
        harness.apply_operation(DetachSession(departing.worker_id, departing.session_id))
        harness.advance_time(6)
    assert len(fast.request_grant(2).leases) == 2
    assert sum(harness.state.state_counts[: SampleState.CONSUMED]) == 18
    assert harness.state.scheduling.unfinished_task_count < 16
    assert slow.request_grant(1).leases


def test_standby_ends_when_the_fast_sessions_leave_and_the_step_is_overdue():
    harness, fast, slow = create_fleet(20)
    harness.apply_operation(DetachSession(fast.worker_id, fast.session_id))
    harness.advance_time(25)
    assert len(slow.request_grant(2).leases) == 2


def test_standby_ends_when_the_fast_sessions_leave_and_steps_end_on_time():
    harness, fast, slow = create_fleet(20)
    harness.apply_operation(DetachSession(fast.worker_id, fast.session_id))
    for _ in range(3):
        harness.consume(max_count=4)
        harness.publish()
    for _ in range(20):
        wait_reason = slow.request_grant(1).wait_reason
    assert wait_reason is WaitReason.LEARNER_BUSY


@pytest.mark.parametrize(("step_count", "expected_limit"), [(1, 20), (2, 26)])
def test_shortfall_raises_the_limit_except_in_the_first_step(step_count, expected_limit):
    harness = Harness(max_batch_samples=8)
    volunteer = harness.add_volunteer()
    for _ in range(step_count):
        for lease in volunteer.request_grant(32).leases[:2]:
            volunteer.submit(lease)
        harness.add_volunteer().request_grant(1)
        harness.verify_all()
        harness.consume()
        harness.publish()
        volunteer = harness.add_volunteer()
    assert harness.state.scheduling.task_limit == expected_limit


@pytest.mark.parametrize(("waiting_count", "expected_limit"), [(0, 26), (3, 23), (8, 22)])
def test_samples_that_begin_to_wait_for_their_groups_are_no_shortfall(
    waiting_count, expected_limit
):
    harness = Harness(group_size=2, max_batch_samples=8)
    volunteer = harness.add_volunteer()
    leases = [volunteer.take_lease() for _ in range(20)]
    for delivered_leases in (leases[:2], leases[2:4] + leases[4::2][:waiting_count]):
        harness.add_volunteer().request_grant(32)
        for lease in delivered_leases:
            volunteer.submit(lease)
        harness.verify_all()
        assert len(harness.consume()) == 2
        harness.publish()
    assert harness.state.scheduling.task_limit == expected_limit


@pytest.mark.parametrize(("total_count", "expected_limit"), [(8, 160), (16, 80), (64, 40)])
def test_cells_divide_the_initial_limit_by_their_shares_of_a_step(total_count, expected_limit):
    harness = Harness(max_batch_samples=64, max_lag=4)
    harness.add_volunteer().submit_samples(8)
    harness.verify_all()
    harness.consume()
    harness.state.cell_count = 4
    adapt_task_limit(harness.state, total_count)
    assert harness.state.scheduling.task_limit == expected_limit


@pytest.mark.parametrize("max_lag", [1, 4])
def test_leases_within_an_account_share_cannot_stall_a_run_whose_limit_is_one_batch(max_lag):
    harness = Harness(group_size=32, min_batch_samples=256, max_lag=max_lag)
    honest, hoarder = harness.add_volunteer(slot_count=1024), harness.add_volunteer()

    def supply_samples():
        harness.advance_time(1)
        hoarder.request_grant(0)
        while leases := honest.request_grant(32).leases:
            for lease in leases:
                honest.submit(lease)
        harness.verify_all()

    supply_samples()
    for step in range(20):
        assert len(harness.consume(max_count=256)) == 256
        if step == 19:
            hoarder.take_lease()
            honest.submit_samples(32)
            hoarder.take_lease()
        for _ in range(10):
            supply_samples()
        harness.publish()
    assert harness.state.batches.complete_sample_count < 256
    for _ in range(20):
        supply_samples()
    assert harness.state.batches.complete_sample_count >= 256


def test_session_on_standby_gets_a_reopened_task_that_no_faster_one_takes():
    harness, fast, slow = create_fleet(20)
    lease = fast.take_lease()
    harness.apply_operation(DetachSession(fast.worker_id, fast.session_id))
    assert slow.request_grant(1).wait_reason is WaitReason.STANDBY
    harness.advance_time(6)
    grant = slow.request_grant(2)
    assert [each.task_id for each in grant.leases] == [lease.task_id]
    assert grant.wait_reason is WaitReason.STANDBY


@pytest.mark.parametrize(("wait_s", "expected_limit"), [(0, 20), (10, 24)])
def test_wait_of_a_learner_with_a_fixed_batch_raises_the_limit(wait_s, expected_limit):
    harness = Harness(min_batch_samples=8, max_batch_samples=8)
    volunteer = harness.add_volunteer()
    leases = volunteer.request_grant(32).leases
    for first_index in (0, 8):
        while harness.add_volunteer().request_grant(1).leases:
            pass
        for lease in leases[first_index : first_index + 8]:
            volunteer.submit(lease)
        harness.verify_all()
        harness.consume()
        harness.advance_time_while_online(10 + wait_s)
        harness.publish(wait_ms=1000 * wait_s)
    assert harness.state.scheduling.task_limit == expected_limit


def test_steps_and_reissues_stay_on_time_when_the_fastest_machines_leave():
    overrides = ["fleet.worker_count=250", "fleet.account_count=140", "samples.problem_count=80"]
    overrides += ["learner.min_batch_samples=96", "learner.max_batch_samples=128"]
    overrides += ["environment.verifier_slots=25", "duration_s=700"]
    result = scheduling.simulate_workload(CAPACITY_LOSS_PATH, overrides)
    assert result["step_rate"] > 0.85
    assert 30 < result["max_reissue_s"] < 60
    assert result.get("idle_throttled", 0) < 0.005
