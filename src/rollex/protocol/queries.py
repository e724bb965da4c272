"""Queries: linearizable reads of the ledger's state."""

from typing import Annotated, Any, ClassVar, Generic, TypeVar

import msgspec
from msgspec import Meta, Struct, field

from rollex.protocol.batches import BatchId, CommittedBatch, SampleCounts, StepPhase, StoredBatch
from rollex.protocol.cells import CellUpdate
from rollex.protocol.commands import build_union_decoder
from rollex.protocol.decoding import decode_message
from rollex.protocol.history import HistoryPoint
from rollex.protocol.limits import MAX_SAMPLES_PER_COMMAND, Natural
from rollex.protocol.manifests import Artifact, Manifest, StoredFile
from rollex.protocol.messages import Credit, Refusal, WaitReason
from rollex.protocol.operations import IntakeStage
from rollex.protocol.records import (
    Account,
    Ban,
    Checkpoint,
    Invite,
    LearnerError,
    RestartPoint,
    Run,
    StepSummary,
    Totals,
    UndecidedChecks,
    WorkerError,
)
from rollex.protocol.releases import ReleaseNotice
from rollex.protocol.rewards import SignalGap
from rollex.protocol.run import PluginSpec, Weight
from rollex.protocol.samples import Sample
from rollex.protocol.settings import RunSettings
from rollex.protocol.signing import SignedDocument
from rollex.protocol.task_changes import IdempotencyKey, TaskChange, TaskSettings

R = TypeVar("R")

_PageLimit = Annotated[int, Meta(ge=1, le=MAX_SAMPLES_PER_COMMAND)]


class Query(Struct, Generic[R], tag=True, array_like=True):
    """A query whose result has type `R`, which `result_type` repeats for the decoder."""

    result_type: ClassVar[Any]


class RunView(Struct):
    """`revision` increases whenever `manifest`, `settings` or the task changes."""

    revision: int
    run: Run
    settings: RunSettings
    manifest: Manifest
    # Fixed for the run. Gateways derive from it the keys that they must share. Empty for the other
    # limited roles.
    gateway_key: bytes
    # Only for a gateway: `run.description` and `manifest`, which it passes on to workers.
    signed_documents: tuple[SignedDocument, SignedDocument] | None = None
    # That of the `TaskSchedule`.
    largest_max_tokens: int = 0


class GetRun(Query[RunView | None]):
    """Gives None before the run is created. A long poll waits for another revision."""

    result_type = RunView | None

    after_revision: int = 0


class LedgerPosition(Struct):
    """`run_id` is empty before the run is created. `call_count` counts the clients' commands."""

    run_id: bytes
    call_count: int


class GetPosition(Query[LedgerPosition]):
    result_type = LedgerPosition


class RunPosition(Struct, array_like=True):
    """What decides whether a sample is stale. `progress` is (ended runs, epoch, version)."""

    first_run_id: bytes
    progress: tuple[int, int, int]

    def has_reached(self, other: "RunPosition") -> bool:
        return self.first_run_id == other.first_run_id and self.progress >= other.progress


class GetRunPosition(Query[RunPosition]):
    """A leader answers it from its applier's last report, if that covers the earlier terms."""

    result_type = RunPosition

    # The cell that asks the root.
    cell_index: int = 0


class StepProgress(Struct):
    """The step that is open."""

    elapsed_ms: int
    usual_duration_ms: int
    # Samples that the learner has taken in this step or could take now, and its smallest batch.
    available_count: int
    needed_count: int
    # Why no new task is admitted, if none is.
    admission_block: WaitReason | None
    # Sessions whose weights are recent enough for a lease.
    ready_session_count: int


class VoterStatus(Struct):
    """A verifier host. Its counts are those since the last `ClearVoter`."""

    cell_index: int
    host: str
    is_standby: bool
    is_online: bool
    # It gets no first votes. At most one host of a cell is excluded.
    is_excluded: bool
    # The checks in which two other hosts agreed on another result.
    outvoted_count: int
    # The checks that ended undecided, and in which its result contradicted another host's.
    unresolved_count: int
    # The checks that did not end with its last vote, of any kind. A payload can cause these.
    unconfirmed_count: int = 0
    # By `is_audit`, whether it votes on that kind of check.
    pools: tuple[bool, bool] = (True, True)
    # It is online, but has held checks of one kind for a minute with no progress, or keeps exiting.
    is_stalled: bool = False
    # A few of the accounts whose scores it keeps confirming while two other hosts refute them.
    refuted_accounts: list[str] = []


class PoolStatus(Struct):
    """The verifiers of one kind of check."""

    # The online processes that run it.
    verifier_count: int = 0
    # Whether its backlog stops admission.
    is_behind: bool = False


class Status(Struct):
    """`version` is None before the run is created. `sample_counts` is keyed by state name."""

    time_ms: int
    version: int | None
    checkpoint_version: int | None
    group_size: int
    # `max_lag` holds for the steps from `max_lag_start_step` on.
    max_lag: int
    max_lag_start_step: int
    # `StepSummary`'s counts as shares of the samples of recent steps, if those had any.
    split_share: float | None
    zero_signal_share: float | None
    initial_metrics: dict[str, float]
    latest_metrics: dict[str, float]
    enrolled_worker_count: int
    online_worker_count: int
    banned_worker_count: int
    # Including lifted bans.
    ban_count: int
    # Sessions by the newest version that they hold.
    version_spread: dict[int, int]
    # The cell's sample IDs run from `cell_index * SAMPLE_IDS_PER_CELL + 1` to this one.
    last_sample_id: int
    sample_counts: dict[str, int]
    verifier_count: int
    rescore_backlog: int
    audit_backlog: int
    pinned_bytes: int
    retained_bytes: int
    # Archived sample records and ban evidence.
    permanent_bytes: int
    # What `disk_limit_mb` leaves for new leases, which stop at 0. None without that limit.
    free_bytes: int | None
    # The most recent (task_id, problem_index) pairs that were closed after `max_attempts`.
    closed_tasks: list[tuple[int, int]]
    # Most frequent first.
    worker_errors: list[WorkerError]
    step: StepProgress
    totals: Totals
    cell_index: int = 0
    # The number of cells that the learner reads.
    cell_count: int = 1
    # What new groups get, and the changes for later versions.
    task: TaskSettings | None = None
    pending_changes: list[TaskChange] = []
    # In hexadecimal. Empty before the run is created.
    run_id: str = ""
    # Every verifier of the cell holds audits, and none has reported or renewed one for a minute.
    are_audits_stalled: bool = False
    # The cell has verified samples, but none was sealed in the open step or the last one.
    are_samples_skipped: bool = False
    # Without those that are retired.
    voters: list[VoterStatus] = []
    # The checks that need another vote, which no online host can give.
    blocked_check_count: int = 0
    # The workers whose samples a vote for a ban holds.
    suspected_worker_count: int = 0
    # The cell acknowledges no sample. See `DrainChecks`.
    is_draining: bool = False
    signal_gap: SignalGap = field(default_factory=SignalGap)
    rescore_pool: PoolStatus = field(default_factory=PoolStatus)
    audit_pool: PoolStatus = field(default_factory=PoolStatus)
    # Workers that have not reached the audit floor wait for the audit pool.
    are_newcomers_limited: bool = False
    # Only in cell 0.
    learner_error: LearnerError | None = None
    abandoned_cell_indexes: list[int] = []
    # The samples that are `rejected` because no store had their payloads.
    lost_payload_count: int = 0
    # Whether the last of them was within `LOST_PAYLOAD_REPORT_MS`.
    is_payload_loss_recent: bool = False
    # The stage whose rate limits the leases.
    slow_stage: IntakeStage | None = None
    # Only in cell 0. Unlike a manifest, it has the notice between two runs too.
    releases: ReleaseNotice | None = None


class GetStatus(Query[Status]):
    result_type = Status


class ListSteps(Query[list[StepSummary]]):
    """The most recent steps above `after_version`. A long poll waits for one."""

    result_type = list[StepSummary]

    after_version: int = -1


class GetHistory(Query[list[HistoryPoint]]):
    result_type = list[HistoryPoint]


class ReadSamples(Query[list[Sample | bytes | None]]):
    """For each ID: the sample, the address of the archive page that holds it, or None.

    A long poll waits until those of them that have aged out are expired.
    """

    result_type = list[Sample | bytes | None]

    sample_ids: Annotated[list[int], Meta(max_length=MAX_SAMPLES_PER_COMMAND)]


class ReadLocalSamples(Query[list[Sample | bytes | None]]):
    """Like `ReadSamples`, but it waits neither for the root nor for expiries, so states may lag."""

    result_type = list[Sample | bytes | None]

    sample_ids: Annotated[list[int], Meta(max_length=MAX_SAMPLES_PER_COMMAND)]


class ListDeletedBlobs(Query[list[bytes]]):
    """Those of `digests` that the stores need not hold."""

    result_type = list[bytes]

    digests: Annotated[list[bytes], Meta(max_length=MAX_SAMPLES_PER_COMMAND)]


class ListFinishedPages(Query[list[int]]):
    """The indexes of the pages in memory that nothing can change. A long poll waits for one."""

    result_type = list[int]

    limit: _PageLimit = 1000


class CountReadySamples(Query[SampleCounts]):
    """With `allow_partial`, every verified sample is ready. A long poll waits for `min_count`."""

    result_type = SampleCounts

    epoch: int
    min_count: Natural
    allow_partial: bool = False


# In `ancestor_run_ids`: a recovery from survivors has lost some of a cell's consumed samples.
LOST_RECORDS_RUN_ID = b"lost records"


class RestartPoints(Struct):
    """`points` is oldest first, and has those of the run or, while there is none, of the last run.

    `start` is the one that was chosen for the current or next run.
    """

    points: list[RestartPoint]
    start: RestartPoint | None
    # That of the run that `points` belong to.
    policy: PluginSpec
    # The version of the run's last checkpoint, if 0.5.0 has deleted its weights.
    lost_version: int | None
    # In a restored run, or one that has only an external version 0, those with another run ID.
    # Each is an earlier run's, or this run's from before a restore by 0.5.0, which kept their ID.
    # Between runs, all of them if none is known to be the last run's.
    unattributed_points: list[RestartPoint] = []
    # That of `policy` in its run. Empty if 0.5.0 has ended that run.
    fingerprint: bytes = b""
    # The ended runs from which `start` can descend. b"" stands for those that 0.5.0 ended.
    ancestor_run_ids: tuple[bytes, ...] = ()
    # That of `policy` in its run.
    policy_file: StoredFile | None = None


class ListRestartPoints(Query[RestartPoints]):
    result_type = RestartPoints


class ListNeededCheckpoints(Query[list[Checkpoint]]):
    """The run's latest checkpoint, the kept ones, and those that recent backups name."""

    result_type = list[Checkpoint]


class ListReleasedCheckpoints(Query[list[str]]):
    """The URIs of the external checkpoints that were needed recently, and no longer are."""

    result_type = list[str]


class Compaction(Struct):
    """The next rewrite of archived pages, which begins with the page at `address`.

    It merges the pages of `merged_digests`, if there are any. Otherwise it reduces that page or its
    whole volume, or else bundles that page's payloads.
    """

    page_index: int
    address: bytes
    is_reduction: bool
    reduced_page_count: int = 0
    merged_digests: list[bytes] = []


class GetCompaction(Query[Compaction | None]):
    """A long poll waits until one is due."""

    result_type = Compaction | None


class ListBundles(Query[list[bytes]]):
    """The digests of the bundles that hold the payloads of an archived page."""

    result_type = list[bytes]

    page_index: int


class IsCheckpointDue(Query[bool]):
    """A long poll waits until every cell that is up has reported its committed batches."""

    result_type = bool


class GetStepPhase(Query[StepPhase]):
    """A long poll waits for `min_phase`."""

    result_type = StepPhase

    epoch: int
    step: int
    min_phase: StepPhase = StepPhase.OPEN


class ListBatches(Query[list[CommittedBatch]]):
    """The batches of a step that the last checkpoint does not cover, in order of commit."""

    result_type = list[CommittedBatch]

    epoch: int
    step: int


class GetBatch(Query[StoredBatch]):
    """A committed batch that the last checkpoint does not cover: its part in one cell.

    A long poll waits until the cell has heard of the commit.
    """

    result_type = StoredBatch

    batch_id: BatchId


class GetCellUpdate(Query[CellUpdate]):
    """A long poll waits for anything that the cell lacks."""

    result_type = CellUpdate

    cell_index: int
    known_epoch: int = 0
    known_revision: int = 0


class ListCellBatches(Query[list[CommittedBatch]]):
    """The batches after the checkpoint that have a part in one of the cells."""

    result_type = list[CommittedBatch]

    cell_indexes: list[int]


class ListSilentCells(Query[list[int]]):
    """The cells that have reported to the root, but not within `CELL_TIMEOUT_MS`."""

    result_type = list[int]


class ListCellsAhead(Query[list[int]]):
    """The cells that have reported a version above the root's."""

    result_type = list[int]


class ListUnreachableCells(Query[list[int]]):
    """The cells of a `ReportUnreachableCell` within `CELL_TIMEOUT_MS` plus `extra_age_ms`."""

    result_type = list[int]

    extra_age_ms: int = 0


class CheckCellUpdate(Query[None]):
    """Refused if the cell would refuse `update`, because it lacks data that the root knows of."""

    result_type = None

    update: CellUpdate


class HasPreparedSamples(Query[bool]):
    """Whether the cell awaits the root's outcome for a sample. A long poll waits until not."""

    result_type = bool

    worker_id: int


class CountPendingBans(Query[int]):
    """The queued bans, and the bans and removals that the root lacks.

    A long poll waits for another count.
    """

    result_type = int

    known_count: int = 0


class SumWeightChanges(Query[list[int]]):
    """By problem set, what `SetProblemWeights` with these fields would add to its total weight."""

    result_type = list[int]

    weights: Annotated[dict[Natural, Weight], Meta(max_length=MAX_SAMPLES_PER_COMMAND)]
    key: IdempotencyKey | None = None


class ListSuspectedWorkers(Query[list[int]]):
    """The IDs of the workers for whose ban a host has voted on a pending check.

    Cell 0 adds those in the last report of each other cell.
    """

    result_type = list[int]


class GetPreviousWorkerId(Query[int]):
    """The ID that a moved worker had in cell 0, and otherwise `worker_id`."""

    result_type = int

    worker_id: int


class ListCurrentCells(Query[list[int]]):
    """The cells that are up and have the root's epoch, version and forwarded bans.

    A long poll waits until every other cell counts as down.
    """

    result_type = list[int]

    epoch: int


class LocateAccount(Query[int | None]):
    """The index of the account's cell, or 0 for an unknown account.

    Gives None while that cell lacks one of the account's enrollments, for which a long poll waits.
    """

    result_type = int | None

    account: str


class ListMoves(Query[list[str]]):
    """The accounts that are leaving cell 0. A long poll waits while there are `known_count`."""

    result_type = list[str]

    known_count: int | None = None


class GetEvidenceRoute(Query[list[Artifact] | None]):
    """The `Evidence.route` of a ban outside cell 0, or None until its cell has reported it."""

    result_type = list[Artifact] | None

    cell_index: int
    ban_index: int


class WorkerSummary(Struct):
    worker_id: int
    public_key: bytes
    name: str
    account: str
    is_online: bool
    is_banned: bool
    is_throttled: bool
    probation_remaining: int
    passed_audit_count: int
    consumed_count: int
    release: str
    # Set if this is the ID that a machine had before its account was moved.
    moved_to_cell: int | None = None
    ended_runs_consumed_count: int = 0
    last_consumed_run_id: bytes = b""


class ListWorkers(Query[list[WorkerSummary]]):
    """The cell's workers in order of ID. `public_key` selects one, in place of a page."""

    result_type = list[WorkerSummary]

    first_worker_id: Natural = 0
    limit: _PageLimit = 1000
    public_key: bytes | None = None


class ListBans(Query[list[Ban]]):
    """Bans, oldest first, including lifted ones."""

    result_type = list[Ban]

    offset: Natural = 0
    limit: _PageLimit = 1000


class ListUndecidedChecks(Query[list[UndecidedChecks]]):
    """One record for each worker that has any. `worker_id` selects one, in place of a page."""

    result_type = list[UndecidedChecks]

    offset: Natural = 0
    limit: _PageLimit = 1000
    worker_id: int | None = None


class BanChanges(Struct):
    """Whether each affected worker ID is banned now, and the counts for the next query.

    The ID that a machine had before a move counts as banned, since only its new cell knows.
    """

    is_banned: dict[int, bool]
    ban_count: int
    unban_count: int
    moved_count: int


class ListBanChanges(Query[BanChanges]):
    """Bans, lifts and moved machines beyond these counts. A long poll waits."""

    result_type = BanChanges

    ban_count: Natural = 0
    unban_count: Natural = 0
    moved_count: Natural = 0


class Applicant(Struct, array_like=True, gc=False):
    """The fields of an `AttachSession` that decide whether its key is admitted."""

    public_key: bytes
    invite_id: bytes
    source: bytes


class ScreenApplicants(Query[list[Refusal | None]]):
    """For each applicant, why it would be refused, so that the refusal needs no log entry."""

    result_type = list[Refusal | None]

    applicants: Annotated[list[Applicant], Meta(max_length=MAX_SAMPLES_PER_COMMAND)]


class ListInvites(Query[list[Invite]]):
    result_type = list[Invite]

    offset: Natural = 0
    limit: _PageLimit = 1000


class ListAccounts(Query[list[Account]]):
    """Accounts in order of creation."""

    result_type = list[Account]

    offset: Natural = 0
    limit: _PageLimit = 1000


class CountConsumedSamples(Query[tuple[int, int]]):
    """An account's consumed samples of all runs: its own count, and the sum of its workers' here.

    The sum lacks the runs that 0.5.0 ended.
    """

    result_type = tuple[int, int]

    account: str


MAX_CREDITS_PER_QUERY = 1024


class GetCredits(Query[list[Credit | None]]):
    """None for an unknown worker. `is_invite_ignored` is unset: only the root has the invites."""

    result_type = list[Credit | None]

    worker_ids: Annotated[list[int], Meta(max_length=MAX_CREDITS_PER_QUERY)]


class AreInvitesIgnored(Query[list[bool]]):
    """For each (invite ID, account): whether the invite is unknown, or for another account."""

    result_type = list[bool]

    invites: Annotated[list[tuple[bytes, str]], Meta(max_length=MAX_CREDITS_PER_QUERY)]


class GetLeaderboard(Query[list[Account]]):
    """The accounts with the most consumed tokens."""

    result_type = list[Account]

    limit: _PageLimit = 100


_decoder: "msgspec.msgpack.Decoder[Query[Any]]" = build_union_decoder(Query)


def decode_query(data: bytes | memoryview) -> Query[Any]:
    return decode_message(_decoder, data)
