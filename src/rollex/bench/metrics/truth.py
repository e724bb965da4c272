"""The ground truth that the simulated fleet keeps, and that the system never sees.

All times are seconds from the start of the run.
"""

from enum import StrEnum

from msgspec import Struct, field

from rollex.protocol.segments import Segments


class SlotUse(StrEnum):
    """What an awake machine's slot was doing."""

    GENERATING = "generating"
    SWITCHING_VERSION = "switching_version"
    PREFILL = "prefill"
    SCORING = "scoring"
    POISONED = "poisoned"
    # The driver woke the slot late.
    DRIVER_DELAY = "driver_delay"
    # The remaining values are causes of idleness.
    # The slot's sample has ended before the engine's call.
    BATCH_TAIL = "batch_tail"
    # The slot's sample waits for seeds, or for the others to finish their tokens of an old version.
    SUSPENDED = "suspended"
    WAITING_FOR_WEIGHTS = "waiting_for_weights"
    DISCONNECTED = "disconnected"
    LEDGER_UNREACHABLE = "ledger_unreachable"
    STALE_WEIGHTS = "stale_weights"
    LEARNER_BUSY = "learner_busy"
    VERIFIERS_BUSY = "verifiers_busy"
    PROBATION_QUEUE = "probation_queue"
    DISK_FULL = "disk_full"
    SERVERS_BUSY = "servers_busy"
    THROTTLED = "throttled"
    OUTBOX_FULL = "outbox_full"
    FAILURE_BACKOFF = "failure_backoff"
    WAITING_FOR_LEASE = "waiting_for_lease"

    @property
    def is_idle(self) -> bool:
        return self not in _BUSY_USES


_BUSY_USES = (
    SlotUse.GENERATING,
    SlotUse.SWITCHING_VERSION,
    SlotUse.PREFILL,
    SlotUse.SCORING,
    SlotUse.POISONED,
    SlotUse.DRIVER_DELAY,
)


class Progress(StrEnum):
    """How far the generation of a leased sample got."""

    LEASED = "leased"
    # Still generating when its machine left or the run ended.
    STARTED = "started"
    CANCELLED = "cancelled"
    CRASHED = "crashed"
    FINISHED = "finished"


class SampleTruth(Struct, array_like=True, gc=False):
    """One lease. `token_count` and `reward` are those of its honest generation."""

    machine_index: int
    sample_id: int
    task_id: int
    version: int
    leased_at_s: float
    token_count: int
    reward: float
    progress: Progress = Progress.LEASED
    started_at_s: float | None = None
    ended_at_s: float | None = None
    # Fewer than `token_count` unless generation finished.
    generated_token_count: float = 0.0
    # The submitted payload: whether it is forged, what a verifier scores it, and which version
    # really produced it.
    is_forged: bool = False
    submitted_reward: float = 0.0
    true_version: int = 0
    # When the first reveal reached the gateway's side of the link, and the acknowledgement did.
    revealed_at_s: float | None = None
    acknowledged_at_s: float | None = None
    # The time that the commit and the reveal spent on the machine's own link.
    link_delay_s: float = 0.0
    # The reason of a final refusal, or why the worker stopped generating.
    refusal: str = ""
    # Empty if `true_version` generated every token.
    segments: Segments = ()


class MachineTruth(Struct):
    """`slot_seconds` covers the measuring window. A Sybil has several `worker_ids`."""

    machine_index: int
    worker_ids: list[int] = field(default_factory=list)
    slot_seconds: dict[SlotUse, float] = field(default_factory=dict)
    # (time, version) of each version that it held, and of each that its engine began to use.
    installations: list[tuple[float, int]] = field(default_factory=list)
    first_uses: list[tuple[float, int]] = field(default_factory=list)
    misbehavior_count: int = 0
    # Sessions that ended although the machine's own link was up.
    disconnection_count: int = 0
    # Nominal bytes of weights.
    operator_bytes: float = 0.0
    peer_bytes: float = 0.0


class FleetTruth(Struct):
    """The results of one or more fleet processes, with one p99 scheduling delay for each."""

    machines: list[MachineTruth] = field(default_factory=list)
    samples: list[SampleTruth] = field(default_factory=list)
    scheduling_delays_p99_ms: list[float] = field(default_factory=list)
    # Exceptions that ended a simulated worker. Any of them makes the run void.
    errors: list[str] = field(default_factory=list)

    def extend(self, other: "FleetTruth") -> None:
        self.machines += other.machines
        self.samples += other.samples
        self.scheduling_delays_p99_ms += other.scheduling_delays_p99_ms
        self.errors += other.errors
