"""The records of a cell's claims, batches and steps."""

from enum import IntEnum

from msgspec import Struct, field

from rollex.exchange.tables import IdSet
from rollex.protocol.batches import BatchContents, BatchId
from rollex.protocol.history import HistoryPoint
from rollex.protocol.records import (
    StepSummary,
)
from rollex.protocol.rewards import SignalGap
from rollex.protocol.samples import GroupStatistics


class FirstPart(Struct, array_like=True, gc=False):
    """The members of a split group that were consumed or verified at its first seal."""

    consumed: GroupStatistics
    # The others' workers and rewards, by task ID.
    rewards: dict[int, tuple[int, float | None]]
    # Of all those members, which applies while none of the workers is banned.
    companions: GroupStatistics
    # Of `rewards`, since a reissued task has another sample. Empty if 0.7.0 sealed the part.
    sample_ids: tuple[int, ...] = ()


class WholeClaim(Struct, array_like=True, gc=False):
    """All members of a group, as of the claim that took them together."""

    # In MessagePack, since each element of a list would cost the seal a cache miss.
    encoded_ids: bytes
    reexecuted_ids: tuple[int, ...]
    min_version: int
    statistics: GroupStatistics
    # As in `PreparedPart`, one for each member.
    key_prefixes: bytes = b""


class AbortAction(IntEnum):
    """What happens to a prepared sample if its batch is aborted, in order of precedence."""

    RELEASE = 0
    AUDIT = 1
    EXCLUDE = 2
    # A repeat has refuted its pass. A ban takes precedence over it.
    REJECT = 3


class OpenStep(Struct):
    """The totals of the step in progress."""

    started_at_ms: int = 0
    lag_counts: list[int] = []
    token_count: int = 0
    reward_sum: float = 0.0
    zero_signal_count: int = 0
    split_count: int = 0
    # Whether the task limit has refused a demand.
    is_limited: bool = False
    # The unsealed samples in complete groups: at the start, and the fewest after a seal.
    initial_backlog: int = 0
    min_backlog: int | None = None
    # The largest `min_count` for which a rank has reported waiting. See `ClaimSamples`.
    awaited_count: int = 0
    # Whether the rewards of a consumed group differed.
    has_signal: bool = False
    # Whether a sample without companions differed from its prior.
    has_prior_signal: bool = False
    # Whether a consumed group had several rewards.
    has_compared_group: bool = False


class BatchState(Struct):
    # Groups whose unclaimed tasks are all verified, mapped to their verified count.
    complete_groups: dict[int, int] = {}
    complete_sample_count: int = 0
    # One byte per group from `first_flagged_group_id` on: 1 if it is incomplete and has a verified
    # sample. Unlike a dict, it can be searched in order of ID.
    waiting_group_flags: bytearray = field(default_factory=bytearray)
    first_flagged_group_id: int = 0

    # By rank, the index and the samples of its last claim.
    last_claims: dict[int, tuple[int, list[int]]] = {}
    # Pages that are known to have no verified sample in its last fresh step.
    searched_page_indexes: IdSet = {}
    # Batches that the root has not decided, and their samples, which stay CLAIMED.
    prepared_batches: dict[BatchId, BatchContents] = {}
    prepared_ids: dict[int, AbortAction] = {}
    # Committed batches that the checkpoint does not cover.
    committed_batches: dict[BatchId, BatchContents] = {}
    # Those of them that are not wholly CONSUMED yet, with the number of samples that are.
    # The others stay in `prepared_ids`.
    consumed_offsets: dict[BatchId, int] = {}
    last_commit_at_ms: int = 0

    step: OpenStep = field(default_factory=OpenStep)
    step_summaries: list[StepSummary] = []
    history: list[HistoryPoint] = []
    initial_metrics: dict[str, float] = {}
    latest_metrics: dict[str, float] = {}
    signal_gap: SignalGap = field(default_factory=SignalGap)
    score_status_counts_at_signal: dict[str, int] = {}
    # The most queued rescores and pending audits at any tick since the last point of `history`.
    max_rescore_backlog: int = 0
    max_audit_backlog: int = 0
