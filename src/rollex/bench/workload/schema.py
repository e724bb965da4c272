"""The tables of a workload file. docs/reference/workloads.md gives the meaning of every key."""

import math
from enum import StrEnum
from typing import Annotated, Any, Literal, TypeVar

from msgspec import Meta, field
from msgspec.structs import force_setattr, replace

from rollex.bench.workload.adversaries import Adversary
from rollex.bench.workload.events import BaseEvent, Event, MachineEvent, StepIntervalChange
from rollex.bench.workload.faults import Fault
from rollex.bench.workload.values import (
    Count,
    Distribution,
    PositiveCount,
    PositiveQuantity,
    Quantity,
    Share,
    Table,
    require_order,
    require_positive,
)
from rollex.cluster.config.schema import LEDGER_NODE_COUNT
from rollex.protocol.limits import MAX_LEASES_PER_SESSION, MAX_TOKENS_PER_SAMPLE

E = TypeVar("E", bound=BaseEvent)

_CLASS_SHARE_TOLERANCE = 1e-3
# The sizing of docs/reference/performance.md.
_WORKERS_PER_CELL = 30_000
_MIN_CORES_PER_LEDGER_NODE = 2.5


class Topology(StrEnum):
    SINGLE_HOST = "single_host"
    CLUSTER = "cluster"


class ClaimMode(StrEnum):
    PER_STEP = "per_step"
    STREAMING = "streaming"


class EnvironmentTable(Table, frozen=True, kw_only=True):
    topology: Topology = Topology.SINGLE_HOST
    ledger_node_count: Annotated[int, Meta(gt=0, multiple_of=LEDGER_NODE_COUNT)] = LEDGER_NODE_COUNT
    # None: as many as the fleet needs and the cores allow. `Workload` replaces it with that number.
    cells_per_machine: PositiveCount | None = None
    gateway_count: PositiveCount
    verifier_node_count: PositiveCount = 1
    learner_node_count: PositiveCount = 1
    ledger_disk_mb: PositiveQuantity | None = None
    cores_per_node: PositiveCount
    ledger_rtt_ms: Quantity = 0.0
    fsync_ms: Quantity = 0.0
    # A `cluster` always has TLS.
    tls: bool = False
    # None: one for every 1,500 of its machines, and at most one per core.
    gateway_process_count: PositiveCount | None = None
    weight_egress_mbit_s: PositiveQuantity
    verifier_slots: PositiveCount
    verifier_seconds_per_sample: Quantity
    # With it, `verifier_slots` run only audits.
    rescore_slots: PositiveCount | None = None

    def __post_init__(self) -> None:
        require_order(self, "verifier_node_count", "verifier_slots")

    @property
    def cell_count(self) -> int:
        """A cell needs a node on each of three ledger machines, and a gateway."""
        return min(self.machine_group_count * (self.cells_per_machine or 1), self.gateway_count)

    @property
    def machine_group_count(self) -> int:
        """The cells take the groups of three ledger machines in turn."""
        return min(self.ledger_node_count // LEDGER_NODE_COUNT, self.gateway_count)

    @property
    def ledger_node_disk_mb(self) -> float | None:
        """The nodes of a machine have equal shares of its disk."""
        node_count = math.ceil(self.cell_count / self.machine_group_count)
        return self.ledger_disk_mb and self.ledger_disk_mb / node_count

    def choose_cells_per_machine(self, worker_count: int) -> int:
        needed_count = math.ceil(worker_count / self.machine_group_count / _WORKERS_PER_CELL)
        return max(1, min(needed_count, int(self.cores_per_node / _MIN_CORES_PER_LEDGER_NODE)))


class LearnerTable(Table, frozen=True, kw_only=True):
    step_interval_s: PositiveQuantity
    max_lag: Annotated[int, Meta(ge=0, le=32)]
    # None: equal to `max_lag`.
    max_context_lag: Count | None = None
    rank_count: PositiveCount = 1
    min_batch_samples: PositiveCount
    max_batch_samples: PositiveCount
    checkpoint_every_steps: PositiveCount = 1
    # Above 0, a checkpoint takes this long, and is committed after its version.
    checkpoint_duration_s: Quantity = 0.0
    claim_mode: ClaimMode = ClaimMode.PER_STEP
    group_size: Annotated[int, Meta(ge=1, le=1024)]

    def __post_init__(self) -> None:
        require_order(self, "min_batch_samples", "max_batch_samples")
        if self.max_context_lag is not None:
            require_order(self, "max_lag", "max_context_lag")


class ModelTable(Table, frozen=True, kw_only=True):
    snapshot_mb: PositiveQuantity
    changed_share: Share
    weight_byte_scale: Annotated[float, Meta(gt=0, le=1)] = 1.0
    # None: no limit. A simulated machine has one engine, so it stays within any limit.
    resident_version_count: PositiveCount | None = None
    switch_s: Quantity = 0.0

    @property
    def real_snapshot_bytes(self) -> int:
        return round(self.snapshot_mb * 1e6 * self.weight_byte_scale)


class SamplesTable(Table, frozen=True, kw_only=True):
    tokens: Distribution
    # The payload format has one 32-bit token ID and one 32-bit log-probability per token.
    bytes_per_token: Literal[8] = 8
    score_ms: Distribution = Distribution(median=0)
    problem_count: Annotated[int, Meta(ge=1, le=10**6)] = 1024
    problem_length_share: Share = 0.0
    prompt_tokens: Count = 0
    prefill_cost_share: Share = 0.0

    def __post_init__(self) -> None:
        require_positive(self, "tokens")
        for name, value in (("min", self.tokens.min), ("max", self.tokens.max)):
            if value is not None and value > MAX_TOKENS_PER_SAMPLE:
                raise ValueError(f"tokens.{name} {value:g} is above {MAX_TOKENS_PER_SAMPLE}")


class FleetTable(Table, frozen=True, kw_only=True):
    worker_count: PositiveCount
    account_count: PositiveCount
    account_zipf_exponent: Annotated[float, Meta(ge=0, le=20)] = 0.0
    new_account_share: Share = 0.0
    max_clock_skew_s: Quantity = 0.0
    peer_serving_share: Share = 1.0
    upload_cap_share: Share = 1.0
    shared_address_share: Share = 0.0
    protocol_only_share: Share = 0.0

    def __post_init__(self) -> None:
        require_order(self, "account_count", "worker_count")


class MachineClass(Table, frozen=True, kw_only=True):
    name: str
    description: str = ""
    share: Share
    seconds_per_sample: Distribution
    concurrency: Annotated[int, Meta(ge=1, le=MAX_LEASES_PER_SESSION)] = 1
    download_mbit_s: Distribution
    upload_mbit_s: Distribution
    rtt_ms: Distribution
    reachable_share: Share = 0.0
    punchable_share: Share = 0.0

    def __post_init__(self) -> None:
        require_positive(self, "seconds_per_sample", "download_mbit_s", "upload_mbit_s")


class ChurnTable(Table, frozen=True, kw_only=True):
    rate_per_hour: Quantity = 0.0
    graceful_share: Share = 0.0
    returning_share: Share = 1.0
    returning_age_s: Distribution | None = None
    sleep_rate_per_hour: Quantity = 0.0
    sleep_s: Distribution | None = None

    def __post_init__(self) -> None:
        if (age_s := self.returning_age_s) and age_s.sigma and age_s.max is None:
            raise ValueError(f"returning_age_s has sigma {age_s.sigma:g}, which requires a max")
        if self.sleep_rate_per_hour > 0 and self.sleep_s is None:
            raise ValueError(f"sleep_rate_per_hour {self.sleep_rate_per_hour:g} requires sleep_s")


class Criteria(Table, frozen=True, kw_only=True):
    """The `[pass]` table. Each key is `min_` or `max_` and the name of a metric."""

    max_promise_violations: Count | None = None
    max_honest_bans: Count | None = None
    min_goodput_per_hour: Quantity | None = None
    min_yield: Share | None = None
    min_token_efficiency: Share | None = None
    max_mean_token_lag: Quantity | None = None
    min_step_rate_share: Share | None = None
    min_long_sample_yield: Share | None = None
    min_class_yield: Share | None = None
    min_newcomer_yield: Share | None = None
    min_complete_group_share: Share | None = None
    min_whole_group_share: Share | None = None
    max_forged_share: Share | None = None
    max_forged_share_per_step: Share | None = None
    max_reward_bias: Share | None = None
    max_ack_p99_ms: Quantity | None = None
    max_ready_to_ack_p99_ms: Quantity | None = None
    max_recovery_s: Quantity | None = None
    max_starved_steps: Quantity | None = None
    max_start_lag_p95: Quantity | None = None
    max_task_reissue_s: Quantity | None = None
    max_rss_mb: Quantity | None = None


class Workload(Table, frozen=True, kw_only=True):
    name: str
    description: str = ""
    seed: Annotated[int, Meta(ge=0, le=2**63 - 1)]
    duration_s: PositiveQuantity
    measure_from_s: Quantity
    measure_until_s: PositiveQuantity
    environment: EnvironmentTable
    learner: LearnerTable
    model: ModelTable
    samples: SamplesTable
    fleet: FleetTable
    classes: Annotated[list[MachineClass], Meta(min_length=1)]
    churn: ChurnTable = ChurnTable()
    events: list[Event] = field(default_factory=list)
    adversaries: list[Adversary] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    criteria: Criteria = field(default=Criteria(), name="pass")
    # Overrides of the system's `[run]` settings, for comparisons. A file cannot set them.
    run: dict[str, Any] = field(default_factory=dict)

    def __post_init__(self) -> None:
        if not self.measure_from_s < self.measure_until_s <= self.duration_s:
            raise ValueError(
                f"expected measure_from_s {self.measure_from_s:g} < measure_until_s "
                f"{self.measure_until_s:g} <= duration_s {self.duration_s:g}"
            )
        if self.environment.cells_per_machine is None:
            count = self.environment.choose_cells_per_machine(self.fleet.worker_count)
            force_setattr(self, "environment", replace(self.environment, cells_per_machine=count))
        self._check_classes()
        self._check_start_times()
        self._check_pools()
        self._check_fault_targets()

    @property
    def first_version(self) -> int:
        """The version at time 0. Returning machines hold the earlier ones."""
        if (age_s := self.churn.returning_age_s) is None:
            return 0
        oldest_s = age_s.max if age_s.sigma else age_s.compute_quantile(0.5)
        return math.ceil((oldest_s or 0) / self.learner.step_interval_s)

    def get_events(self, event_type: type[E]) -> list[E]:
        return [event for event in self.events if isinstance(event, event_type)]

    def get_step_interval_s(self, time_s: float) -> float:
        """Return the interval of a step that starts at `time_s`."""
        for event in self.get_events(StepIntervalChange):
            if event.is_active(time_s):
                return event.step_interval_s
        return self.learner.step_interval_s

    def _check_classes(self) -> None:
        total_share = sum(machine_class.share for machine_class in self.classes)
        if not math.isclose(total_share, 1, abs_tol=_CLASS_SHARE_TOLERANCE):
            raise ValueError(f"the values of classes.share add up to {total_share:g}; expected 1")
        names = [machine_class.name for machine_class in self.classes]
        if len(set(names)) < len(names):
            raise ValueError(f"the values of classes.name are not distinct: {names}")

    def _check_start_times(self) -> None:
        times = [(f"events[{i}].at_s", event.at_s) for i, event in enumerate(self.events)]
        times += [(f"faults[{i}].at_s", fault.at_s) for i, fault in enumerate(self.faults)]
        times += [
            (f"adversaries[{i}].start_s", adversary.start_s)
            for i, adversary in enumerate(self.adversaries)
        ]
        for key, time_s in times:
            if time_s >= self.duration_s:
                raise ValueError(f"{key} {time_s:g} is not before duration_s {self.duration_s:g}")

    def _check_pools(self) -> None:
        pools = [(f"adversaries[{i}]", entry.select) for i, entry in enumerate(self.adversaries)]
        pools += [
            (f"events[{i}]", event.select)
            for i, event in enumerate(self.events)
            if isinstance(event, MachineEvent)
        ]
        class_names = {machine_class.name for machine_class in self.classes}
        for key, pool in pools:
            name, _, argument = pool.partition(":")
            if name == "class" and argument not in class_names:
                raise ValueError(f"{key}.select is {pool!r}, but no class has that name")
            if name == "account_rank" and int(argument) > self.fleet.account_count:
                raise ValueError(
                    f"{key}.select is {pool!r}, but account_count is {self.fleet.account_count}"
                )

    def _check_fault_targets(self) -> None:
        cell_count = self.environment.cell_count
        node_counts = {
            "gateway": self.environment.gateway_count,
            "ledger": LEDGER_NODE_COUNT * cell_count,
            "cell": cell_count,
        }
        for index, fault in enumerate(self.faults):
            for key, nodes in (("target", fault.target), ("peers", fault.peers)):
                role, _, argument = nodes.partition(":")
                if argument.isdigit() and int(argument) >= node_counts[role]:
                    raise ValueError(
                        f"faults[{index}].{key} is {nodes!r}, but the {role} nodes are "
                        f"numbered 0 to {node_counts[role] - 1}"
                    )
