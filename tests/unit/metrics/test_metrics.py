"""Each metric on a small history whose answer can be worked out from the test."""

import itertools
from typing import Any

import pytest

from rollex.bench.history import records
from rollex.bench.history.files import History
from rollex.bench.history.records import Result
from rollex.bench.metrics.observations import Observations
from rollex.bench.metrics.report import NodeUsage, Report, Verdict, build_report
from rollex.bench.metrics.truth import FleetTruth, MachineTruth, Progress, SampleTruth, SlotUse
from rollex.bench.workload.adversaries import Adversary, AdversaryKind
from rollex.bench.workload.machines import Hardware, Interval, Machine, Router
from tests.support.workloads import load_quiet_workload

START_TIME = 1000.0
FORGER = Adversary(kind=AdversaryKind.FAKE_TOKENS, share=0.1)


class RunBuilder:
    """A 100 s window in a 200 s run. Version n is published at 10 n seconds.

    A machine has one slot of 100 tokens a second, so 10,000 tokens of capacity.
    """

    def __init__(self, *overrides: str) -> None:
        times = ["duration_s=200", "measure_from_s=0", "measure_until_s=100"]
        learner = ["learner.step_interval_s=10", "learner.group_size=2"]
        self.workload = load_quiet_workload(*times, *learner, *overrides)
        self.machines: list[Machine] = []
        self.truth = FleetTruth()
        self.records: list[records.Record] = []
        self.closed_tasks: dict[int, float] = {}
        self._batches: list[list[int]] = [[] for _ in range(19)]
        self._sample_ids = itertools.count(1)
        self.member_counts: dict[int, int] = {}
        self.publish_times_s = [10 * (step + 1) for step in range(19)]

    def add_machine(
        self, class_name: str = "laptop", slot_seconds: Any = None, **fields: Any
    ) -> int:
        index = len(self.machines)
        hardware = Hardware(class_name, 20.0, 1, 100.0, 10.0, 0.05, Router.REACHABLE, 0, False, 0.0)
        defaults = {"account": f"account-{index}", "is_new_account": False}
        self.machines.append(Machine(index, hardware, **(defaults | fields)))
        self.truth.machines.append(MachineTruth(index, [100 + index], slot_seconds or {}))
        return index

    def add_sample(
        self, machine: int, step: int | None = None, state: str = "expired", **fields: Any
    ) -> None:
        """Add a finished, acknowledged sample that `step` trains on, or that ends in `state`."""
        sample_id = next(self._sample_ids)
        token_count = fields.get("token_count", 1000)
        defaults = {
            "task_id": 1000 + 2 * sample_id,
            "version": 0,
            "leased_at_s": 1.0,
            "token_count": token_count,
            "reward": 0.0,
            "progress": Progress.FINISHED,
            "started_at_s": 1.0,
            "ended_at_s": 11.0,
            "generated_token_count": token_count,
            "revealed_at_s": 11.0,
            "acknowledged_at_s": 11.01,
        }
        self.truth.samples.append(SampleTruth(machine, sample_id, **(defaults | fields)))
        self.add_record(records.Read, 199, 199, sample_id, state if step is None else "consumed")
        if step is not None:
            self._batches[step].append(sample_id)

    def add_submission(self, machine: int, ready_at_s: float, latency_s: float) -> None:
        times = {"ended_at_s": ready_at_s, "revealed_at_s": ready_at_s}
        self.add_sample(machine, acknowledged_at_s=ready_at_s + latency_s, **times)

    def add_record(self, record_type: Any, start_s: float, end_s: float, *fields: Any) -> None:
        self.records.append(record_type(START_TIME + start_s, START_TIME + end_s, *fields))

    def build_report(self, nodes: Any = None, skipped: Any = (), violations: Any = ()) -> Report:
        for step, ids in enumerate(self._batches):
            time_s, new_hash = self.publish_times_s[step], bytes([step + 1])
            counts = [self.member_counts.get(sample_id, 1) for sample_id in ids]
            fields = (step, bytes([step]), ids, [], new_hash, 0.01, counts)
            self.add_record(records.Train, time_s, time_s, 0, *fields)
            self.add_record(records.Publish, time_s, time_s, 0, step + 1, new_hash, True, Result.OK)
        run = Observations(
            self.workload,
            self.machines,
            self.truth,
            History(self.records),
            START_TIME,
            self.closed_tasks,
        )
        return build_report(run, list(violations), nodes or {}, list(skipped))


def test_token_efficiency_and_losses_account_for_all_capacity() -> None:
    run = RunBuilder()
    uses = {SlotUse.GENERATING: 85, SlotUse.WAITING_FOR_WEIGHTS: 10, SlotUse.LEARNER_BUSY: 5}
    steady = run.add_machine(slot_seconds=uses)
    sleeper = run.add_machine(slot_seconds={SlotUse.GENERATING: 60}, sleeps=[Interval(60, 150)])
    leaver = run.add_machine(slot_seconds={SlotUse.GENERATING: 40}, departs_at_s=40)
    run.add_sample(run.add_machine(adversary=FORGER), step=1)
    run.add_sample(steady, step=1, token_count=5000)
    run.add_sample(steady, state="expired", token_count=2000)
    run.add_sample(steady, state="duplicate", token_count=1000)
    run.add_sample(steady, step=12, started_at_s=100.0)
    run.add_sample(sleeper, step=2, token_count=5400)
    run.add_sample(sleeper, acknowledged_at_s=None, refusal="duplicate", token_count=600)
    unfinished = {"progress": Progress.STARTED, "acknowledged_at_s": None, "token_count": 9000}
    run.add_sample(leaver, state="abandoned", generated_token_count=4000, **unfinished)

    report = run.build_report()

    assert report.metrics["token_efficiency"] == pytest.approx(10_400 / 20_000)
    assert report.metrics["goodput_per_hour"] == 2 * 36
    assert report.lost_tokens == pytest.approx(
        {
            "abandoned": 0.2,
            "aged_out": 0.1,
            "waiting_for_weights": 0.05,
            "checking": 0.05,
            "duplicate": 0.03,
            "idle_learner_busy": 0.025,
            "window_edge": 0.025,
        }
    )


def test_yield_counts_refused_and_cancelled_samples_unless_their_machine_left() -> None:
    run = RunBuilder()
    steady, leaver = run.add_machine(), run.add_machine(departs_at_s=50)
    run.add_sample(steady, step=1)
    run.add_sample(steady, state="expired")
    run.add_sample(steady, acknowledged_at_s=None, refusal="stale")
    run.add_sample(steady, acknowledged_at_s=None, refusal="stale", progress=Progress.CANCELLED)
    run.add_sample(steady, acknowledged_at_s=None, progress=Progress.CRASHED)
    run.add_sample(leaver, acknowledged_at_s=None)
    assert run.build_report().metrics["yield"] == 1 / 4


def test_yield_and_bans_leave_out_accounts_of_adversaries_and_clones() -> None:
    run = RunBuilder()
    honest_machine = run.add_machine()
    run.add_sample(honest_machine, step=1)
    run.add_machine(account="shared", adversary=FORGER)
    original = run.add_machine()
    others = [run.add_machine(account="shared"), original, run.add_machine(original_index=original)]
    for machine in others:
        run.add_sample(machine, state="excluded")
    for machine in (honest_machine, *others):
        run.add_record(records.Ban, 50, 50, 100 + machine)
    run.add_record(records.Ban, 50, 50, 100 + run.add_machine(), False)
    metrics = run.build_report().metrics
    assert (metrics["yield"], metrics["honest_bans"]) == (1, 1)


def test_long_samples_are_those_above_the_90th_percentile_of_the_distribution() -> None:
    run = RunBuilder()
    machine = run.add_machine()
    # 1550 * exp(0.7 * 1.2816) = 3801.3
    run.add_sample(machine, token_count=3801)
    run.add_sample(machine, token_count=3802)
    run.add_sample(machine, step=1, token_count=9000)
    assert run.build_report().metrics["long_sample_yield"] == 1 / 2


def test_class_and_newcomer_yields_count_idle_slots() -> None:
    run = RunBuilder()
    idleness = {SlotUse.PROBATION_QUEUE: 10, SlotUse.WAITING_FOR_WEIGHTS: 20}
    run.add_sample(run.add_machine("laptop", idleness, is_new_account=True), step=1)
    run.add_sample(run.add_machine("server"), step=1)
    report = run.build_report()
    assert report.details["class_yields"] == {"laptop": 1 / 4, "server": 1}
    assert (report.metrics["class_yield"], report.metrics["newcomer_yield"]) == (1 / 4, 1 / 2)


def test_group_is_complete_even_if_it_spans_steps() -> None:
    run = RunBuilder()
    machine = run.add_machine()
    for task_id, step in ((0, 1), (1, 3), (2, 1), (3, None)):
        run.add_sample(machine, step, task_id=task_id)
    assert run.build_report().metrics["complete_group_share"] == 2 / 3


def test_group_is_whole_only_for_members_whose_advantage_covers_all_trained_ones() -> None:
    run = RunBuilder()
    machine = run.add_machine()
    for task_id, step in ((0, 1), (1, 3), (2, 1), (3, None), (4, 2), (5, 2)):
        run.add_sample(machine, step, task_id=task_id)
    run.member_counts = {1: 1, 2: 2, 3: 1, 5: 2, 6: 2}
    assert run.build_report().metrics["whole_group_share"] == 4 / 5


def test_losses_are_split_by_class() -> None:
    run = RunBuilder()
    run.add_machine("laptop", {SlotUse.BATCH_TAIL: 10})
    run.add_sample(run.add_machine("server", {SlotUse.BATCH_TAIL: 50}), refusal="stale")
    losses = run.build_report().lost_tokens_by_class
    assert losses["idle_batch_tail"] == {"laptop": 0.05, "server": 0.25}
    assert losses["stale_before_ack"] == {"server": 0.05}


def test_mean_token_lag_weighs_samples_by_length() -> None:
    run = RunBuilder()
    machine = run.add_machine()
    run.add_sample(machine, step=4, token_count=3000)
    run.add_sample(machine, step=2, token_count=1000, true_version=2)
    run.add_sample(machine, state="expired")
    assert run.build_report().metrics["mean_token_lag"] == 3


def test_step_rate_counts_a_stall_that_outlasts_the_window_but_no_outage() -> None:
    run = RunBuilder()
    run.publish_times_s = [0, 10, 25, 55, 65, 95, 135, *range(136, 148)]
    run.add_record(records.Fault, 30, 50, "kill", "learner", [])
    run.add_record(records.Fault, 56, 64, "kill", "ledger:all", [0, 1, 2])
    real_s = 10 + 15 + 10 + 10 + 30 + 40
    assert run.build_report().metrics["step_rate_share"] == 60 / real_s


def test_ready_to_ack_includes_the_commit_and_faults_that_leave_a_quorum() -> None:
    run = RunBuilder("pass.max_recovery_s=3")
    times = {"ended_at_s": 20, "revealed_at_s": 29.9, "acknowledged_at_s": 30}
    run.add_sample(run.add_machine(), link_delay_s=0.125, **times)
    run.add_record(records.Fault, 19, 40, "kill", "ledger:0", [0])
    run.add_record(records.Fault, 22, 28, "kill", "gateway:all", [])
    assert run.build_report().metrics["ready_to_ack_p99_ms"] == pytest.approx(3900)


def test_ack_gap_shows_an_outage_that_recovery_does_not() -> None:
    run = RunBuilder()
    machine = run.add_machine()
    for index in range(800):
        ready_at_s = index / 4
        run.add_submission(machine, ready_at_s, 151 - ready_at_s if 150 < ready_at_s < 151 else 0)
    run.add_record(records.Fault, 150, 160, "kill", "ledger:0", [0])
    report = run.build_report()
    assert (report.metrics["recovery_s"], report.metrics["ack_gap_s"]) == (0, 1)
    assert report.details["ack_gap_s"]["window"] == 0.25


def test_details_show_each_step_and_the_efficiency_during_a_fault() -> None:
    run = RunBuilder()
    machine = run.add_machine()
    run.add_sample(machine, step=0)
    run.add_sample(machine, step=2, started_at_s=21.0, token_count=500)
    run.add_record(records.Fault, 20, 40, "kill", "gateway:0", [])
    run.publish_times_s[1] += 3
    details = run.build_report().details
    assert details["token_efficiency_during_faults"] == {"kill gateway:0 at 20.0 s": 0.25}
    assert details["step_sample_counts"][:3] == [1, 0, 1]
    assert details["step_durations_s"][:3] == [13, 7, 10]


def test_efficiency_by_minute_omits_the_incomplete_last_minute() -> None:
    run = RunBuilder()
    machine = run.add_machine()
    run.add_sample(machine, step=6, started_at_s=59.0, token_count=1500)
    run.add_sample(machine, step=7, started_at_s=61.0, token_count=500)
    assert run.build_report().details["token_efficiency_by_minute"] == [0.25]


def test_forged_shares() -> None:
    run = RunBuilder()
    honest, forger = run.add_machine(), run.add_machine(adversary=FORGER)
    for step in (1, 1, 1, 1, 2, 2, 2):
        run.add_sample(honest, step)
    run.add_sample(forger, step=2, is_forged=True)
    run.add_sample(forger, state="excluded", is_forged=True)
    report = run.build_report()
    assert report.metrics["forged_share"] == 1 / 8
    assert report.metrics["forged_share_per_step"] == 1 / 4
    summary = report.adversaries["fake_tokens"]
    assert (summary.forged_count, summary.forged_trained_count) == (2, 1)


def test_reward_bias_counts_each_issued_task_once() -> None:
    run = RunBuilder()
    machine = run.add_machine()
    run.add_sample(machine, step=1, task_id=0, reward=1.0, submitted_reward=1.0)
    run.add_sample(machine, task_id=1)
    run.add_sample(machine, task_id=1)
    assert run.build_report().metrics["reward_bias"] == 1 - 1 / 2


def test_ack_latency_leaves_out_quorum_outages_and_recovery_limits() -> None:
    run = RunBuilder("pass.max_recovery_s=3")
    machine = run.add_machine()
    for index in range(1, 101):
        run.add_submission(machine, 10, index / 1000)
    run.add_record(records.Fault, 20, 40, "kill", "ledger:0", [0])
    run.add_record(records.Fault, 50, 60, "kill", "ledger:all", [0, 1, 2])
    for ready_at_s in (22.9, 55, 62.9):
        run.add_submission(machine, ready_at_s, 5)
    assert run.build_report().metrics["ack_p99_ms"] == pytest.approx(99)


def test_unanswered_reveal_counts_until_the_end_of_the_run_unless_its_machine_left() -> None:
    run = RunBuilder()
    run.add_sample(run.add_machine(departs_at_s=11.001), step=1, acknowledged_at_s=None)
    run.add_sample(run.add_machine(), revealed_at_s=190.0, acknowledged_at_s=None)
    assert run.build_report().metrics["ack_p99_ms"] == 10_000


def test_recovery_starts_at_the_fault_or_at_the_end_of_the_outage() -> None:
    run = RunBuilder()
    machine = run.add_machine()
    slow_spans = [Interval(20, 21), Interval(24, 25), Interval(50, 62), Interval(80, 100)]
    for index in range(500):
        ready_at_s = 0.05 + index / 5
        is_slow = any(span.contains_time(ready_at_s) for span in slow_spans)
        run.add_submission(machine, ready_at_s, 1.1 if is_slow else 0.9)
    run.add_record(records.Fault, 20, 40, "kill", "ledger:0", [0])
    run.add_record(records.Fault, 50, 60, "kill", "ledger:all", [0, 1, 2], False, 0.1)
    run.add_record(records.Fault, 80, 90, "pause", "ledger:1", [1], True)
    report = run.build_report()
    assert list(report.details["recovery_s"].values()) == pytest.approx([4.9, 1.9])
    assert report.metrics["recovery_s"] == pytest.approx(4.9)


def test_recovery_from_a_partition_of_all_ledger_nodes_starts_when_it_heals() -> None:
    run = RunBuilder()
    machine = run.add_machine()
    for index in range(500):
        ready_at_s = 0.05 + index / 5
        run.add_submission(machine, ready_at_s, 40.2 - ready_at_s if 20 < ready_at_s < 40 else 0.1)
    run.add_record(records.Fault, 20, 40, "partition", "ledger:all", [], False, 0.0, True)
    assert run.build_report().metrics["recovery_s"] == 0


def test_system_that_takes_no_more_samples_never_recovers() -> None:
    run = RunBuilder()
    run.add_submission(run.add_machine(), 10, 0.01)
    run.add_record(records.Fault, 20, 40, "kill", "ledger:0", [0])
    assert run.build_report().metrics["recovery_s"] == 180


def test_starvation_counts_inside_the_window_while_a_quorum_exists() -> None:
    run = RunBuilder("measure_from_s=10", "learner.claim_mode=per_step")
    for start_s, end_s in ((0, 14), (45, 65), (95, 150)):
        run.add_record(records.Starvation, start_s, end_s, 0, 0)
    run.add_record(records.Fault, 50, 60, "kill", "ledger:all", [0, 1, 2])
    report = run.build_report()
    assert (report.details["starved_s"], report.details["startup_wait_s"]) == (4 + 10 + 5, 10)
    assert report.metrics["starved_steps"] == 1


def test_streaming_learner_starves_only_once_its_interval_has_passed() -> None:
    run = RunBuilder("learner.claim_mode=streaming")
    run.publish_times_s = [0, 10, 33, *range(43, 203, 10)]
    for start_s, end_s in ((1, 9), (12, 33)):
        run.add_record(records.Starvation, start_s, end_s, 0, 0)
    assert run.build_report().details["starved_s"] == 13


def test_start_lag_is_measured_from_the_latest_published_version() -> None:
    run = RunBuilder()
    machine = run.add_machine()
    for version in [5] * 18 + [3, 0]:
        run.add_sample(machine, started_at_s=55.0, version=version)
    assert run.build_report().metrics["start_lag_p95"] == 2


@pytest.mark.parametrize(("ending", "expected_s"), [("reissue", 31), ("close", 12), ("none", 150)])
def test_task_of_a_departed_machine_waits_until_reissued_or_closed(
    ending: str, expected_s: float
) -> None:
    run = RunBuilder()
    leaver = run.add_machine(departs_at_s=50)
    run.add_sample(leaver, state="abandoned", task_id=7, acknowledged_at_s=None)
    if ending == "reissue":
        run.add_sample(run.add_machine(), task_id=7, leased_at_s=81.0)
    elif ending == "close":
        run.closed_tasks[7] = 62.0
    assert run.build_report().metrics["task_reissue_s"] == expected_s


def test_skipped_version_is_delivered_with_the_next_one() -> None:
    run = RunBuilder("measure_until_s=35")
    run.add_machine()
    run.truth.machines[0].installations = [(0, 0), (12, 1), (33, 3)]
    delivery_s = run.build_report().details["version_delivery_s"]
    assert (delivery_s["p50"], delivery_s["max"]) == (3, 13)


def test_rss_is_that_of_the_largest_ledger_or_gateway_node() -> None:
    sizes_mb = {"ledger-0": 100, "gateway-1": 300, "learner": 900, "fleet": 2000}
    nodes = {name: NodeUsage(peak_rss_mb=size_mb) for name, size_mb in sizes_mb.items()}
    assert RunBuilder().build_report(nodes).metrics["rss_mb"] == 300


@pytest.mark.parametrize(
    ("criteria", "violations", "expected"),
    [
        ("{min_yield=0.5, max_promise_violations=0}", [], Verdict.PASSED),
        ("{min_yield=0.51}", [], Verdict.FAILED),
        ("{max_promise_violations=0}", ["P1a: lost"], Verdict.FAILED),
        ("{min_newcomer_yield=0}", [], Verdict.FAILED),
    ],
)
def test_every_criterion_must_be_measured_and_met(
    criteria: str, violations: list[str], expected: Verdict
) -> None:
    run = RunBuilder(f"pass={criteria}")
    machine = run.add_machine()
    run.add_sample(machine, step=1)
    run.add_sample(machine)
    assert run.build_report(violations=violations).verdict is expected


@pytest.mark.parametrize(
    ("delay_ms", "skipped", "expected"),
    [(50, [], Verdict.PASSED), (51, [], Verdict.VOID), (1, ["events[0]"], Verdict.VOID)],
)
def test_late_driver_or_skipped_entry_makes_the_run_void(
    delay_ms: float, skipped: list[str], expected: Verdict
) -> None:
    run = RunBuilder()
    run.truth.scheduling_delays_p99_ms = [1, delay_ms]
    assert run.build_report(skipped=skipped).verdict is expected
