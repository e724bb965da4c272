"""What the volunteers' slots and links, the learner and each server role did during the window."""

from collections import defaultdict
from collections.abc import Iterable, Mapping

from rollex.bench.history.records import Propagation, Record, Starvation
from rollex.bench.metrics.observations import Observations
from rollex.bench.workload.machines import merge_intervals

Shares = dict[str, float]

MBIT_PER_BYTE = 8e-6


def compute_time_shares(
    run: Observations, process_shares: Mapping[str, Mapping[str, Shares]]
) -> dict[str, Shares]:
    """`process_shares` is by node and role. The result has the busiest process of each role."""
    shares = {
        "volunteer slots": _compute_slot_shares(run),
        "links busy with weights": _compute_link_shares(run),
        "learner": _compute_learner_shares(run),
    }
    processes = [item for by_role in process_shares.values() for item in by_role.items()]
    processes.sort(key=lambda item: (item[0], item[1]["computing"] + item[1]["kernel"]))
    return shares | {f"{role} process": role_shares for role, role_shares in processes}


def _compute_slot_shares(run: Observations) -> Shares:
    """Unlike `lost_tokens`, these count a slow slot as much as a fast one."""
    seconds: Shares = defaultdict(float)
    for truth in run.truth.machines:
        if run.machines[truth.machine_index].is_honest:
            for use, use_s in truth.slot_seconds.items():
                seconds[str(use)] += use_s
    total_s = sum(seconds.values()) or 1.0
    return {use: seconds[use] / total_s for use in sorted(seconds, key=lambda use: -seconds[use])}


def _compute_link_shares(run: Observations) -> Shares:
    """Return the bytes over the capacities. Bytes are recorded only for the whole run."""
    duration_s = run.workload.duration_s
    peer_mbit = MBIT_PER_BYTE * sum(truth.peer_bytes for truth in run.truth.machines)
    operator_mbit = MBIT_PER_BYTE * sum(truth.operator_bytes for truth in run.truth.machines)
    uplink_mbit = downlink_mbit = 0.0
    for machine in run.machines:
        awake_s = machine.compute_awake_s(0, duration_s)
        uplink_mbit += awake_s * machine.hardware.upload_mbit_s * machine.weight_upload_share
        downlink_mbit += awake_s * machine.hardware.download_mbit_s
    loads = {
        "operator": (operator_mbit, duration_s * run.workload.environment.weight_egress_mbit_s),
        "offered_uplinks": (peer_mbit, uplink_mbit),
        "downlinks": (operator_mbit + peer_mbit, downlink_mbit),
    }
    return {name: mbit / capacity for name, (mbit, capacity) in loads.items() if capacity}


def _compute_learner_shares(run: Observations) -> Shares:
    def compute_share(records: Iterable[Record]) -> float:
        intervals = merge_intervals(list(map(run.get_interval, records)))
        total_s = sum(run.window.compute_overlap(*interval) for interval in intervals)
        return total_s / (run.window.end_s - run.window.start_s)

    waiting = compute_share(run.history.get_records(Starvation))
    publishing = compute_share(run.history.get_records(Propagation))
    return {
        "training_or_down": 1 - waiting - publishing,
        "waiting_for_batches": waiting,
        "publishing": publishing,
    }
