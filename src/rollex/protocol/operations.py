"""The worker requests that a gateway batches into one `Intake` command, and their results."""

from enum import StrEnum
from typing import Annotated

from msgspec import Meta, Struct

from rollex.protocol.blobs import Receipt
from rollex.protocol.limits import Digest, Natural
from rollex.protocol.messages import Commit, Grant, Refusal, Release, Welcome
from rollex.protocol.segments import Segment, Segments


class _Operation(Struct, tag=True, array_like=True, gc=False):
    pass


class AttachSession(_Operation):
    """Enrolls `public_key` if it is new, then opens or resumes the session. Gives `Welcome`."""

    public_key: bytes
    session_id: int
    invite_id: Digest
    name: str
    slot_count: int
    held_sample_ids: list[int]
    connection_index: int = 0
    # A keyed hash of the network address, by which enrollments are paced.
    source: bytes = b""
    release: str = ""
    # The run has tools, and the worker cannot or may not run them.
    lacks_tools: bool = False
    # It finishes a lease of a held-out set that would be stale for training.
    keeps_held_out_leases: bool = False


class LeaseRequest(Struct, array_like=True, omit_defaults=True, gc=False):
    """A session's demand. The fields up to `token_count`, and `slot_count`, are `Demand`'s."""

    worker_id: int
    session_id: int
    version: int | None
    count: int
    last_sample_id: int
    token_count: int
    # Others wait in the gateway's probation list, so a worker on probation must join it too.
    is_out_of_turn: bool = False
    # The gateway drew this waiting demand from recent deliveries. It gets only reopened tasks.
    is_drawn: bool = False
    # The gateway receives the session's heartbeats, and will report when they stop.
    starts_watch: bool = False
    slot_count: int = 0


# A worker's ID, and the fields of its `Reservation`.
Extension = tuple[int, int, Annotated[tuple[Segment, ...], Meta(min_length=1)]]
# A sample's ID, the index of one of its segments, and that segment's new token count. The gateway
# has seen the ledger confirm that segment and those before it, for this worker.
Increment = tuple[int, Natural, int]


class IntakeStage(StrEnum):
    """A stage between a reveal and its acknowledgement, or a later one that must keep up."""

    GATEWAYS = "gateways"
    STORES = "stores"
    LEDGER = "ledger"
    FOLLOWERS = "followers"
    DISK_LIMIT = "disk_limit"


class IntakeDelay(Struct, array_like=True, frozen=True, order=True, gc=False):
    """From a reveal's arrival to its result and to the start of its write; the slowest stage."""

    latency_ms: Natural
    wait_ms: Natural
    stage: IntakeStage


class UpdateSessions(_Operation):
    """The demands that one gateway process has collected. Gives `SessionUpdates`.

    It renews every session that the process watches, so heartbeats stay out of the log.
    """

    gateway_id: int
    # It rises by one with each operation of the process. A gap ends all of its watches.
    sequence: int
    requests: list[LeaseRequest] = []
    extensions: list[Extension] = []
    increments: list[Increment] = []
    # The ID of each session whose watch ends, and the milliseconds since its last heartbeat.
    silences: list[tuple[int, Natural]] = []
    # The watched sessions by the version that their workers hold. None if it is not counted anew.
    version_counts: dict[int, int] | None = None
    # It is measured with `version_counts`. None if the process had no reveal.
    intake_delay: IntakeDelay | None = None


class SessionUpdates(Struct, tag=True, array_like=True, gc=False):
    """All `keys` in `grants` are the tasks' noise keys. See `restrict_lease`."""

    # For each request.
    grants: list[Grant | Refusal]
    # For each extension, the task's seed and noise key, or None if it is refused.
    secrets: list[tuple[int, bytes] | None]
    # The indexes of the increments that are refused.
    refused_indexes: dict[int, None]
    latest_version: int
    # Every watch that began before this operation has ended.
    is_reset: bool
    # The sessions whose watch has ended for any other cause. A request returns the cause.
    unwatched_ids: list[int]
    # What the cell's gateway processes share of `IntakeDelay.latency_ms`, and the last `Tick`'s.
    intake_latency_ms: int = 0
    apply_delay_ms: int = 0


class CheckCommit(_Operation):
    """Changes nothing. It is refused if a reveal with `commit` would be, whatever its payload."""

    worker_id: int
    commit: Commit


class RevealSample(Struct, array_like=True, omit_defaults=True, gc=False):
    """The gateway has verified the signature of `commit`, which the payload and `salt` open."""

    worker_id: int
    commit: Commit
    salt: bytes
    payload_digest: Digest
    payload_size: int
    token_count: int
    generation_ms: int = 0
    segments: Segments = ()
    # The score in the payload. A verifier's word on it would let one host decide any reward.
    claimed_score: float | None = None
    # Only the retry of an acknowledged sample may have one.
    has_old_format: bool = False
    # See `compute_generation_digest`. None unless volunteer checks are enabled.
    generation_digest: Digest | None = None


class RevealBundle(_Operation):
    """`receipts` cover one blob: the payloads of `reveals`, in order. Gives `BundleResult`.

    It is refused as a whole if they are not valid.
    """

    receipts: list[Receipt]
    reveals: list[RevealSample]
    # Empty for a single payload, which is the blob.
    bundle_digest: bytes = b""


class BundleResult(Struct, tag=True, array_like=True, gc=False):
    """`refusals` is keyed by the index in `reveals`. Every other reveal is acknowledged."""

    refusals: dict[int, Refusal]
    # Of the reveals whose samples were already acknowledged.
    repeated_indexes: tuple[int, ...] = ()
    # Set while released payloads in pinned bundles take disk space that the cell needs.
    needs_small_bundles: bool = False


class ReleaseLeases(_Operation):
    worker_id: int
    session_id: int
    release: Release


class DetachSession(_Operation):
    worker_id: int
    session_id: int


Operation = (
    AttachSession | UpdateSessions | CheckCommit | RevealBundle | ReleaseLeases | DetachSession
)
# None is success for an operation that gives no value.
OperationResult = Welcome | SessionUpdates | BundleResult | Refusal | None
