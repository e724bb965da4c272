"""Each stage in turn gets twice its capacity, in virtual time."""

import math

import pytest
from msgspec.structs import replace

from rollex.admin.status import CellStatus, ClusterStatus
from rollex.protocol.limits import BLOB_SHARE_OF_DISK
from rollex.protocol.operations import IntakeStage
from rollex.protocol.settings import RetentionSettings
from tests.support import intake_overload
from tests.support.exchange import check_invariants
from tests.support.intake_overload import Worker, run_cell
from tests.support.known_issues import mark_known_issue

CAPACITY, LEASE_S, STEP_S = 100, 4, 6
SHARED_STAGES = {
    IntakeStage.STORES: "blob stores",
    IntakeStage.LEDGER: "ledger leader",
    IntakeStage.FOLLOWERS: "ledger followers",
    IntakeStage.GATEWAYS: "gateways",
}


def create_cell(load):
    return run_cell(load * CAPACITY, LEASE_S, STEP_S, gateway_count=2, slot_count=4)


def assert_nobody_is_charged(cell):
    state = cell.harness.state
    assert not any(worker.loss_rate for worker in state.workers.values())
    assert state.totals.closed_task_count == 0


@pytest.mark.parametrize("stage", SHARED_STAGES)
def test_cell_keeps_the_rate_of_its_slowest_stage(stage):
    with create_cell(load=2) as cell:
        cell.run_for(2 * STEP_S)
        cell.stages[stage].rate = CAPACITY
        assert cell.run_for(10 * STEP_S).trained_rate >= 0.9 * CAPACITY
        for _ in range(2):
            result = cell.run_for(5 * STEP_S)
            assert result.trained_rate >= 0.9 * CAPACITY
            assert result.p99_s < 2
            # These bound the gateways' memory, and the log and payloads that followers keep.
            assert result.max_pending_count < 2 * CAPACITY
            assert result.max_follower_lag_s < 3
            assert result.status.slow_stage is stage
        problem = ClusterStatus([CellStatus(result.status, [])]).overload_problem
        assert problem.endswith(SHARED_STAGES[stage])
        assert_nobody_is_charged(cell)
        check_invariants(cell.harness.state)


def test_ledger_that_suddenly_loses_most_of_its_capacity_soon_has_a_short_queue():
    with create_cell(load=4) as cell:
        cell.run_for(2 * STEP_S)
        (leader := cell.stages[IntakeStage.LEDGER]).rate = CAPACITY
        for elapsed_s in range(1, 6 * STEP_S):
            cell.run_for(1)
            assert not any(gateway.intake.slowness.take_verdict() for gateway in cell.gateways)
            if elapsed_s >= 4 * LEASE_S:
                # Seals and verdicts wait in this queue.
                assert leader.backlog_ms < 1500
                assert cell.harness.state.scheduling.intake.max_sample_id is not None


@pytest.mark.parametrize(
    "load", [0.4, pytest.param(2, marks=mark_known_issue("no spare capacity drains the backlog"))]
)
def test_reveals_are_timely_within_five_seconds_after_a_failover(load):
    with create_cell(load) as cell:
        (leader := cell.stages[IntakeStage.LEDGER]).rate = CAPACITY
        cell.run_for(10 * STEP_S)
        leader.stall(3)
        # The reveals of the first 5 s may be acknowledged in one more.
        cell.run_for(5 + 1)
        for _ in range(5):
            latencies_s = cell.run_for(1).latencies_s
            assert sum(latency_s <= 1 for latency_s in latencies_s) >= 0.9 * len(latencies_s)


def test_steps_are_even_at_the_disk_limit():
    retention = RetentionSettings(disk_limit_mb=45)
    with run_cell(2 * CAPACITY, LEASE_S, STEP_S, gateway_count=1, retention=retention) as cell:
        cell.run_for(15 * STEP_S)
        results, blobs = [], cell.harness.state.blobs
        for _ in range(12):
            results.append(cell.run_for(STEP_S))
            assert blobs.pinned_bytes <= 1e6 * retention.disk_limit_mb * BLOB_SHARE_OF_DISK
        rates = [result.trained_rate for result in results]
        assert min(rates) >= 0.85 * max(rates) >= 0.85 * CAPACITY
        assert results[-1].status.slow_stage is IntakeStage.DISK_LIMIT
        assert_nobody_is_charged(cell)

        harness = cell.harness
        harness.settings = replace(harness.settings, retention=RetentionSettings(disk_limit_mb=450))
        cell.restarts_learner = True
        cell.run_for(6 * STEP_S)
        result = cell.run_for(3 * STEP_S)
        assert result.trained_rate >= 1.9 * CAPACITY
        assert result.status.slow_stage is None


def test_pace_at_the_disk_limit_is_steady_soon_after_the_start_and_after_a_late_checkpoint():
    retention = RetentionSettings(disk_limit_mb=45)
    with run_cell(2 * CAPACITY, LEASE_S, STEP_S, gateway_count=1, retention=retention) as cell:
        # The first leases fill the space, which returns only three steps later.
        cell.run_for(4 * STEP_S)
        counts = [len(cell.run_for(STEP_S).latencies_s) for _ in range(6)]
        cell.step_s = 4 * STEP_S
        cell.run_for(STEP_S)
        cell.step_s = STEP_S
        cell.run_for(5 * STEP_S)
        counts += [len(cell.run_for(STEP_S).latencies_s) for _ in range(5)]
        assert min(counts) >= 0.85 * max(counts) >= CAPACITY * STEP_S


def test_outage_that_fills_the_disk_does_not_set_the_later_pace():
    retention = RetentionSettings(disk_limit_mb=450)
    with run_cell(2 * CAPACITY, 2, 2, gateway_count=1, retention=retention) as cell:
        cell.run_for(10)
        # The lifetime that a long outage of the learner leaves behind.
        pace = cell.harness.state.scheduling.disk_pace
        pace.lifetimes_ms, pace.leases_per_ms, pace.is_limited = [1e6], 0.01, True
        cell.run_for(15)
        assert len(cell.run_for(10).latencies_s) >= 1.8 * CAPACITY * 10


def test_pace_after_an_outage_recovers_without_a_second_checkpoint():
    retention = RetentionSettings(disk_limit_mb=120)
    with run_cell(2 * CAPACITY, 2, 2, gateway_count=1, retention=retention) as cell:
        cell.run_for(5)
        cell.step_s = 200
        cell.run_for(5)
        cell.step_s = 2
        version = cell.harness.state.version
        while cell.harness.state.version < version + 2:
            cell.run_for(1)
        cell.takes_checkpoints = False
        cell.run_for(6)
        assert len(cell.run_for(10).latencies_s) >= 1.8 * CAPACITY * 10


def test_pace_follows_a_raised_disk_limit_before_the_next_checkpoint():
    retention = RetentionSettings(disk_limit_mb=45)
    with run_cell(2 * CAPACITY, LEASE_S, STEP_S, gateway_count=1, retention=retention) as cell:
        cell.run_for(5 * STEP_S)
        cell.step_s, harness = 10 * STEP_S, cell.harness
        assert cell.run_for(STEP_S + 1).status.slow_stage is IntakeStage.DISK_LIMIT
        harness.settings = replace(harness.settings, retention=RetentionSettings(disk_limit_mb=450))
        harness.epoch = harness.open_session().epoch
        cell.run_for(2 * STEP_S)
        result = cell.run_for(STEP_S)
        assert len(result.latencies_s) >= 1.8 * CAPACITY * STEP_S
        assert result.status.slow_stage is None


def test_rate_returns_soon_after_a_loss_of_capacity_has_ended():
    with create_cell(load=2) as cell:
        cell.run_for(3 * STEP_S)
        cell.stages[IntakeStage.STORES].rate = CAPACITY
        cell.run_for(8 * STEP_S)
        cell.stages[IntakeStage.STORES].rate = math.inf
        cell.run_for(8 * LEASE_S)
        assert len(cell.run_for(LEASE_S).latencies_s) >= 1.8 * CAPACITY * LEASE_S


def test_fleet_that_grows_after_an_overload_soon_has_its_full_rate():
    with create_cell(load=2) as cell:
        cell.run_for(3 * STEP_S)
        cell.stages[IntakeStage.STORES].rate = CAPACITY
        cell.run_for(8 * STEP_S)
        cell.stages[IntakeStage.STORES].rate = math.inf
        for index in range(6 * CAPACITY * LEASE_S // 16):
            cell.workers.append(Worker(cell.gateways[index % 2], slot_count=16))
        cell.run_for(6 * LEASE_S)
        assert len(cell.run_for(LEASE_S).latencies_s) >= 0.9 * 8 * CAPACITY * LEASE_S


def test_budget_ends_once_the_capacity_has_returned():
    with create_cell(load=2) as cell:
        cell.stages[IntakeStage.STORES].rate = CAPACITY
        assert cell.run_for(8 * STEP_S).status.slow_stage is IntakeStage.STORES
        cell.stages[IntakeStage.STORES].rate = math.inf
        cell.run_for(9 * STEP_S)
        result = cell.run_for(5 * STEP_S)
        assert result.trained_rate >= 1.9 * CAPACITY
        assert cell.harness.state.scheduling.intake.max_sample_id is None


@pytest.mark.parametrize("stage", [IntakeStage.STORES, IntakeStage.LEDGER])
def test_short_stall_does_not_cut_the_rate(stage):
    with create_cell(load=0.7) as cell:
        cell.stages[stage].rate = CAPACITY
        cell.run_for(2 * STEP_S)
        cell.stages[stage].stall(3)
        cell.run_for(3 * STEP_S)
        result = cell.run_for(3 * STEP_S)
        assert result.trained_rate >= 0.66 * CAPACITY
        assert result.status.slow_stage is None


@pytest.mark.parametrize("stage", [IntakeStage.STORES, IntakeStage.LEDGER])
def test_latency_is_not_taken_for_a_queue(stage):
    with create_cell(load=2) as cell:
        cell.run_for(2 * STEP_S)
        cell.stages[stage].latency_ms = 600
        cell.run_for(4 * STEP_S)
        result = cell.run_for(3 * STEP_S)
        assert result.p99_s < 2
        assert result.status.slow_stage is None
        assert all(worker.tracker.wait_reason is None for worker in cell.workers)


@pytest.mark.parametrize(
    ("ledger_latency_ms", "min_rate"),
    [(10, 110), pytest.param(2500, 35, marks=mark_known_issue("the waiting list drains slowly"))],
)
def test_long_write_latency_does_not_cut_the_leases(ledger_latency_ms, min_rate):
    """A slow log idles each slot during its next lease's request, which allows 55 a second."""
    with run_cell(130, 3, 10, gateway_count=1, slot_count=2) as cell:
        cell.run_for(20)
        cell.stages[IntakeStage.STORES].latency_ms = 2500
        cell.stages[IntakeStage.LEDGER].latency_ms = ledger_latency_ms
        cell.run_for(30)
        assert len(cell.run_for(20).latencies_s) >= 20 * min_rate


def test_varying_write_latency_does_not_cut_the_leases():
    with run_cell(100, 3, 10, gateway_count=1, slot_count=2) as cell:
        cell.run_for(10)
        for latency_ms in [2800, 1800] * 10:
            cell.stages[IntakeStage.STORES].latency_ms = latency_ms
            cell.run_for(4)
        assert len(cell.run_for(12).latencies_s) >= 12 * 90


@pytest.mark.parametrize(
    ("payload_bytes", "gateway_count", "first_fsync_count", "recovery_s"),
    # The second case nearly fills the write slots, so its budget outlasts the first backlog.
    [(1000, 1, 3, 15), (16_000, 2, 2, 40)],
)
def test_slow_group_commits_keep_the_full_rate(
    monkeypatch, payload_bytes, gateway_count, first_fsync_count, recovery_s
):
    monkeypatch.setattr(intake_overload, "_PAYLOAD_BYTES", payload_bytes)
    with run_cell(130, 3, 10, gateway_count=gateway_count, slot_count=2) as cell:
        cell.run_for(20)
        fsync_ms, world = 2500, cell.world
        resumed_at_ms = world.now + first_fsync_count * fsync_ms

        def compute_write_duration_ms(_sample_count):
            """A write waits for the fsync in progress, and then for its own."""
            return max(resumed_at_ms, (world.now // fsync_ms + 2) * fsync_ms) - world.now

        cell.stages[IntakeStage.STORES].add_work = compute_write_duration_ms
        cell.run_for(recovery_s)
        assert len(cell.run_for(15).latencies_s) >= 15 * 115


def test_delay_that_samples_do_not_cause_does_not_stop_the_leases():
    with run_cell(0.5 * CAPACITY, 1, STEP_S, gateway_count=2, slot_count=4) as cell:
        cell.run_for(STEP_S)
        leader = cell.stages[IntakeStage.LEDGER]
        # Other commands keep a queue of 0.5 s at the leader.
        add_work = leader.add_work

        def add_delayed_work(sample_count):
            leader.busy_until_ms = max(leader.busy_until_ms, cell.world.now + 500)
            return add_work(sample_count)

        leader.add_work = add_delayed_work
        cell.run_for(10 * STEP_S)
        # The round trips of a lease's request leave its slot idle for part of the time.
        assert cell.run_for(5 * STEP_S).trained_rate >= 0.2 * CAPACITY


def test_one_slow_gateway_does_not_limit_the_others():
    with run_cell(1.5 * CAPACITY, LEASE_S, STEP_S, gateway_count=3, slot_count=4) as cell:
        cell.gateways[0].link.rate = 0.2 * CAPACITY
        cell.run_for(4 * STEP_S)
        result = cell.run_for(6 * STEP_S)
        assert result.trained_rate >= 1.1 * CAPACITY
        assert cell.harness.state.scheduling.intake.max_sample_id is None
        assert_nobody_is_charged(cell)


@pytest.mark.parametrize("returns_leases", [False, True])
def test_key_that_never_delivers_does_not_lower_the_budget(returns_leases):
    with create_cell(load=2) as cell:
        cell.stages[IntakeStage.STORES].rate = CAPACITY
        cell.run_for(10 * STEP_S)
        hoarder, rates = cell.harness.add_volunteer(slot_count=1024), []
        for _ in range(5 * STEP_S):
            for lease in hoarder.request_grant(1024).leases * returns_leases:
                hoarder.release(lease)
            rates.append(cell.run_for(1).trained_rate)
        assert hoarder.last_sample_id > 0
        assert sum(rates) / len(rates) >= 0.9 * CAPACITY


def test_reveals_that_go_stale_in_a_gateway_are_charged_to_nobody():
    with create_cell(load=1) as cell:
        cell.run_for(2 * STEP_S)
        cell.stages[IntakeStage.STORES].stall(7 * STEP_S)
        cell.run_for(9 * STEP_S)
        assert cell.harness.state.totals.lost_lease_counts["aged_out"] > CAPACITY * LEASE_S
        assert_nobody_is_charged(cell)
        assert cell.run_for(3 * STEP_S).trained_rate >= 0.9 * CAPACITY


@pytest.mark.parametrize(
    "fault", ["one gateway", "all gateways", "stores", "outage", "distance", "fsync"]
)
def test_gateway_sends_workers_away_only_if_the_others_are_faster(fault):
    with run_cell(1.5 * CAPACITY, LEASE_S, STEP_S, gateway_count=3, slot_count=4) as cell:
        cell.run_for(STEP_S)
        for gateway in cell.gateways[: {"one gateway": 1, "all gateways": 3}.get(fault, 0)]:
            gateway.link.rate = 0.25 * CAPACITY
        if fault == "stores":
            cell.stages[IntakeStage.STORES].rate = 0.75 * CAPACITY
        elif fault == "outage":
            cell.stages[IntakeStage.LEDGER].stall(3 * STEP_S)
        elif fault == "distance":
            cell.gateways[0].link.latency_ms = 300
        elif fault == "fsync":
            cell.stages[IntakeStage.LEDGER].latency_ms = 6000
        slow_indexes = set()
        for _ in range(5):
            cell.run_for(STEP_S)
            verdicts = [gateway.intake.slowness.take_verdict() for gateway in cell.gateways]
            slow_indexes |= {index for index, is_slow in enumerate(verdicts) if is_slow}
        assert slow_indexes == ({0} if fault == "one gateway" else set())
