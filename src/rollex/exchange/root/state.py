"""The state that the root owns."""

from msgspec import Struct

from rollex.exchange.uploads import BlobList
from rollex.protocol.batches import BatchId, CommittedBatch, StepPhase
from rollex.protocol.cells import (
    CELL_TIMEOUT_MS,
    WORKER_IDS_PER_CELL,
    CellProgress,
    CellReport,
    Enrollment,
    ForwardedBan,
)
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.manifests import Artifact, StoredFile
from rollex.protocol.records import (
    Checkpoint,
    DiskReservation,
    Invite,
    LearnerError,
    RestartPoint,
    Run,
    is_account_ban,
)
from rollex.protocol.releases import ReleaseNotice
from rollex.protocol.rewards import SetRewards
from rollex.protocol.samples import GroupStatistics
from rollex.protocol.settings import RunSettings
from rollex.protocol.task_changes import TaskChange, TaskSchedule


class PinnedArtifact(Struct, array_like=True):
    artifact: Artifact
    blobs: BlobList
    # The latest version when an artifact from the same base to a later version was added.
    replaced_at_version: int | None = None


class KeptCheckpoint(Struct, array_like=True):
    point: RestartPoint
    blobs: BlobList


class EvidenceRoute(Struct, array_like=True):
    """The artifacts that reproduce a ban, by index digest."""

    cell_index: int
    ban_index: int
    digests: list[bytes]
    # Deltas of several versions may share a digest. Empty for cell 0, whose bans hold their routes.
    artifacts: list[Artifact] = []


class RemoteCell(Struct):
    """A cell other than cell 0, as of its latest report."""

    report: CellReport
    gateway_urls: list[str] = []
    reported_at_ms: int = 0
    # Those after `report.worker_count`.
    enrollments: list[Enrollment] = []
    forwarded_bans: list[ForwardedBan] = []
    ended_batch_ids: list[BatchId] = []
    # The highest of all its reports, also of ended runs.
    progress: CellProgress | None = None
    # See `ReportUnreachableCell`.
    unreachable_until_ms: int = 0
    # Of the open step. See `CellUpdate`.
    refused_batch_ids: list[BatchId] = []
    # By ban index. They outlive the cell, unlike the bans' records.
    ban_keys: list[bytes] = []
    account_ban_indexes: dict[int, None] = {}
    # By ban index. A ban that 0.7.0 has reported has none.
    ban_accounts: dict[int, str] = {}
    # From `BanRemovals`: its `count`, its `ban_indexes`, and its report's `forwarded_ban_count`.
    ban_removal_count: int = 0
    removed_ban_indexes: dict[int, None] = {}
    keyed_forwarded_ban_count: int = 0
    # By banned account, the length of `ban_keys` at its latest `SetAccountBan` in cell 0.
    account_ban_starts: dict[str, int] = {}

    def list_active_ban_keys(self, *, has_account_bans: bool = True) -> list[bytes]:
        """Return the keys of the bans whose removal the cell has not reported."""
        omitted = self.removed_ban_indexes | ({} if has_account_bans else self.account_ban_indexes)
        return [key for i, key in enumerate(self.ban_keys) if i not in omitted] + [
            ban.public_key
            for ban in self.forwarded_bans[self.keyed_forwarded_ban_count :]
            if has_account_bans or not is_account_ban(ban.cause, ban.detail)
        ]

    def map_ban_accounts(self) -> dict[bytes, str]:
        return {
            key: name for i, key in enumerate(self.ban_keys) if (name := self.ban_accounts.get(i))
        }

    def find_readmitted_keys(self) -> set[bytes]:
        """Return the keys that had a ban removed after the latest ban of their account."""
        return {
            key
            for i, key in enumerate(self.ban_keys)
            if i in self.removed_ban_indexes
            and i >= self.account_ban_starts.get(self.ban_accounts.get(i, ""), i + 1)
        }

    def get_next_worker_id(self, skipped_count: int) -> int:
        return self.report.cell_index * WORKER_IDS_PER_CELL + skipped_count + self.count_workers()

    def count_workers(self) -> int:
        return self.report.worker_count + len(self.enrollments)

    def is_up(self, time_ms: int) -> bool:
        return time_ms - self.reported_at_ms <= CELL_TIMEOUT_MS


class MoveSuspension(Struct, array_like=True):
    """`count` is the number of times that a move has been suspended."""

    count: int = 0
    # While it is suspended, its machines work in cell 0.
    is_active: bool = False


class StepValues(Struct):
    changes: list[TaskChange] = []
    # Those of earlier calls that begin with the next step.
    scheduled_changes: list[TaskChange] = []
    problem_indexes: dict[int, None] = {}


class KeyRecord(Struct, frozen=True, array_like=True, gc=False):
    """The calls with an `index` below `count` have taken effect."""

    count: int
    # Their `CallResult.version`.
    version: int
    # The digest of a named key's arguments, or of the names of the values that the call sets.
    scope: bytes
    # That of the latest learner that made or repeated the call.
    epoch: int
    # For a startup key: whether a trainer has since made a call of that scope in a later step.
    is_scheduled: bool = False
    # The part of `count` that the learner of `epoch` has made or repeated. 0 stands for all of it.
    launch_count: int = 0


class RootState(Struct):
    # The run.
    run: Run | None = None
    settings: RunSettings = RunSettings()
    secret: bytes = b""
    revision: int = 0
    start_point: RestartPoint | None = None
    invites: dict[bytes, Invite] = {}
    releases: ReleaseNotice | None = None

    # The task. Problem weights are (sequence number, weight) by problem index, oldest first.
    task_schedule: TaskSchedule = TaskSchedule()
    problem_weights: dict[int, tuple[int, int]] = {}
    weight_sequence: int = 0
    # Idempotency keys, by name or digest.
    named_keys: dict[bytes, KeyRecord] = {}
    startup_keys: dict[bytes, KeyRecord] = {}
    open_step_keys: dict[bytes, KeyRecord] = {}

    # Consumed rewards: of the open step, and of earlier ones, least recently updated key first.
    step_rewards: SetRewards = {}
    reward_windows: dict[str, list[GroupStatistics]] = {}
    reward_priors: SetRewards = {}

    # Placement. The maps omit cell 0, whose own records are in this log.
    remote_cells: dict[int, RemoteCell] = {}
    cell_indexes_by_key: dict[bytes, int] = {}
    cell_indexes_by_account: dict[str, int] = {}
    # The accounts that are leaving cell 0, and their destinations.
    moves: dict[str, int] = {}

    # The learner. Only the last token is current.
    epoch: int = 0
    learner_tokens: list[int] = []
    rank_count: int = 1
    cell_count: int = 1
    reservation: DiskReservation = DiskReservation()
    # For each rank that has joined the session, the nonce of that call.
    rank_nonces: dict[int, int] = {}
    # For each rank that has finished the open step, its `seal_count` at that time.
    finished_seal_counts: dict[int, int] = {}
    step_phase: StepPhase = StepPhase.FINISHED
    # The batches of each step that the checkpoint does not cover.
    batches: dict[int, list[CommittedBatch]] = {}
    # By cell, the committed batches that it may still hold as prepared.
    unconfirmed_batch_ids: dict[int, list[BatchId]] = {}

    # Versions. The oldest for context tokens never decreases, and bounds that for trained tokens.
    version: int = -1
    min_version: int = 0
    min_context_version: int = 0
    weights_hashes: dict[int, bytes] = {}
    metrics: dict[str, float] = {}
    # The samples that `version` was trained on. It is 0 for a version of 0.4.0 or earlier.
    step_sample_count: int = 0
    last_seal_at_ms: int = 0
    # See `RootView`.
    seal_to_publication_ms: int = 0
    step_wait_ms: int = 0
    artifacts: list[PinnedArtifact] = []
    checkpoint: Checkpoint | None = None
    checkpoint_blobs: BlobList = []
    kept_checkpoints: list[KeptCheckpoint] = []
    backup_count: int = 0
    # The checkpoints that backups name, by backup ID, oldest first. None between two runs.
    started_backups: dict[int, Checkpoint | None] = {}
    complete_backups: dict[int, Checkpoint | None] = {}
    # Artifacts that reproduce bans, by index digest, and those bans' routes, oldest first.
    evidence_artifacts: dict[bytes, PinnedArtifact] = {}
    evidence_routes: list[EvidenceRoute] = []
    # By backup ID, the other external checkpoints that stay needed as long as that backup's does.
    backup_checkpoints: dict[int, list[Checkpoint]] = {}
    # The external checkpoints that are needed, or were needed recently, oldest first.
    known_checkpoint_uris: list[str] = []
    # The last `learner_tokens` of the runs that have ended.
    ended_learner_tokens: list[int] = []
    # By rank of the current session, the next step that it replays.
    replay_steps: list[int] = []
    # The first step that the session does not replay; 0 if it has only one rank.
    replay_end_step: int = 0
    # The `CellReport.audit_versions` of cell 0, as of the last publication.
    audit_versions: list[int] = []
    # By account, for those of `moves` that have been suspended.
    move_suspensions: dict[str, MoveSuspension] = {}
    # If so, the ledger may have issued invites of which it has no record.
    is_restored: bool = False
    # From a restore until the first `ResumeInvites`. The operator then repeats lost commands.
    are_invites_suspended: bool = False
    # The `kept_count` of the latest complete backup.
    kept_backup_count: int = 0
    # Those of the last run that has ended. They are empty if 0.5.0 ended it.
    ended_run_id: bytes = b""
    ended_fingerprint: bytes = b""
    # Those of `started_backups` that may have replaced the previous backup at their path.
    copied_backup_ids: list[int] = []
    # The ended runs from which `start_point` can descend. b"" stands for those that 0.5.0 ended.
    ancestor_run_ids: tuple[bytes, ...] = (b"",)
    # Of the run or, until the next one is created, of the last run, whose checkpoints need it.
    policy_file: StoredFile | None = None
    policy_file_blobs: BlobList = []
    learner_error: LearnerError | None = None
    abandoned_cell_indexes: list[int] = []
    # The keys that a cell has lost and that have not enrolled again, and whether each had a ban.
    bans_by_returning_key: dict[bytes, bool] = {}
    # See `Resumption`.
    last_inexact_version: int = 0
    # Those that a ban has made cell 0 abort. `RemoteCell` has the other cells'.
    refused_batch_ids: list[BatchId] = []
    # By step since the checkpoint, what the trainer has set in it, apart from startup calls.
    step_values: dict[int, StepValues] = {}
    # Earlier steps began under a release that recorded no `step_values`.
    first_recorded_step: int = 0
    # The first step that had no batch when `max_lag` last changed.
    max_lag_start_step: int = 0
    # Of the last learners, oldest first. One without a `launch_id` has its token here.
    launch_ids: list[int] = []
    # By `list_setting_paths` and by problem index, the last epoch in which a startup call set it.
    setting_edit_epochs: dict[str, int] = {}
    weight_edit_epochs: dict[int, int] = {}
    # Whether a problem's weight was set twice before `first_recorded_step`.
    has_unrecorded_overwrites: bool = False
    # Those of `bans_by_returning_key` whose only ban is that of their account, with its name.
    banned_accounts_by_returning_key: dict[bytes, str] = {}

    def is_account_stopped(self, name: str) -> bool:
        suspension = self.move_suspensions.get(name)
        return name in self.moves and not (suspension and suspension.is_active)

    def check_not_abandoned(self, cell_index: int) -> None:
        if cell_index in self.abandoned_cell_indexes:
            raise RefusedError(Reason.CONFLICT, f"the operator has abandoned cell {cell_index}")

    def get_run(self) -> tuple[Run, Checkpoint]:
        if self.run is None or self.checkpoint is None:
            raise RefusedError(Reason.NOT_FOUND, "no learner has created the run yet")
        return self.run, self.checkpoint
