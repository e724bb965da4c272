"""Phases and time shares on small histories whose answers can be worked out from the test."""

import pytest
from msgspec.structs import replace

from rollex.bench.history import records
from rollex.bench.history.records import Judgement, Method, Result, Verdict
from rollex.bench.metrics.report import NodeUsage
from rollex.bench.metrics.truth import SlotUse
from rollex.bench.workload.machines import Router
from tests.unit.metrics.test_metrics import RunBuilder


def add_verdict(run: RunBuilder, sample_id: int, time_s: float, method: Method) -> None:
    verdicts = [Verdict(sample_id, method, Judgement.PASS)]
    run.add_record(records.Report, time_s, time_s, verdicts, Result.OK)


def test_phases_of_a_sample_add_up_to_its_lifetime() -> None:
    run = RunBuilder()
    times = {"started_at_s": 1.0, "ended_at_s": 11.0, "revealed_at_s": 11.5}
    run.add_sample(run.add_machine(), step=1, acknowledged_at_s=12.0, link_delay_s=0.4, **times)
    add_verdict(run, 1, 13, Method.RESCORED)
    add_verdict(run, 1, 15, Method.REEXECUTED)
    run.add_record(records.Seal, 17, 17.25, 0, 1, 0, [1], Result.OK)

    phases = run.build_report().phases

    assert {name: phase.seconds["max"] for name, phase in phases.items()} == {
        "generation": 10,
        "commit_and_upload": 0.5,
        "reveal_to_ack": 0.5,
        "verification": 3,
        "verdict_to_seal": 2,
        "seal_call": 0.25,
        "seal_to_version": 3,
    }
    assert phases["commit_and_upload"].tail_causes == {"slow_link": 1}
    assert phases["verification"].tail_causes == {"more_work": 1}
    assert phases["verdict_to_seal"].tail_causes == {"waiting": 1}


def test_early_member_waits_for_its_group() -> None:
    run = RunBuilder()
    for sample_id, verdict_time_s in (1, 12), (2, 18):
        run.add_sample(run.add_machine(), step=1, task_id=sample_id - 1)
        add_verdict(run, sample_id, verdict_time_s, Method.RESCORED)
    run.add_record(records.Seal, 19, 19, 0, 1, 0, [1, 2], Result.OK)
    assert run.build_report().phases["verdict_to_seal"].tail_causes == {"waiting_for_group": 1}


@pytest.mark.parametrize(
    ("cause", "token_count", "seconds_per_sample"),
    [("more_work", 4000, 20.0), ("slow_machine", 1000, 80.0), ("waiting", 1000, 20.0)],
)
def test_slow_generation_is_explained(
    cause: str, token_count: int, seconds_per_sample: float
) -> None:
    run = RunBuilder()
    for _ in range(4):
        run.add_sample(run.add_machine())
    machine = run.machines[run.add_machine()]
    machine.hardware = replace(machine.hardware, seconds_per_sample=seconds_per_sample)
    run.add_sample(machine.index, token_count=token_count, ended_at_s=41.0)
    phase = run.build_report().phases["generation"]
    assert (phase.seconds["p50"], phase.seconds["max"], phase.tail_causes) == (10, 40, {cause: 1})


@pytest.mark.parametrize("cause", ["slow_link", "router", "fault", "waiting"])
def test_late_weights_are_explained(cause: str) -> None:
    run = RunBuilder("measure_until_s=15")
    for delay_s in 1, 1, 8:
        index = run.add_machine()
        truth = run.truth.machines[index]
        truth.installations, truth.peer_bytes = [(0, 0), (10 + delay_s, 1)], 10e6
        truth.first_uses = [(1, 0), (11 + delay_s, 1)]
        run.add_record(records.Observe, 0, 0, index, 0, b"")
        run.add_record(records.Observe, 10.5, 10.5, index, 1, b"")
    changes = {"slow_link": {"download_mbit_s": 15.0}, "router": {"router": Router.OUTBOUND_ONLY}}
    run.machines[-1].hardware = replace(run.machines[-1].hardware, **changes.get(cause, {}))
    run.add_record(records.Fault, 12, 17 if cause == "fault" else 13, "kill", "gateway:0", [])

    phases = run.build_report().phases

    assert phases["announcement"].seconds["max"] == 0.5
    assert phases["first_use"].seconds == {"p50": 2, "p90": 9, "p99": 9, "max": 9}
    assert phases["weights_at_machine"].tail_causes == {cause: 1}


def test_unfinished_join_lasts_until_the_end_of_the_run() -> None:
    run = RunBuilder()
    finished = run.truth.machines[run.add_machine(arrives_at_s=20, has_weights=False)]
    finished.installations, finished.operator_bytes = [(120, 12)], 1e9
    run.add_machine(arrives_at_s=50, has_weights=False)
    phases = run.build_report().phases
    assert {name: (phase.seconds["max"], phase.tail_causes) for name, phase in phases.items()} == {
        "join_new": (100, {"slow_link": 1}),
        "join_new_unfinished": (150, {"waiting": 1}),
    }


def test_time_shares() -> None:
    run = RunBuilder("environment.weight_egress_mbit_s=10")
    run.add_machine(slot_seconds={SlotUse.GENERATING: 75, SlotUse.STALE_WEIGHTS: 25})
    run.truth.machines[0].operator_bytes = 125e6
    run.add_record(records.Starvation, 80, 120, 0, 8)
    run.add_record(records.Propagation, 9, 10, 1)
    nodes = {
        name: NodeUsage(process_shares={"applier": {"computing": share, "kernel": 0.0}})
        for name, share in {"ledger-0": 0.5, "ledger-1": 0.25}.items()
    }

    shares = run.build_report(nodes).time_shares

    assert shares["volunteer slots"] == {"generating": 0.75, "stale_weights": 0.25}
    assert shares["links busy with weights"] == pytest.approx({"operator": 0.5, "downlinks": 0.05})
    assert shares["learner"] == pytest.approx(
        {"training_or_down": 0.79, "waiting_for_batches": 0.2, "publishing": 0.01}
    )
    assert shares["applier process"]["computing"] == 0.5
