"""The worker requests that a gateway batches into one `Intake` command, and their results."""

from msgspec import Struct

from rollex.protocol.blobs import Receipt
from rollex.protocol.limits import Digest
from rollex.protocol.messages import Commit, Demand, Grant, Refusal, Release, Welcome
from rollex.protocol.segments import Segments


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


class RequestLeases(_Operation):
    """Renews the session and meets its demand as far as possible.

    Gives a `Grant` in which all `keys` are the tasks' noise keys. See `restrict_grant`.
    """

    worker_id: int
    session_id: int
    demand: Demand
    # Others wait in the gateway's probation list, so a worker on probation must join it too.
    is_out_of_turn: bool = False
    # False if the gateway repeats a waiting demand by itself, which must not renew the session.
    is_heartbeat: bool = True
    # The gateway drew this waiting demand from recent deliveries. It gets only reopened tasks.
    is_drawn: bool = False


class CommitSample(_Operation):
    """The gateway has verified the signature."""

    worker_id: int
    commit: Commit


class RevealSample(_Operation):
    """The gateway has checked that the payload and `salt` open `commitment`."""

    worker_id: int
    sample_id: int
    commitment: Digest
    salt: bytes
    payload_digest: Digest
    payload_size: int
    token_count: int
    receipts: list[Receipt]
    generation_ms: int = 0
    segments: Segments = ()
    # The score in the payload. A verifier's word on it would let one host decide any reward.
    claimed_score: float | None = None
    # Only the retry of an acknowledged sample may have one.
    has_old_format: bool = False
    # See `compute_generation_digest`. None unless volunteer checks are enabled.
    generation_digest: Digest | None = None


class ReleaseLeases(_Operation):
    worker_id: int
    session_id: int
    release: Release


class DetachSession(_Operation):
    worker_id: int
    session_id: int


Operation = (
    AttachSession | RequestLeases | CommitSample | RevealSample | ReleaseLeases | DetachSession
)
# None is success for an operation that gives no value.
OperationResult = Welcome | Grant | Refusal | None
