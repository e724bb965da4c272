"""Records that the ledger keeps about the run, its volunteers and its steps."""

from enum import StrEnum
from itertools import accumulate, pairwise, starmap
from typing import Annotated, ClassVar

from msgspec import Meta, Struct

from rollex.protocol.limits import Digest, Natural
from rollex.protocol.manifests import Artifact, Manifest, StoredFile
from rollex.protocol.releases import ReleaseNotice
from rollex.protocol.run import (
    INITIAL_SET_NAME,
    AddedProblems,
    PluginSpec,
    ProblemSet,
    SamplingParameters,
    ScoringCases,
)
from rollex.protocol.samples import Sample


class RunHeader(Struct, frozen=True):
    """The part of a signed `RunDescription` that every release can read."""

    document_name: ClassVar[str] = "RunDescription"

    min_release: str = ""
    releases: ReleaseNotice | None = None


class RunDescription(Struct, frozen=True):
    """What a worker needs to know about the run. It never changes.

    `problems` is a file in the format of `encode_problems`. `policy_file` is that of a
    `StoringPolicy`, and `is_threaded` says that the policy is a `ThreadedPolicy`.
    """

    run_id: bytes
    policy: PluginSpec
    environment: PluginSpec
    sampling: SamplingParameters
    fingerprint: bytes
    problems: StoredFile
    policy_file: StoredFile | None = None
    is_threaded: bool = False
    # The oldest release of the shipped worker that can take part.
    min_release: str = ""
    # One spec for each tool that the problems name. A worker can run all of them or none.
    tools: tuple[PluginSpec, ...] = ()
    # Only in the signed copy: that of the newest manifest, which a worker gets only after `Hello`.
    releases: ReleaseNotice | None = None

    def list_files(self) -> list[StoredFile]:
        return [file for file in (self.problems, self.policy_file) if file is not None]


class Run(Struct, frozen=True):
    """The description, and the problems with their references, which only operators read."""

    description: RunDescription
    problems: StoredFile
    problems_hash: Digest
    # Including those of added sets, which have their own files.
    problem_count: int
    # Empty unless the environment is a mix or a set was added.
    problem_sets: tuple[ProblemSet, ...] = ()
    scoring_cases: ScoringCases = ScoringCases()
    # The references that `problems` has only the locations of.
    references: StoredFile | None = None
    # With `references`: by `path` option, the SHA-256 of the files that were loaded.
    source_digests: dict[str, str] = {}

    def list_additions(self) -> list[AddedProblems]:
        return [each.added for each in self.problem_sets if each.added is not None]

    def list_public_files(self) -> list[StoredFile]:
        """Return the files that workers download, apart from the weights."""
        return self.description.list_files() + [added.prompts for added in self.list_additions()]

    def list_files(self) -> list[StoredFile]:
        """Return each file once that stays until the run ends."""
        private_files = [self.problems, *(added.problems for added in self.list_additions())]
        private_files += filter(None, self.list_reference_files())
        return list(dict.fromkeys(self.list_public_files() + private_files))

    def list_reference_files(self) -> list[StoredFile | None]:
        """Return the reference file of each of `list_set_ranges`."""
        files = [(each.added or self).references for each in self.problem_sets]
        return files or [self.references]

    def list_set_ranges(self) -> list[range]:
        """Return the problem indexes of each set. Without sets, all problems form one range."""
        counts = [each.problem_count for each in self.problem_sets] or [self.problem_count]
        return list(starmap(range, pairwise(accumulate(counts, initial=0))))

    def needs_tools(self, problem_index: int) -> bool:
        """Return whether the problem is in a set that has tools."""
        for problem_set in self.problem_sets:
            if (problem_index := problem_index - problem_set.problem_count) < 0:
                return problem_set.needs_tools
        return bool(self.description.tools)

    def map_set_ranges(self) -> dict[str, range]:
        """Return the problem indexes by set name. A run without sets has `INITIAL_SET_NAME`."""
        names = [each.name for each in self.problem_sets] or [INITIAL_SET_NAME]
        return dict(zip(names, self.list_set_ranges(), strict=True))

    def list_held_out_ranges(self) -> dict[str, range]:
        pairs = zip(self.problem_sets, self.list_set_ranges(), strict=False)
        return {each.name: indexes for each, indexes in pairs if each.is_held_out}


class Checkpoint(Struct, frozen=True):
    """The trainer's state at `version`: a file in the ledger, or a URI outside it."""

    version: int
    digest: Digest
    location: StoredFile | str


# In the needed checkpoints of a restored ledger, it stands for those of unknown later backups.
UNKNOWN_CHECKPOINTS = Checkpoint(0, bytes(32), "rollex:unknown-backups")


class DiskReservation(Struct, frozen=True):
    """The largest files that a learner's session will upload."""

    # None until the size of a checkpoint after version 0's is known.
    checkpoint_bytes: Natural | None = None
    snapshot_bytes: Natural = 0
    delta_bytes: Natural = 0
    # The versions from one snapshot or merged delta to the next.
    snapshot_interval: Annotated[int, Meta(ge=1)] = 16
    merged_delta_bytes: Natural = 0

    def merge_sizes(self, other: "DiskReservation") -> "DiskReservation":
        sizes = (each.checkpoint_bytes for each in (self, other))
        return DiskReservation(
            max((size for size in sizes if size is not None), default=None),
            max(self.snapshot_bytes, other.snapshot_bytes),
            max(self.delta_bytes, other.delta_bytes),
            self.snapshot_interval,
            max(self.merged_delta_bytes, other.merged_delta_bytes),
        )


class RestartPoint(Struct, frozen=True):
    """A checkpoint, and a manifest that yields its weights."""

    checkpoint: Checkpoint
    manifest: Manifest


class Invite(Struct):
    """`invite_id` is the digest of the token. With no `account`, each use opens a new one."""

    invite_id: Digest
    label: str
    account: str | None = None
    max_uses: int | None = None
    use_count: int = 0
    is_revoked: bool = False
    # Set by a restore, which cannot know whether the invite was revoked after the backup.
    is_suspended: bool = False


class Trust(Struct, array_like=True, gc=False):
    """A worker's trust: what it started with, in samples, and what it has delivered since."""

    reputation: int = 0
    sample_count: int = 0
    token_count: int = 0


class Account(Struct, gc=False):
    name: str
    worker_ids: list[int]
    # The first `trusted_machine_count` machines to enroll start with `prior_reputation`.
    trusted_machine_count: int = 0
    prior_reputation: int = 0
    ban_count: int = 0
    consumed_count: int = 0
    consumed_token_count: int = 0
    # Whether a volunteer chose the name before its "#". Up to 0.4.0, it defaulted to a host name.
    has_chosen_name: bool = False
    is_banned: bool = False

    @property
    def has_bans(self) -> bool:
        return self.is_banned or self.ban_count > 0


class BanCause(StrEnum):
    OVERCLAIMED_SCORE = "overclaimed_score"
    GENERATION_MISMATCH = "generation_mismatch"
    OPERATOR = "operator"


# The details of the bans that come from `rollex ban add --account`: the start of those that it
# submits, and that of a machine whose enrollment it has overtaken.
ACCOUNT_BAN_PREFIX = "account ban: "
ABANDONED_BAN_DETAIL = "it had a ban in a cell that has lost its data"
OVERTAKEN_ENROLLMENT_DETAIL = "its account is banned"


def describe_lost_ban(*, is_of_account: bool) -> str:
    """An account's ban stays one, so that `ban remove --account` lifts it."""
    return (ACCOUNT_BAN_PREFIX if is_of_account else "") + ABANDONED_BAN_DETAIL


def is_account_ban(cause: BanCause, detail: str) -> bool:
    return cause is BanCause.OPERATOR and (
        detail.startswith(ACCOUNT_BAN_PREFIX) or detail == OVERTAKEN_ENROLLMENT_DETAIL
    )


class Evidence(Struct):
    """The signed sample behind a ban, and the artifacts that rebuild its weights, in order.

    `route` is emptied when the weights pass `evidence_limit_mb`. `weights_hash` is empty if the
    verdict came after the ledger had dropped the version.
    """

    sample: Sample
    route: list[Artifact]
    weights_hash: bytes
    # The run ID that the worker signed, if a restore from a backup has since changed it.
    earlier_run_id: bytes | None = None


class Ban(Struct):
    worker_id: int
    public_key: bytes
    account: str
    cause: BanCause
    detail: str
    evidence: Evidence | None
    time_ms: int
    version: int
    excluded_count: int
    consumed_count: int
    is_lifted: bool = False
    # The evidence and the samples of such a ban are deleted.
    is_from_earlier_run: bool = False


class UndecidedCause(StrEnum):
    NO_AGREEMENT = "no_agreement"
    VERIFIER_EXITS = "verifier_exits"
    DEADLINE = "deadline"
    RUN_END = "run_end"
    RESTORE = "restore"
    # One of many claims above the true score that were marked as not reproducible, so none bans.
    FALSE_SCORE = "false_score"


class UndecidedChecks(Struct):
    """A worker's audits and disputed scores that ended without a decision, in all runs."""

    worker_id: int
    count: int
    # Those in which a host had voted for a ban.
    suspected_count: int
    last_sample_id: int
    last_cause: UndecidedCause
    last_run_id: bytes


class StepSummary(Struct):
    """One published version. `lag_counts[n]` samples of its step had version lag n."""

    version: int
    weights_hash: bytes
    time_ms: int
    lag_counts: list[int]
    token_count: int
    reward_sum: float
    # Samples whose baseline had no variance, and so gave no gradient.
    zero_signal_count: int
    metrics: dict[str, float]
    # Samples whose group statistics lacked members that were not verified yet.
    split_count: int = 0


class WorkerError(Struct):
    """Untrusted text with which workers recently failed `count` leases, last at `time_ms`."""

    detail: str
    count: int
    time_ms: int


class LearnerError(Struct, frozen=True):
    """The exception that stopped `rank` at `time_ms`, when `version` was the latest."""

    detail: str
    rank: int
    epoch: int
    version: int
    time_ms: int


class Totals(Struct):
    """Counters over the whole run."""

    acknowledged_count: int = 0
    consumed_token_count: int = 0
    # Tokens of acknowledged samples that ended in another state than CONSUMED, by state name.
    lost_token_counts: dict[str, int] = {}
    # Leases that ended with no acknowledgement, by `LeaseLoss` value.
    lost_lease_counts: dict[str, int] = {}
    # Slot time: offered by sessions, spent generating acknowledged samples, and on lost leases.
    offered_slot_ms: int = 0
    busy_slot_ms: int = 0
    lost_slot_ms: int = 0
    reexecuted_count: int = 0
    undecided_audit_count: int = 0
    undecided_rescore_count: int = 0
    # Rescores by `ScoreStatus` value, and "error".
    score_status_counts: dict[str, int] = {}
    closed_task_count: int = 0
    max_observed_lag: int = 0
    # In versions: the largest lag of a context token, and from a lease to its first token. Only
    # 0.6.0 and earlier allowed the latter.
    max_observed_context_lag: int = 0
    max_start_delay: int = 0
    # Samples by the next power of two above their length. A lease that aged out counts as lost,
    # with an estimate of the length that it reached.
    trained_lengths: dict[int, int] = {}
    lost_lengths: dict[int, int] = {}
    # Evaluated samples and the sums of their rewards, by held-out set. A ban removes its worker's.
    held_out_counts: dict[str, int] = {}
    held_out_reward_sums: dict[str, float] = {}
    # The removed ones that earlier points of the history still include.
    removed_held_out_counts: dict[str, int] = {}
    removed_held_out_reward_sums: dict[str, float] = {}


def find_set_name(set_ranges: dict[str, range], problem_index: int) -> str:
    """`set_ranges` is the result of `Run.map_set_ranges`."""
    for name, indexes in set_ranges.items():
        if problem_index in indexes:
            return name
    raise IndexError(f"problem_index {problem_index} is in none of the sets {[*set_ranges]}")


def format_fingerprint(public_key: bytes) -> str:
    """Unlike a worker ID, it names the same machine in every cell and after every restore."""
    return f"key:{public_key[:8].hex()}"
