"""The ID ranges of the cells, and what the root and a cell tell each other."""

from collections.abc import Iterable
from itertools import chain

from msgspec import UNSET, Struct, UnsetType, msgpack

from rollex.protocol.batches import BatchId
from rollex.protocol.blobs import compute_digest
from rollex.protocol.limits import MAX_SAMPLES_PER_COMMAND
from rollex.protocol.manifests import Manifest
from rollex.protocol.records import BanCause, Run, Trust
from rollex.protocol.rewards import SetRewards
from rollex.protocol.samples import Sample
from rollex.protocol.settings import RunSettings
from rollex.protocol.task_changes import TaskSchedule, WeightUpdates

# With these ranges, every ID is exact as a JSON number.
MAX_CELL_COUNT = 256
# A restore skips at least this many, so a higher ID may have named another machine before it.
MIN_SKIPPED_WORKER_IDS = 100_000
WORKER_IDS_PER_CELL = 10**8
# Also the size of a cell's range of task IDs. It is a multiple of the size of an archive page.
SAMPLE_IDS_PER_CELL = 10**13
# A cell reports to the root this often, and counts as down once it has been silent for the timeout.
CELL_REPORT_INTERVAL_S = 1.0
CELL_TIMEOUT_MS = 4000
# Longer than the interval at which the learner suspends a slow cell again.
RECENT_SUSPENSION_MS = 60_000
# The length of the longest leaderboard.
RANKED_ACCOUNT_COUNT = MAX_SAMPLES_PER_COMMAND

LOST_VERSIONS_PROBLEM = (
    "it has versions that cell 0 has lost; continue from a checkpoint with "
    "`rollex run new --from-version`"
)

# Stale versions whose weights are kept, so that audits which are already drawn can finish.
AUDIT_GRACE_VERSIONS = 4


class RunSeries(Struct, frozen=True, array_like=True):
    """The runs that `rollex run new` has joined. A restore begins another series."""

    first_run_id: bytes = b""
    ended_count: int = 0


class StepDeficit(Struct, frozen=True, array_like=True):
    """The samples that the ranks still lack for their shares of `min_batch_samples`."""

    sample_count: int
    # Whether some rank has its share already, and so may hold claims that it will not seal.
    has_filled_rank: bool


class RootView(Struct):
    """The root's state at one moment. A cell may get views late, repeatedly or with gaps.

    A prepared batch is aborted if it is not in `committed_batch_ids` and its epoch or its step
    has ended. `metrics` and `step_sample_count` are those of `version`.
    """

    run: Run
    secret: bytes
    settings: RunSettings
    epoch: int
    version: int
    min_version: int
    min_context_version: int
    checkpoint_version: int
    weights_hashes: dict[int, bytes]
    metrics: dict[str, float]
    step_sample_count: int
    committed_batch_ids: list[BatchId]
    cell_count: int
    task_schedule: TaskSchedule
    weight_updates: WeightUpdates
    # That of the open step. None for one cell without `disk_limit_mb`.
    step_deficit: StepDeficit | None = None
    # That of the root's latest problem weight, which `weight_updates` may not reach yet.
    weight_sequence: int = 0
    # For each running backup, the first and the last step whose batches it needs.
    backup_step_ranges: list[tuple[int, int]] = []
    # Those of `version`.
    reward_priors: SetRewards = {}
    # From the last seal of the step that gave `version` until its publication.
    seal_to_publication_ms: int = 0
    # That step's `PublishVersion.wait_ms`.
    step_wait_ms: int = 0


class TransferredCounts(Struct, array_like=True):
    """What a worker brings along from cell 0."""

    previous_worker_id: int
    probation_remaining: int
    passed_audit_count: int
    acknowledged_count: int
    # The first worker of an account brings the account's credit.
    consumed_count: int
    consumed_token_count: int
    trust: Trust


class Enrollment(Struct, array_like=True):
    """A new worker, and what an import has said of its account."""

    worker_id: int
    public_key: bytes
    name: str
    account: str
    trusted_machine_count: int = 0
    prior_reputation: int = 0
    counts: TransferredCounts | None = None


class ForwardedBan(Struct, array_like=True):
    """A ban in cell 0 of a worker that has since moved.

    One without a `public_key` stands for a ban that the cell has and that the root has lost.
    """

    public_key: bytes
    cause: BanCause
    detail: str
    # Cell 0's ledger time, which distinguishes two bans with the same other fields.
    time_ms: int = 0

    def extend_digest(self, digest: bytes) -> bytes:
        """Return the digest of a sequence of this ban after the bans that have `digest`."""
        return compute_digest(msgpack.encode((digest, self)))


# A cell's epoch, version and last sample ID. In this order, they only grow.
CellProgress = tuple[int, int, int]


class CellUpdate(Struct):
    """What a cell other than cell 0 needs from the root.

    The root knows that the cell has `worker_count` workers, and has the evidence of its first
    `ban_count` bans. `view` is None while there is no run. `manifest` is also None if the cell
    already has that of `revision`.
    """

    cell_index: int
    series: RunSeries
    # The batches of ended runs that are committed, and that the cell may still hold as prepared.
    ended_batch_ids: list[BatchId]
    view: RootView | None
    revision: int
    manifest: Manifest | None
    worker_count: int
    enrollments: list[Enrollment]
    ban_count: int
    # By their index among all that the root has for this cell.
    forwarded_bans: dict[int, ForwardedBan]
    # The backups that the root has started. See journal/backup-and-restore.md.
    backup_count: int = 0
    # Sent with a manifest: the highest credits in tokens of the other cells' accounts, ascending.
    top_token_counts: list[int] = []
    # The highest that the cell has reported.
    progress: CellProgress | None = None
    # Those of `CellReport.suspected_batch_ids` that the root will never commit.
    refused_batch_ids: list[BatchId] = []
    # The root has the keys of this many of the cell's bans.
    ban_key_count: int = 0
    # The highest `BanRemovals.count` that the root has.
    ban_removal_count: int = 0


class CellDiskUse(Struct, frozen=True, array_like=True):
    # What no checkpoint releases.
    required_bytes: int
    # Whether sealed batches leave no space for another step.
    is_checkpoint_required: bool


class BanRemovals(Struct, frozen=True, array_like=True):
    """The bans that the cell's removals from `CellUpdate.ban_removal_count` to `count` have ended.

    Only a report that gives the root the key of every ban has one. So a ban that replaces a listed
    one, or that one of the report's forwarded bans has caused, is never unknown to the root.
    """

    count: int
    ban_indexes: list[int]


class CellReport(Struct):
    """A cell's state after an update. It has consumed the batches of `batch_ids`.

    `evidence` is keyed by ban index, and omits the bans that the root already knew.
    """

    cell_index: int
    epoch: int = 0
    version: int = -1
    revision: int = 0
    worker_count: int = 0
    batch_ids: list[BatchId] = []
    ban_count: int = 0
    evidence: dict[int, Sample] = {}
    is_checkpoint_due: bool = False
    forwarded_ban_count: int = 0
    weight_sequence: int = 0
    series: RunSeries = RunSeries()
    # Those of this cell's accounts, in answer to a manifest.
    top_token_counts: list[int] = []
    disk_use: CellDiskUse | UnsetType = UNSET
    # The versions whose weights the cell's pending audits need.
    audit_versions: list[int] | UnsetType = UNSET
    progress: CellProgress | UnsetType = UNSET
    # The prepared batches that a ban, or a pending vote for one, has made invalid.
    suspected_batch_ids: list[BatchId] = []
    # The first workers with a pending vote, for a `run new` that cannot reach the cell.
    suspected_worker_ids: list[int] = []
    # By ban index from `CellUpdate.ban_key_count` on, the worker's key, or b"" if it is lifted.
    ban_keys: dict[int, bytes] = {}
    # The indexes of `ban_keys` that the lift of an account's ban ends.
    account_ban_indexes: list[int] = []
    # For each index of `ban_keys`, the worker's account.
    ban_accounts: dict[int, str] = {}
    ban_removals: BanRemovals | None = None
    # A root that has lost entries assigns their numbers again, so a count alone confirms nothing.
    # These are the digest of the first `forwarded_ban_count` forwarded bans, the keys of the
    # workers from `CellUpdate.worker_count` on, and the highest `CellUpdate.backup_count`.
    forwarded_ban_digest: bytes = b""
    worker_keys: list[bytes] = []
    backup_count: int = 0
    # For each of `worker_keys`, the worker's account.
    worker_accounts: list[str] = []
    # That of the cell's `TaskSchedule`.
    task_revision: int = 0


def get_worker_cell_index(worker_id: int) -> int:
    return worker_id // WORKER_IDS_PER_CELL


def get_sample_cell_index(sample_id: int) -> int:
    return sample_id // SAMPLE_IDS_PER_CELL


def get_oldest_kept_version(min_context_version: int) -> int:
    return max(0, min_context_version - AUDIT_GRACE_VERSIONS)


def select_top_counts(*token_counts: Iterable[int]) -> list[int]:
    return sorted(chain(*token_counts))[-RANKED_ACCOUNT_COUNT:]
