"""A seeded random schedule of faults that stays within what the promises cover."""

from random import Random
from typing import Any

from rollex.bench.workload.faults import DiskState, Fault, FaultKind, Trigger
from rollex.bench.workload.schema import Workload

FIRST_FAULT_AT_S = 10.0
# The end of a run is left free of faults, so that it shows that the system recovers.
FINAL_QUIET_S = 30.0
MAX_OVERLAPPING_FAULTS = 3
MAX_FAULT_DURATION_S = 8.0
MAX_GAP_S = 8.0
# The promises cover one lost disk at a time, so the next episode waits for the repair.
DISK_REPAIR_S = 20.0
MAX_DISK_AGE_S = 60.0

_LEDGER_NODE_TARGETS = [f"ledger:{name}" for name in ("leader", "leader", "follower", "oldest")]
_LEDGER_NODE_TARGETS += [f"ledger:{index}" for index in range(3)]
_LEDGER_TARGETS = [*_LEDGER_NODE_TARGETS, "ledger:all"]
_OTHER_TARGETS = ["learner", "learner", "verifier:all", "gateway:0", "gateway:all"]
_DISK_KINDS = (FaultKind.POWER_LOSS, FaultKind.SLOW_DISK, FaultKind.DISK_FULL)
_KINDS = [*FaultKind, FaultKind.KILL, FaultKind.KILL, FaultKind.POWER_LOSS, FaultKind.PAUSE]


def generate_faults(workload: Workload) -> list[Fault]:
    """Return episodes of overlapping faults of every kind, drawn from the workload's seed."""
    random = Random(f"{workload.seed} faults")
    faults: list[Fault] = []
    start_s = FIRST_FAULT_AT_S
    while start_s < workload.duration_s - FINAL_QUIET_S:
        episode = [
            _draw_fault(random, start_s + index * random.uniform(0, 3), may_lose_disk=index == 0)
            for index in range(random.randint(1, MAX_OVERLAPPING_FAULTS))
        ]
        faults += episode
        start_s = max(fault.at_s + fault.duration_s for fault in episode)
        has_lost_disk = episode[0].disk is not DiskState.INTACT
        start_s += DISK_REPAIR_S if has_lost_disk else random.uniform(1, MAX_GAP_S)
    return faults


def _draw_fault(random: Random, at_s: float, may_lose_disk: bool) -> Fault:
    kind = random.choice(_KINDS)
    target = random.choice(_LEDGER_TARGETS + ([] if kind in _DISK_KINDS else _OTHER_TARGETS))
    duration_s = random.uniform(0.1, MAX_FAULT_DURATION_S)
    keys: dict[str, Any] = {}
    match kind:
        case FaultKind.KILL | FaultKind.POWER_LOSS:
            if may_lose_disk and target in _LEDGER_NODE_TARGETS:
                keys["disk"] = random.choice(list(DiskState))
            if keys.get("disk") is DiskState.OLD:
                keys["disk_age_s"] = random.uniform(1, min(MAX_DISK_AGE_S, at_s))
        case FaultKind.PAUSE if target == "learner" and random.random() < 0.5:
            keys["replace_after_s"] = random.uniform(0, duration_s)
        case FaultKind.PARTITION:
            keys["peers"] = random.choice(["ledger:others", "ledger:others", "ledger:follower"])
            keys["one_way"] = random.random() < 0.5
        case FaultKind.SLOW_DISK:
            keys["fsync_ms"] = random.choice([20, 200, 2000])
        case FaultKind.DROP_RESPONSES:
            keys["probability"] = random.choice([0.05, 0.3, 1.0])
        case FaultKind.CLOCK_JUMP:
            keys["offset_s"] = random.choice([-1, 1]) * random.choice([30, 86_400])
    if target == "learner":
        keys["trigger"] = random.choice([None, *Trigger])
    return Fault(
        at_s=at_s, kind=kind, target=target, duration_s=duration_s, safety_only=True, **keys
    )
