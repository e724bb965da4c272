"""The shipped scheduler and decode loop switch versions in virtual time."""

import time
from argparse import Namespace
from collections import Counter
from pathlib import Path

from benchmarks import reservations
from rollex.bench.metrics.truth import SlotUse
from rollex.bench.workload.fleet import draw_fleet
from rollex.bench.workload.loading import load_workload
from tests.support.workloads import create_fleet_context

WORKLOAD_PATH = Path(reservations.__file__).parent / "workloads" / "exhaustion.toml"


def test_prefetched_leases_do_not_suspend_the_batch_at_a_switch(tmp_path, monkeypatch):
    # `measure_machine` replaces the clock.
    monkeypatch.setattr(time, "monotonic", time.monotonic)
    monkeypatch.setattr(reservations, "DURATION_S", 230)
    monkeypatch.setattr(reservations, "WARMUP_S", 20)
    workload = load_workload(WORKLOAD_PATH, ["churn={}", "adversaries=[]"])
    context, totals = create_fleet_context(workload, tmp_path), Counter()
    servers = [each for each in draw_fleet(workload).machines if each.hardware.slot_count == 16]
    for machine in servers[:2]:
        arguments = Namespace(step_s=10, download_s=2, outage_s=0)
        reservations.measure_machine(context, machine, arguments, totals)
    assert totals["switches"] >= 40
    assert totals[SlotUse.SUSPENDED] / totals["slot_s"] < 0.01
