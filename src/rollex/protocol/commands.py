"""Commands: the changes that the replicated log orders."""

from enum import IntEnum, StrEnum
from typing import Annotated, Any, ClassVar, Generic, TypeVar, Union

import msgspec
from msgspec import Meta, Struct

from rollex.protocol.batches import (
    BatchId,
    ClaimedSamples,
    CommittedBatch,
    PreparedPart,
    SealedBatch,
)
from rollex.protocol.blobs import Upload
from rollex.protocol.cells import CellReport, CellUpdate
from rollex.protocol.decoding import decode_message
from rollex.protocol.limits import (
    MAX_ABSOLUTE_SCORE,
    MAX_BAN_DETAIL_LENGTH,
    MAX_KEPT_BACKUP_COUNT,
    MAX_LEARNER_ERROR_LENGTH,
    MAX_RANK_COUNT,
    MAX_SAMPLES_PER_COMMAND,
    SAMPLES_PER_SHORT_COMMAND,
    Digest,
    Name,
    Natural,
)
from rollex.protocol.manifests import Artifact
from rollex.protocol.operations import Operation, OperationResult
from rollex.protocol.records import (
    Account,
    Ban,
    Checkpoint,
    DiskReservation,
    Invite,
    RestartPoint,
    Run,
)
from rollex.protocol.releases import PackageUrl, Release, ReleaseNotice
from rollex.protocol.rewards import SetRewards
from rollex.protocol.roles import Role
from rollex.protocol.run import ProblemSet, Weight
from rollex.protocol.samples import Sample
from rollex.protocol.scores import MAX_COMPONENT_BYTES
from rollex.protocol.settings import RunSettings
from rollex.protocol.task_changes import CallResult, IdempotencyKey, TaskChange

R = TypeVar("R")

_BatchLimit = Meta(max_length=MAX_SAMPLES_PER_COMMAND)
_BatchCount = Annotated[int, Meta(ge=0, le=MAX_SAMPLES_PER_COMMAND)]
_RankCount = Annotated[int, Meta(ge=1, le=MAX_RANK_COUNT)]
# "#" marks the accounts that open invites create.
AccountName = Annotated[str, Meta(min_length=1, max_length=100, pattern="^[^#]*$")]


class Command(Struct, Generic[R], tag=True, array_like=True):
    """A command whose result has type `R`, which `result_type` repeats for the decoder."""

    result_type: ClassVar[Any] = None
    # The kind of process that sends it.
    role: ClassVar[Role] = Role.OPERATOR

    @property
    def is_conditional(self) -> bool:
        """Whether it is refused once another client's conditional command has overtaken it.

        Any other command must name the exact records that it changes, so that it is harmless
        however late it first arrives.
        """
        return self.role is Role.OPERATOR or isinstance(self, _CONDITIONAL_TYPES)


# Ledger nodes.


class Tick(Command[bool]):
    """Advances ledger time and runs maintenance. Gives whether another tick may find more to do.

    Each kind of maintenance handles a number of records that is proportional to `limit`.
    """

    role = Role.LEDGER
    result_type = bool

    limit: Annotated[int, Meta(ge=16, le=2**16)] = 4096
    # The time since the last tick for which ledger time stood still although verifiers could work.
    paused_ms: Annotated[int, Meta(ge=0, le=60_000)] = 0
    # When the leader proposed this tick: the age of its oldest committed, unapplied entry.
    apply_delay_ms: Natural = 0
    # The apply lag of the more current follower. A silent follower counts as 0.
    follower_delay_ms: Natural = 0


class RegisterStore(Command[None]):
    role = Role.LEDGER

    node_index: int
    incarnation: int


class ArchivePage(Command[None]):
    """Replaces the terminal samples of page `page_index` by the one blob of `upload`."""

    role = Role.LEDGER

    page_index: int
    upload: Upload


class BundlePayloads(Command[None]):
    """Replaces the retained payloads of an archived page by the bundles in `uploads`.

    `last_leased_at_ms` is that of the page's last sample.
    """

    role = Role.LEDGER

    page_index: int
    last_leased_at_ms: int
    uploads: list[Upload]


class ReducePage(Command[None]):
    """Replaces an archived page by the one blob of `upload`, which has reduced records."""

    role = Role.LEDGER

    page_index: int
    upload: Upload


class StoreVolume(Command[None]):
    """Replaces archived pages, or with `is_reduction` their volume, by the one blob of `upload`.

    `reduced_page_count` is that of the `Compaction`.
    """

    role = Role.LEDGER

    first_page_index: int
    page_count: Annotated[int, Meta(ge=1)]
    reduced_page_count: int
    is_reduction: bool
    upload: Upload
    table_digest: bytes


class FollowRoot(Command[CellReport]):
    """In a cell: resolves its prepared batches, and then moves it to the root's version."""

    role = Role.LEDGER
    result_type = CellReport

    update: CellUpdate


class ReportCell(Command[None]):
    """In the root: the cell is up, and updates need not repeat what it has applied."""

    role = Role.LEDGER

    report: CellReport
    gateway_urls: list[str]


# Gateways.


class Intake(Command[list[OperationResult]]):
    role = Role.GATEWAY
    result_type = list[OperationResult]

    operations: Annotated[list[Operation], _BatchLimit]


# Verifiers.


class Checks(Struct):
    rescores: list[Sample]
    audits: list[Sample]
    # This many at the end of `audits` only use spare capacity.
    spare_count: int = 0
    # By version, the weights to which the samples of `audits` are committed.
    weights_hashes: dict[int, bytes] = {}
    # The rescores that may still ban, and so need a vote even if their samples have ended.
    suspected_rescore_ids: list[int] = []
    # Whether no other host votes on `audits`, so that one mismatch bans.
    is_only_auditor: bool = False


class TakeChecks(Command[Checks]):
    """Assigns up to `rescore_count` rescores and `audit_count` re-executions, and renews leases.

    `host` is that of the sender's credential. It and `peers` join the cell's voters for good,
    unless they are retired. `verifier_id` is random per process. Repeating `sequence` repeats the
    assignment. `audit_capacity` is how many audits the process can run at once beside its rescores.
    A check that is neither reported nor renewed within `CHECK_LEASE_MS` is also offered to other
    verifiers, and so are all checks of one that sends nothing for a few seconds.
    """

    role = Role.VERIFIER
    result_type = Checks

    host: str
    verifier_id: int
    sequence: int
    audit_capacity: Natural
    rescore_count: _BatchCount
    audit_count: _BatchCount
    # The held checks that make progress.
    renewed_rescore_ids: list[int] = []
    renewed_audit_ids: list[int] = []
    peers: list[str] = []
    # The host takes the first vote of a check only while the others are offline or stalled.
    is_standby: bool = False
    # By `is_audit`, whether the process runs that kind of check. A host votes on each kind that it
    # has named since the last `ClearVoter`, and on both before it has named any.
    pools: tuple[bool, bool] = (True, True)
    # The audits for which a slot is idle now. Only those may be spare audits. None means all.
    idle_audit_count: _BatchCount | None = None
    # How long its recent polls took. Its leases and its silence may last twice that much longer.
    latency_ms: Natural = 0


class Outcome(StrEnum):
    # An audit matches, or a rescore gives a score that is no cause for a ban.
    PASS = "pass"
    # An audit differs, or a reproducible score is below a reproducible reported one.
    FAIL = "fail"
    # The host abstains, and the check then needs two votes that agree.
    DOUBTFUL = "doubtful"
    # The check did not finish. It is repeated, and a host abstains with its third error. The error
    # of a rescore does not count if its `Certainty` is VARIABLE.
    ERROR = "error"


class Certainty(IntEnum):
    """Whether a sound host can get another result."""

    REPRODUCIBLE = 0
    # As after a timeout. A host is not outvoted for such a result, nor by it.
    VARIABLE = 1
    # The scorer has no true score, as a judge model has none. Two such scores count as equal.
    SUBJECTIVE = 2


class Verdict(Struct, array_like=True, gc=False):
    """One vote. `detail` is the `ScoreStatus` of a rescore that passed, and otherwise the cause."""

    sample_id: int
    is_audit: bool
    outcome: Outcome
    # The score of a rescore's PASS or FAIL.
    reward: Annotated[float, Meta(ge=-MAX_ABSOLUTE_SCORE, le=MAX_ABSOLUTE_SCORE)] = 0.0
    detail: str = ""
    # With a FAIL, the sample as it was assigned, so that it counts even after the check has ended.
    evidence: Sample | None = None
    # Set on a rescore that took far longer than usual, or whose prefix audit did not pass.
    needs_audit: bool = False
    certainty: Certainty = Certainty.REPRODUCIBLE
    encoded_components: Annotated[bytes, Meta(max_length=MAX_COMPONENT_BYTES)] = b""


class ReportVerdicts(Command[None]):
    """Casts the votes of `host`. Only its first result for a check counts.

    A FAIL holds the worker's unconsumed samples. Two that agree, or one in a cell with one voter,
    ban the worker, unless a ban of it has been lifted since the sample's lease. `audit_limit` is
    that of `AddBan`.
    """

    role = Role.VERIFIER

    host: str
    verifier_id: int
    verdicts: Annotated[list[Verdict], _BatchLimit]
    audit_limit: Natural | None = None
    # The process is about to exit, and none of the payloads that it holds is the cause.
    is_exiting: bool = False


# The learner.


class StoredArtifact(Struct):
    artifact: Artifact
    uploads: list[Upload]


class Publication(Struct):
    """A version: at least one artifact that yields it, and optionally a checkpoint of it."""

    version: int
    weights_hash: Digest
    artifacts: list[StoredArtifact]
    checkpoint: Checkpoint | None
    checkpoint_uploads: list[Upload]
    metrics: dict[str, float]


class CreateRun(Command[None]):
    """Publishes version 0. It has no effect once a run exists."""

    role = Role.LEARNER

    run: Run
    problem_uploads: list[Upload]
    settings: RunSettings
    secret: Digest
    publication: Publication
    # What version 0 was built from. It must be the start that the operator has chosen last.
    start: RestartPoint | None = None
    policy_file_uploads: list[Upload] = []


class Resumption(Struct):
    """`seal_counts` and `weights_hashes` have one entry per step from the checkpoint's on.

    A rank's seal count covers its own batches and those of earlier learners.
    """

    epoch: int
    checkpoint: Checkpoint
    seal_counts: list[int]
    weights_hashes: list[bytes]
    # The versions up to this one cannot be recomputed, because `AbandonCells` dropped samples.
    last_inexact_version: int = 0


class OpenSession(Command[Resumption]):
    """Fences every earlier learner, releases its claims, and joins as rank 0.

    `token` is random per session, and shared by its ranks. `nonce` is random per call. The learner
    reads the first `cell_count` cells. A supervisor's restarts share `launch_id`, which is refused
    once another launch has followed it.
    """

    role = Role.LEARNER
    result_type = Resumption

    token: int
    settings: RunSettings
    rank_count: _RankCount = 1
    nonce: int = 0
    cell_count: int = 1
    reservation: DiskReservation = DiskReservation()
    launch_id: int | None = None


class ReserveSpace(Command[None]):
    """Raises the session's reservation before an upload, or refuses with the limit that it needs.

    With `new_run_settings` it precedes `CreateRun`, and only checks that such a run would fit.
    With only `problem_bytes` it precedes `AddProblemSet`, and only checks that the set would fit.
    """

    role = Role.LEARNER

    reservation: DiskReservation
    epoch: int = 0
    new_run_settings: RunSettings | None = None
    problem_bytes: Natural = 0


class JoinSession(Command[Resumption]):
    """Adds another rank, once. A long poll waits for the `OpenSession` with `token`."""

    role = Role.LEARNER
    result_type = Resumption

    token: int
    rank: Natural
    rank_count: _RankCount
    nonce: int
    # As in `OpenSession`. None skips the comparison with that value.
    cell_count: int | None = None


class ClaimScope(IntEnum):
    """The groups that a claim may take, beside those that the disk limit requires."""

    COMPLETE = 0
    # Those with a member in its last fresh step, complete or not.
    EXPIRING = 1
    EXPIRING_OR_COMPLETE = 2
    # And then incomplete ones, to reach `min_count`.
    ALL = 3
    # Incomplete ones with a member whose last fresh step is the next.
    EXPIRING_NEXT = 4


class ClaimSamples(Command[ClaimedSamples], tag="Claim"):
    """Reserves up to `max_count` verified samples, oldest group first.

    A group is divided only to reach `min_count`. A rank's `claim_index` increases, and repeating
    the last one repeats its result. With `max_count` 0, it reports that the trainer waits for
    `min_count` samples, which a cell at `disk_limit_mb` then admits.
    """

    role = Role.LEARNER
    result_type = ClaimedSamples

    epoch: int
    rank: Natural
    claim_index: int
    min_count: _BatchCount
    max_count: _BatchCount
    scope: ClaimScope = ClaimScope.EXPIRING_OR_COMPLETE
    # The claim ends with the group whose payloads reach this size.
    max_bytes: int | None = None


class SealRequest(Struct, array_like=True):
    """Asks for a batch of those claimed samples that are still fresh and not excluded.

    A withheld sample is re-executed first, unless it already was. An unreadable one is rejected.
    Unless `allow_partial`, a group that has lost a member is left for later, if it can wait.
    A contested sample contradicts a withheld one. From then on, it is sealed only with all of its
    group, or after it was re-executed.
    """

    batch_id: BatchId
    sample_ids: Annotated[list[int], _BatchLimit]
    withheld_sample_ids: list[int] = []
    unreadable_sample_ids: Annotated[list[int], _BatchLimit] = []
    allow_partial: bool = False
    contested_sample_ids: Annotated[list[int], _BatchLimit] = []


class PrepareBatch(Command[PreparedPart]):
    """In a cell: fixes a batch. No ban, audit or expiry changes it until the root has decided."""

    role = Role.LEARNER
    result_type = PreparedPart

    request: SealRequest


class ReleaseSamples(Command[None]):
    """In a cell: returns claimed samples that the rank will not train on.

    With `batch_id`, it first aborts that batch, whose part in this cell must never be committed.
    Those of its samples that are not in `sample_ids` stay claimed.
    """

    role = Role.LEARNER

    epoch: int
    sample_ids: Annotated[list[int], _BatchLimit]
    batch_id: BatchId | None = None


class CommitBatch(Command[int]):
    """In the root: adds a prepared batch to the open step, and gives its index there.

    If the step already has a batch with that ID, it stays, and its index is given. It is refused
    if the root knows of a ban or a suspicion that touches a part. For a cell in `key_prefixes`, it
    is also refused if the cell is down, and so may have had one.
    """

    role = Role.LEARNER
    result_type = int

    batch: CommittedBatch
    # By cell.
    forwarded_ban_counts: dict[int, int] = {}
    key_prefixes: dict[int, bytes] = {}
    # Those of the parts, merged.
    set_rewards: SetRewards = {}


class SealBatch(Command[SealedBatch], tag="Seal"):
    """`PrepareBatch` in cell 0 and `CommitBatch`, as one entry."""

    role = Role.LEARNER
    result_type = SealedBatch

    request: SealRequest


class ReportUnreachableCell(Command[None]):
    """In the root: a rank has suspended the cell, and still has no answer from it."""

    role = Role.LEARNER

    epoch: int
    cell_index: int


class FinishStep(Command[None]):
    """A rank other than 0 has trained on all its batches. Rank 0 can publish once all have.

    In a replayed step rank 0 sends it too, in place of the publication.
    """

    role = Role.LEARNER

    epoch: int
    step: int
    rank: Natural
    seal_count: int


class PublishVersion(Command[None]):
    role = Role.LEARNER

    epoch: int
    seal_count: int
    publication: Publication
    # How long rank 0 waited for samples in the step.
    wait_ms: Natural = 0


class AddSnapshot(Command[None]):
    """Adds a snapshot, written in the background, to a version that is already published."""

    role = Role.LEARNER

    epoch: int
    snapshot: StoredArtifact


class AddMergedDelta(Command[None]):
    """Adds a delta, written in the background, that spans several published versions."""

    role = Role.LEARNER

    epoch: int
    delta: StoredArtifact


class AddCheckpoint(Command[None]):
    """Makes `checkpoint`, of a published version, the latest one.

    It is refused with NOT_FOUND if that version's weights are deleted and `snapshot` is None.
    """

    role = Role.LEARNER

    epoch: int
    checkpoint: Checkpoint
    uploads: list[Upload]
    snapshot: StoredArtifact | None = None


class ReleaseCheckpoint(Command[None]):
    """Lists an external checkpoint that will not be committed as released, unless it is needed.

    It has no epoch, so that the successor of a fenced learner deletes that learner's file.
    """

    role = Role.LEARNER

    uri: str


class ForgetCheckpoints(Command[None]):
    """Stops listing released checkpoints that a trainer has been told to delete."""

    role = Role.LEARNER

    uris: list[str]


class ReportLearnerError(Command[None]):
    """Records why a rank has stopped. `epoch` is 0 if it had no session."""

    role = Role.LEARNER

    epoch: int
    rank: Natural
    detail: Annotated[str, Meta(max_length=MAX_LEARNER_ERROR_LENGTH)]


class ChangeTask(Command[CallResult]):
    """Adds `change` to the schedule. An operator sends it without an `epoch`."""

    role = Role.LEARNER
    result_type = CallResult

    change: TaskChange
    epoch: int | None = None
    key: IdempotencyKey | None = None


class AddProblemSet(Command[None]):
    """Appends a set to a run of `first_index` problems. An operator sends it without an `epoch`."""

    role = Role.LEARNER

    problem_set: ProblemSet
    first_index: int
    uploads: list[Upload]
    epoch: int | None = None


class SetProblemWeights(Command[CallResult]):
    """`weights` is keyed by problem index. A problem's weight is 1 until it is set."""

    role = Role.LEARNER
    result_type = CallResult

    epoch: int
    weights: Annotated[dict[Natural, Weight], _BatchLimit]
    key: IdempotencyKey | None = None
    # The sum of `SumWeightChanges` over the later parts of the call, whose result is checked too.
    later_changes: list[int] = []


class StageUploads(Command[None]):
    """Pins `uploads`, whose receipts a later command then does not need.

    They are unpinned by `EndStaging`, or once `staging_id` is silent for a bulk receipt's lifetime.
    `artifacts` are pinned likewise, for a reader. It is refused if the root has released one.
    The same holds for `restart_point`, from which `EndRun` can start while the staging lasts.
    `announced_digests` are about to be uploaded. The staging's end revokes their receipts.
    """

    role = Role.LEARNER

    staging_id: int
    uploads: list[Upload]
    artifacts: list[Artifact] = []
    restart_point: RestartPoint | None = None
    announced_digests: list[Digest] = []


class EndStaging(Command[None]):
    role = Role.LEARNER

    staging_id: int


# The operator.


class FenceCommands(Command[None]):
    """Changes no record. Like any conditional command, it cancels those that it overtakes."""


class CreateInvite(Command[None]):
    invite_id: Digest
    label: Name
    account: AccountName | None = None
    max_uses: Natural | None = None


class RevokeInvite(Command[Invite]):
    """Stops new enrollments. Machines that have enrolled keep working."""

    result_type = Invite

    invite_id: Digest


class ResumeInvites(Command[int]):
    """Ends the suspension that a restore puts on invites. Gives the count of those resumed."""

    result_type = int

    invite_ids: Annotated[list[Digest], _BatchLimit]


class SetReleases(Command[ReleaseNotice]):
    """It outlasts the run. With no `minimum`, the previous one stays."""

    result_type = ReleaseNotice

    recommended: Release
    package_url: PackageUrl
    minimum: Release | None = None


class RetireVoter(Command[None]):
    """Removes `host` from the cell's voters and refuses its commands. Pending votes restart."""

    host: str
    # If the operator has given it credentials, it is retired even if it has never polled.
    is_provisioned: bool = False


class ClearVoter(Command[None]):
    """Ends the exclusion or retirement of `host`, and resets its counts. Pending votes restart."""

    host: str


class PendingChecks(Struct):
    """A cell's rescores and audits that have no result yet."""

    count: int = 0
    suspected_worker_ids: list[int] = []
    # Whether an online verifier holds one of them, and how long it may take for an audit.
    is_running: bool = False
    timeout_ms: int = 0


class DrainChecks(Command[PendingChecks]):
    """Has the cell acknowledge no sample for `duration_ms`, so that its checks can all end.

    Each one replaces the previous one's duration, so intake resumes if its sender dies.
    """

    result_type = PendingChecks

    duration_ms: Natural = 30_000

    @property
    def is_conditional(self) -> bool:
        return False


class EndRun(Command[None]):
    """Ends run `run_id`, and has the next one begin at `start`, if any.

    With an empty `run_id`, it only changes the start of a run that is not yet created.
    """

    run_id: bytes
    start: RestartPoint | None


class RecordBackup(Command[None]):
    """Marks the point in the log that a backup copies, and later that the backup is complete.

    The ledger lists the checkpoints of the last `kept_count` complete backups as needed.
    Between the two, one with `is_copied` precedes the replacement of the previous backup. Failed
    backups then no longer evict the record, even if the completion is lost.
    """

    backup_id: int
    kept_count: Annotated[int, Meta(ge=1, le=MAX_KEPT_BACKUP_COUNT)]
    is_complete: bool
    is_copied: bool = False

    @property
    def is_conditional(self) -> bool:
        return False


class ImportedAccount(Struct, array_like=True):
    """`invite_id` admits `machine_count` machines, each with `reputation` passed checks."""

    name: AccountName
    machine_count: Natural
    reputation: Natural
    invite_id: Digest


class ImportAccounts(Command[None]):
    accounts: Annotated[list[ImportedAccount], _BatchLimit]


class MoveAccounts(Command[None]):
    """Stops the machines of accounts in cell 0. Each account moves once its samples have ended."""

    accounts: Annotated[list[str], Meta(max_length=SAMPLES_PER_SHORT_COMMAND)]
    cell_index: int


class AddBan(Command[Ban]):
    """Excludes the worker's unconsumed samples, and has the rest of its account's re-executed.

    Re-executions beyond about `audit_limit` are started by later ticks, or at the latest by the
    seal that would consume the sample.
    """

    result_type = Ban

    worker_id: int
    detail: Annotated[str, Meta(max_length=MAX_BAN_DETAIL_LENGTH)]
    audit_limit: Natural | None = None


class SetAccountBan(Command[Account]):
    """Decides whether the account may enroll machines. A ban also bans those that it has.

    No later seal takes their samples. Their bans are listed once `CountPendingBans` gives 0.
    """

    result_type = Account

    account: str
    is_banned: bool
    detail: Annotated[str, Meta(max_length=MAX_BAN_DETAIL_LENGTH)] = ""


class AbandonCells(Command[None]):
    """Removes cells that are down for good, and lets their machines enroll again.

    If they hold a part of a batch that no checkpoint covers, `remaining_counts` must have the size
    of its other parts. That fences the learner.
    """

    cell_indexes: list[int]
    remaining_counts: dict[BatchId, Natural] = {}


class RemoveBan(Command[Ban]):
    """Lets the worker return, on probation. Its excluded samples stay excluded.

    With `ban_time_ms`, it is refused unless that is the `time_ms` of the worker's latest ban.
    """

    result_type = Ban

    worker_id: int
    ban_time_ms: int | None = None


def build_union_decoder(base: type) -> "msgspec.msgpack.Decoder[Any]":
    """Return a decoder for the tagged union of the direct subclasses of `base`."""
    return msgspec.msgpack.Decoder(Union[tuple(base.__subclasses__())])  # noqa: UP007


_CONDITIONAL_TYPES = CreateRun, OpenSession, ChangeTask, AddProblemSet, SetProblemWeights
COMMAND_TYPES = tuple(Command.__subclasses__())
_decoder: "msgspec.msgpack.Decoder[Command[Any]]" = build_union_decoder(Command)


def decode_command(data: bytes | memoryview) -> Command[Any]:
    return decode_message(_decoder, data)
