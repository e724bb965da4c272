"""The record types of a history.

Times are `time.monotonic()` seconds, which all processes of one host share. `worker` is the
`worker_id` that the gateway's `Welcome` gave, and a sample's ID is that of its lease.

A call that gets no reply is recorded with `Result.TIMEOUT`, and may take effect at any later time.
A process that can be killed records each call twice: as a timeout before it sends the request, and
with the same `invoked_at` and the real result after the reply.
"""

from enum import IntEnum

from msgspec import Struct

from rollex.protocol.segments import Segments

HISTORY_FORMAT = 2


class Result(IntEnum):
    OK = 0
    REFUSED = 1
    TIMEOUT = 2


class Record(Struct, array_like=True, gc=False):
    """One call. For an event with no request, both times are the moment of its observation."""

    invoked_at: float
    returned_at: float


# Workers.


class Lease(Record, tag=1):
    worker: int
    sample_id: int
    task_id: int
    seed: int
    version: int


class Commit(Record, tag=2):
    """One attempt. `payload_digest` is the hash of the payload that the commitment binds."""

    worker: int
    sample_id: int
    payload_digest: bytes
    result: Result
    reason: str = ""


class Reveal(Record, tag=3):
    """One attempt; `Result.OK` is the acknowledgement.

    `version` is the worker's tag. `is_forged` is the driver's ground truth: the tokens,
    log-probabilities, score or version differ from the seeded generation.
    """

    worker: int
    sample_id: int
    version: int
    payload_digest: bytes
    is_forged: bool
    result: Result
    reason: str = ""
    segments: Segments = ()


class Observe(Record, tag=4):
    """An announcement of the latest version or, if `is_installed`, weights that came into use.

    `machine` identifies one disk, so a clone or a reinstalled worker has another value.
    """

    machine: int
    version: int
    weights_hash: bytes
    is_installed: bool = False


class Ban(Record, tag=5):
    """An interface showed `worker` as banned or, if not `is_banned`, as not banned."""

    worker: int
    is_banned: bool = True


class OperatorBan(Record, tag=6):
    """The operator's call that bans `worker` or, if `is_lifted`, lifts its ban."""

    worker: int
    is_lifted: bool


# Verifiers.


class Method(IntEnum):
    RESCORED = 0
    REEXECUTED = 1


class Judgement(IntEnum):
    PASS = 0
    FAIL = 1
    # The difference is within floating-point error.
    INCONCLUSIVE = 2
    # The check did not finish. With the synthetic policy that means a lost payload or lost
    # weights, so it justifies neither training on the sample nor rejecting it.
    ERROR = 3


class Verdict(Struct, array_like=True, gc=False):
    sample_id: int
    method: Method
    judgement: Judgement


class Assignment(Record, tag=7):
    """The samples that the ledger gave a trusted verifier to re-execute."""

    sample_ids: list[int]


class Report(Record, tag=8):
    """A trusted verifier's call that reports `verdicts`. A ban needs `quorum` hosts."""

    verdicts: list[Verdict]
    result: Result
    host: str = ""
    quorum: int = 1


# The learner. `incarnation` is unique to one launch, and shared by its ranks.


class Restore(Record, tag=9):
    """The call that opened a learner's session, and the checkpoint that it loaded."""

    incarnation: int
    version: int
    weights_hash: bytes
    max_lag: int
    max_context_lag: int | None = None


class Seal(Record, tag=10):
    """The call that fixes a batch of the step whose base version is `step`.

    With `is_recovered`, the batch was sealed earlier and is read again after a restart.
    `epoch`, `rank` and `sequence` are those of the call that sealed it.
    """

    incarnation: int
    step: int
    sequence: int
    sample_ids: list[int]
    result: Result
    is_recovered: bool = False
    epoch: int = 0
    rank: int = 0

    @property
    def batch_id(self) -> tuple[int, int, int, int]:
        return self.epoch, self.step, self.rank, self.sequence


class Train(Record, tag=11):
    """One optimizer step from version `step`. `payload_digests` hash the bytes that it read.

    `member_counts` gives, for each sample, the group members that its advantage was computed from.
    """

    incarnation: int
    step: int
    base_weights_hash: bytes
    sample_ids: list[int]
    payload_digests: list[bytes]
    weights_hash: bytes
    changed_share: float = 0.0
    member_counts: list[int] = []
    # By sample ID, if there are any: the first tokens, which were not trained on.
    context_token_counts: dict[int, int] = {}


class Publish(Record, tag=12):
    """The call that publishes `version` and, if `has_checkpoint`, commits its checkpoint.

    A deferred checkpoint is a second call for its version.
    """

    incarnation: int
    version: int
    weights_hash: bytes
    has_checkpoint: bool
    result: Result


class Starvation(Record, tag=13):
    """An interval in which the learner waited for a batch, for any reason."""

    incarnation: int
    step: int


class Replay(Record, tag=14):
    """The weights that a fault-free replay of the lineage's batches yields for `version`."""

    version: int
    weights_hash: bytes


# The driver.


class Read(Record, tag=15):
    """`state` is the lower-case name of the sample's state, or "unknown".

    `payload_digest` hashes the payload that was read back, and is empty if none was. The payload
    is requested unless the state is terminal and the last checkpoint covers it.
    """

    sample_id: int
    state: str
    payload_digest: bytes = b""
    is_reexecuted: bool = False


class Fault(Record, tag=16):
    """A fault whose injection began at `invoked_at` and took `injection_s`.

    From then until `returned_at`, the ledger nodes `disabled_nodes` could make no write durable.
    """

    kind: str
    target: str
    disabled_nodes: list[int]
    safety_only: bool = False
    injection_s: float = 0.0
    # Only in histories of 0.5.0: a partition that leaves no two nodes of cell 0 connected.
    is_quorum_cut: bool = False
    # The ledger nodes between which a partition blocks at least one direction, in ascending order.
    cut_node_pairs: list[tuple[int, int]] = []


class StatusRead(Record, tag=17):
    """A cell's status, which showed no sample ID above `last_sample_id`."""

    last_sample_id: int
    cell_index: int = 0


class Propagation(Record, tag=18):
    """A whole `publish_version` call, which also waits until the other cells have `version`."""

    version: int


class Move(Record, tag=19):
    """Two cells listed one public key: that of `previous_worker`, which has moved to `worker`."""

    previous_worker: int
    worker: int


AnyRecord = (
    (Lease | Commit | Reveal | Observe | Ban | OperatorBan)
    | (Assignment | Report)
    | (Restore | Seal | Train | Publish | Starvation | Replay)
    | (Read | Fault | StatusRead | Propagation | Move)
)
