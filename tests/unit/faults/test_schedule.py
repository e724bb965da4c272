"""The random schedule is reproducible, covers every fault, and loses one disk at a time."""

from itertools import pairwise

from rollex.bench.faults.schedule import DISK_REPAIR_S, generate_faults
from rollex.bench.workload.faults import DiskState, FaultKind, Trigger
from tests.support.scenario import build_workload


def test_seed_fixes_the_schedule() -> None:
    first, again, other = (generate_faults(build_workload(seed=seed)) for seed in (1, 1, 2))
    assert first == again != other


def test_schedule_is_valid_and_covers_every_fault() -> None:
    faults = build_workload(generate_faults(build_workload())).faults
    assert {fault.kind for fault in faults} == set(FaultKind)
    assert {fault.disk for fault in faults} == set(DiskState)
    assert {fault.trigger for fault in faults} == {None, *Trigger}
    disk_losses = [fault for fault in faults if fault.disk is not DiskState.INTACT]
    for earlier, later in pairwise(disk_losses):
        assert later.at_s >= earlier.at_s + earlier.duration_s + DISK_REPAIR_S
