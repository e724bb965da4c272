"""What the ledger tells a learner about claims and batches."""

from enum import IntEnum
from typing import NamedTuple

from msgspec import Struct

from rollex.protocol.rewards import Baseline, SetRewards, add_set_rewards
from rollex.protocol.run import SamplingParameters
from rollex.protocol.samples import GroupStatistics
from rollex.protocol.segments import Segments
from rollex.protocol.settings import RunSettings


class SampleRecord(Struct, frozen=True, array_like=True, gc=False):
    """The provenance of a verified sample. `reward` is a verifier's score."""

    sample_id: int
    task_id: int
    group_id: int
    problem_index: int
    seed: int
    version: int
    worker_id: int
    payload_digest: bytes
    payload_size: int
    token_count: int
    reward: float
    is_reexecuted: bool
    # The last step that may train on it.
    last_fresh_step: int
    # Empty if `version` generated every token.
    segments: Segments = ()
    # The first tokens, which are too old to be trained on.
    context_token_count: int = 0
    # Those of its lease, which all members of its group share.
    sampling: SamplingParameters = SamplingParameters()
    # Whether it was re-executed because some rank withheld it from a seal.
    was_withheld: bool = False
    # With `seed`, the arguments of `build_position_seeds`.
    noise_key: bytes = b""
    # Read them as `TrainingSample.score_status` and `TrainingSample.reward_components`.
    score_status_code: int = 0
    encoded_components: bytes = b""
    # As in `Sample`.
    bundle_digest: bytes = b""
    payload_offset: int = 0

    @property
    def blob_digest(self) -> bytes:
        return self.bundle_digest or self.payload_digest


class SampleCounts(Struct, frozen=True, array_like=True):
    # Unclaimed samples that can be sealed without splitting a group that could wait.
    ready_count: int = 0
    # An upper bound on the samples, finished or not, that the next publication makes stale.
    expiring_count: int = 0


class ClaimedSamples(Struct):
    """The members of a group are adjacent."""

    records: list[SampleRecord]
    unclaimed: SampleCounts


class BatchId(NamedTuple):
    """Names one attempt to seal. A rank never uses a `sequence` twice in an epoch."""

    epoch: int
    step: int
    rank: int
    sequence: int


class BatchContents(Struct, array_like=True):
    """`statistics` is keyed by group ID."""

    sample_ids: list[int]
    statistics: dict[int, GroupStatistics]
    # By sample ID, where there are any: the first tokens, which are too old to train on.
    context_token_counts: dict[int, int] = {}
    # As of the seal. A re-execution may have followed the claim.
    reexecuted_ids: list[int] = []
    # That of the cell when it prepared this part.
    forwarded_ban_count: int = 0
    # By sample ID, for the samples that are not standardized against `statistics`.
    baselines: dict[int, Baseline] = {}
    set_rewards: SetRewards = {}
    # By sample ID, where a claim may have others: the reward, status code and encoded components.
    scores: dict[int, tuple[float, int, bytes]] = {}

    def add_part(self, part: "BatchContents") -> None:
        self.sample_ids += part.sample_ids
        self.statistics |= part.statistics
        self.context_token_counts |= part.context_token_counts
        self.reexecuted_ids += part.reexecuted_ids
        self.baselines |= part.baselines
        self.scores |= part.scores
        for key, statistics in part.set_rewards.items():
            add_set_rewards(self.set_rewards, key, statistics)


KEY_PREFIX_BYTES = 4


class PreparedPart(BatchContents, array_like=True):
    """Outside cell 0, `key_prefixes` joins the first bytes of the keys of the part's workers."""

    key_prefixes: bytes = b""


class SealedBatch(Struct):
    """`index` is the batch's position among those of all ranks in its step."""

    index: int
    contents: BatchContents


class CommittedBatch(Struct, frozen=True, array_like=True):
    """The root's entry for a batch, which consists of its parts in `cell_indexes`, in order."""

    batch_id: BatchId
    cell_indexes: tuple[int, ...]
    sample_count: int
    # Of the session that sealed it.
    rank_count: int = 1
    # If a session with another rank count has published the step, its `compute_share_unit`.
    share_unit: int = 0


class StoredBatch(Struct):
    records: list[SampleRecord]
    statistics: dict[int, GroupStatistics]
    baselines: dict[int, Baseline] = {}


class StepPhase(IntEnum):
    OPEN = 0
    # Every rank has sealed its share of `min_batch_samples`.
    FILLED = 1
    # Every rank but rank 0 has finished the step.
    FINISHED = 2
    PUBLISHED = 3


def compute_rank_share(sample_count: int, settings: RunSettings, rank: int, rank_count: int) -> int:
    """Return the part of `sample_count` that `rank` gets when the ranks take groups in turn."""
    return _divide_samples(sample_count, compute_share_unit(settings, rank_count), rank, rank_count)


def count_missing_samples(
    batches: list[CommittedBatch], settings: RunSettings, rank_count: int
) -> list[int]:
    """Return by rank its share of `min_batch_samples`, less what it has sealed in `batches`."""
    missing_counts = [
        compute_rank_share(settings.min_batch_samples, settings, rank, rank_count)
        for rank in range(rank_count)
    ]
    for batch in batches:
        if batch.rank_count == rank_count:
            missing_counts[batch.batch_id.rank] -= batch.sample_count
    return missing_counts


def compute_share_unit(settings: RunSettings, rank_count: int) -> int:
    """Ranks take single samples if a step may have too few groups for all of them."""
    has_enough_groups = settings.min_batch_samples >= settings.group_size * rank_count
    return settings.group_size if has_enough_groups else 1


def _divide_samples(sample_count: int, unit: int, rank: int, rank_count: int) -> int:
    round_count, remainder = divmod(sample_count, unit * rank_count)
    return round_count * unit + min(unit, max(0, remainder - rank * unit))


def assign_batches(
    batches: list[CommittedBatch], settings: RunSettings, rank: int, rank_count: int
) -> dict[int, range]:
    """Map the index of each of a step's batches that `rank` trains on to its range of samples.

    A rank replays its own batches. Those of sessions with another rank count fill the ranks up to
    even shares. Batches after the last of those do not count, so no later seal changes a range.
    """
    foreign_stop = max(
        (index + 1 for index, batch in enumerate(batches) if batch.rank_count != rank_count),
        default=0,
    )
    total = sum(batch.sample_count for batch in batches[:foreign_stop])
    # A replay must divide a step as its publisher did, although `settings` may have changed.
    unit = max((batch.share_unit for batch in batches), default=0)
    unit = unit or compute_share_unit(settings, rank_count)
    free_counts = [_divide_samples(total, unit, i, rank_count) for i in range(rank + 1)]
    for batch in batches[:foreign_stop]:
        if batch.rank_count == rank_count and batch.batch_id.rank <= rank:
            free_counts[batch.batch_id.rank] -= batch.sample_count
    shares = [max(0, count) for count in free_counts]
    start, stop, ranges = sum(shares[:-1]), sum(shares), {}
    for index, batch in enumerate(batches):
        if batch.rank_count != rank_count:
            ranges[index] = range(max(0, start), min(batch.sample_count, stop))
            start, stop = start - batch.sample_count, stop - batch.sample_count
        elif batch.batch_id.rank == rank:
            ranges[index] = range(batch.sample_count)
    return {index: samples for index, samples in ranges.items() if samples}
