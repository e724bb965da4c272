"""The records of a cell's scheduler."""

from enum import StrEnum

from msgspec import Struct, field

from rollex.exchange.cell.batches.state import FirstPart, WholeClaim
from rollex.exchange.tables import IdSet
from rollex.protocol.operations import IntakeDelay, IntakeStage
from rollex.protocol.records import (
    WorkerError,
)
from rollex.protocol.run import SamplingParameters
from rollex.protocol.samples import GroupStatistics

TaskWorkerPairs = tuple[tuple[int, int], ...]


class Share(Struct, array_like=True, gc=False):
    """An account's recent deliveries and losses as of `period`, and the leases that it holds."""

    delivery_count: float = 0.0
    loss_count: float = 0.0
    period: int = 0
    lease_count: int = 0
    # It may not borrow before this period.
    restricted_until_period: int = 0
    # Its deliveries, halved in each `supply_period` of the fleet and not by time.
    supply_count: float = 0.0
    supply_period: int = 0
    # The groups in which it has reported a failure since its last delivery.
    failed_group_count: int = 0
    # What its reclaimed leases have added to `newcomer_debt_end_period` during its restriction.
    debt_period_count: float = 0.0


class LeaseLoss(StrEnum):
    RELEASED = "released"
    FAILED = "failed"
    EXCEEDED_MEMORY = "exceeded_memory"
    TIMED_OUT = "timed_out"
    AGED_OUT = "aged_out"
    OVERDUE = "overdue"
    RECLAIMED = "reclaimed"
    CANCELLED = "cancelled"
    BANNED = "banned"

    @property
    def is_timeout(self) -> bool:
        return self in (LeaseLoss.TIMED_OUT, LeaseLoss.AGED_OUT, LeaseLoss.OVERDUE)

    @property
    def is_reported_failure(self) -> bool:
        return self in (LeaseLoss.FAILED, LeaseLoss.EXCEEDED_MEMORY)

    @property
    def is_task_failure(self) -> bool:
        """Whether the task may have caused the loss, which then counts toward `max_attempts`."""
        return self.is_reported_failure or self in (LeaseLoss.TIMED_OUT, LeaseLoss.AGED_OUT)


class Session(Struct, array_like=True, gc=False):
    """One worker process. A cloned identity has several."""

    session_id: int
    worker_id: int
    slot_count: int
    # While a gateway watches it, when that began. See `get_last_seen_ms`.
    last_seen_ms: int
    gateway_id: int | None = None
    # Held leases, each mapped to whether it counts against the probation budget.
    leases: dict[int, bool] = {}
    cancelled_ids: tuple[int, ...] = ()
    # Moving average for one slot; 0 until the first sample.
    tokens_per_ms: float = 0.0
    # No held lease has a higher ID.
    last_lease_id: int = 0
    # Its deliveries that no later lease has used up. A reopened task needs one.
    delivery_credit: int = 0
    # It gets no task of a set that needs tools.
    lacks_tools: bool = False
    # Otherwise its worker stops a held-out lease when a training lease would be stale.
    keeps_held_out_leases: bool = False


class Group(Struct, array_like=True, gc=False):
    """The tasks of one problem. It exists until each is consumed or closed."""

    group_id: int
    problem_index: int
    open_task_ids: list[int]
    # For a reopened group, a secret time that may be in the future. See `reopen_task`.
    opened_at_ms: int
    expected_token_count: int
    unfinished_count: int
    statistics: GroupStatistics
    verified_ids: list[int] = []
    claimed_count: int = 0
    # The worker that last lost one of the group's leases.
    avoided_worker_id: int | None = None
    # For each task, the last sample that held it, or 0. It still does if it has a session.
    holder_ids: list[int] = []
    # Failed attempts by task ID. One that the task probably did not cause counts as a fraction.
    failure_counts: dict[int, float] = {}
    # The samples that won a task in their last fresh step.
    late_winner_ids: tuple[int, ...] = ()
    # (task ID, worker ID) of the failures that count against the worker if the task is won.
    reported_failures: TaskWorkerPairs = ()
    # The accounts whose credible workers have reported a failure.
    failed_accounts: tuple[str, ...] = ()
    # The rank of `expected_token_count` among recent groups, from 0 to 1; negative until needed.
    length_rank: float = -1.0
    sampling: SamplingParameters | None = None
    encoded_environment: bytes = b""
    held_out_set_name: str | None = None
    # See `SealRequest`.
    contested_ids: tuple[int, ...] = ()
    # The whole group's statistics, once some members were prepared with them, and the workers of
    # the members that were not consumed at that time.
    fixed_baseline: GroupStatistics | None = None
    baseline_worker_ids: tuple[int, ...] = ()
    # By task ID, the accounts whose failures `failure_counts` includes.
    failed_accounts_by_task: dict[int, tuple[str, ...]] = {}
    first_part: FirstPart | None = None
    # Like `reported_failures`, for leases that aged out while the fleet's samples were long.
    age_outs: TaskWorkerPairs = ()
    # Valid while `claimed_count` equals its `statistics.count`. None once a member is prepared.
    whole_claim: WholeClaim | None = None
    # The samples that lost their lease with their session, and those that have resumed it since.
    interrupted_ids: tuple[int, ...] = ()
    resumed_ids: tuple[int, ...] = ()
    # The samples that were leased for a delivery credit after the group was reopened.
    credited_retry_ids: tuple[int, ...] = ()
    # Whether a member was scored again, so that an earlier claim may have another score.
    has_second_score: bool = False


class Gateway(Struct, array_like=True):
    """One gateway process, as of its last `UpdateSessions`."""

    sequence: int = 0
    last_seen_ms: int = 0
    # The sessions that it watches, and those whose watch has ended since.
    session_ids: IdSet = {}
    unwatched_ids: IdSet = {}
    version_counts: dict[int, int] = {}
    counted_at_ms: int = 0
    intake_delay: IntakeDelay | None = None


class IntakeBudget(Struct):
    """See `intake_budget.py`."""

    # No group opens once `last_sample_id` has reached this. None while there is no budget.
    max_sample_id: float | None = None
    started_at_ms: int = 0
    spent_at_ms: int = 0
    # The last update, the totals at that time, and the last update with an acknowledgement.
    updated_at_ms: int = 0
    acknowledged_count: int = 0
    lost_count: int = 0
    acknowledged_at_ms: int = 0
    # The reveals' latency, its decaying maximum, and the recent mean of the leader's apply delay.
    latency_ms: int = 0
    peak_latency_ms: float = 0.0
    apply_delay_ms: float = 0.0
    # The last update with a backlog or a low latency. Either shows that a high one is a queue.
    queue_seen_at_ms: int = 0
    # The lag of the more current follower, as reported and as counted, and the times and counts
    # of the acknowledgements within it.
    reported_lag_ms: int = 0
    lag_ms: int = 0
    unapplied_counts: list[tuple[int, int]] = []
    # The recent rate of acknowledgements, its value at the last standing queue, and the
    # decaying maximum of those.
    samples_per_ms: float = 0.0
    capacity_per_ms: float = 0.0
    peak_capacity_per_ms: float = 0.0
    # Whether leases have grown toward that maximum since the last standing queue.
    is_recovering: bool = False
    # By how much the recent reductions will still lower the delay.
    drained_ms: float = 0.0
    # For how long there has been congestion, and for how long hardly any.
    congested_ms: int = 0
    quiet_ms: int = 0
    # The cause of most of the recent congestion, and its lead over the others.
    stage: IntakeStage = IntakeStage.LEDGER
    stage_vote_count: int = 0
    # The clock of the checksum rounds. It runs slower than ledger time during an apply delay.
    checksum_time_ms: int = 0
    # For how long there has been a backlog without a break.
    backlog_ms: int = 0
    # After a budget was cancelled as a false start, none is until this time.
    cancellable_from_ms: int = 0


class DiskPace(Struct):
    """See `disk_pacing.py`."""

    # 0 while leases are not paced. Otherwise no group opens beyond `max_sample_id`.
    leases_per_ms: float = 0.0
    max_sample_id: float = 0.0
    updated_at_ms: int = 0
    # The last checkpoint, and whether the pace or the disk limit has refused leases since.
    checkpoint_version: int = 0
    is_limited: bool = False
    limited_at_ms: int = 0
    # Evenly spaced values of `last_sample_id`, each with the time at which it was reached.
    lease_times_ms: list[tuple[int, int]] = []
    # At each recent checkpoint, for how long the leases had lasted that then took space.
    lifetimes_ms: list[float] = []
    # At the last checkpoint, the number of steps since the version of the one before.
    period_step_count: int = 0


class RecentValues(Struct, array_like=True):
    """The same values in two orders."""

    by_age: list[float] = []
    by_value: list[float] = []


class SchedulingState(Struct):
    # By the error's text with its numbers replaced.
    worker_errors: dict[str, WorkerError] = {}
    sessions: dict[int, Session] = {}
    gateways: dict[int, Gateway] = {}
    # A heap of times and session IDs. An entry is void once its session is watched or seen again.
    session_deadlines: list[tuple[int, int]] = []
    slot_count: int = 0
    online_worker_count: int = 0

    # Tasks.
    groups: dict[int, Group] = {}
    unfinished_task_count: int = 0
    next_group_id: int = 0
    open_group_ids: IdSet = {}
    reopened_group_ids: IdSet = {}
    # When the bound on the reissue delay would have decayed to 0. See `renew_reissue_delay_bound`.
    reissue_bound_zero_at_ms: int = 0
    problem_token_counts: dict[int, int] = {}
    # Unlike `mean_lease_ms`, it weights every sample equally, so it adapts with few accounts too.
    mean_sample_ms: float = 0.0
    recent_lengths: RecentValues = field(default_factory=RecentValues)
    recent_speeds: RecentValues = field(default_factory=RecentValues)
    closed_tasks: list[tuple[int, int]] = []

    # Admission control.
    # 0 until the first step under the current settings has ended.
    task_limit: int = 0
    # Sessions below this share of `mean_tokens_per_ms`, the standby speed, have a lower limit.
    standby_speed_ratio: float = 0.0
    # `max_batch_samples`, once the task limit has been computed.
    samples_per_step: int = 0
    step_duration_ms: int = 30_000
    # Of the last step with samples of this cell: its duration less the learner's wait, and those.
    training_ms: int = 0
    last_consumed_count: int = 0
    # As of the last tick, the unfinished tasks of the groups that wait for tools or for a credit.
    unassignable_task_count: int = 0
    probation_lease_count: int = 0
    mean_tokens_per_ms: float = 0.0
    fleet_loss_rate: float = 0.0

    # Fair shares. `probation_lease_count` has the leases of `newcomer_share`.
    shares: dict[str, Share] = {}
    newcomer_share: Share = field(default_factory=Share)
    fleet_delivery_count: float = 0.0
    share_period: int = 0
    share_period_started_at_ms: int = 0
    mean_lease_ms: float = 0.0
    # Nobody may borrow before this time, because a worker within its share had to wait.
    contended_until_ms: int = 0
    # Leases up to this ID are late, and those that are still held are listed.
    late_cursor: int = 0
    late_lease_ids: IdSet = {}
    # The sum of `Share.supply_count`, and how often it has been halved.
    fleet_supply_count: float = 0.0
    supply_period: int = 0
    # The `share_period` at which the debt for newcomers' reclaimed leases is paid.
    newcomer_debt_end_period: float = 0.0

    # Leases up to this ID have been tested for being overdue.
    overdue_cursor: int = 0
    # When the previous step had its last seal in any cell. No later lease could be part of it.
    final_seal_at_ms: int = 0

    # Of `reopened_group_ids`, those whose offer has begun, in that order, and a heap of the times
    # and IDs of the others. An entry is void if the group's `opened_at_ms` differs.
    offered_group_ids: IdSet = {}
    offer_times: list[tuple[int, int]] = []

    intake: IntakeBudget = field(default_factory=IntakeBudget)

    # The samples that the open step must take, those that it has consumed included, or 0 if the
    # later steps have room for all. See `scan_deadlines`.
    due_sample_count: int = 0
    next_deadline_scan_ms: int = 0
    # The acknowledged samples that were not sealed when the open step began.
    initial_unsealed_count: int = 0
    # When a session with a delivery credit last took a reopened task, if one has.
    last_retry_at_ms: int | None = None
    disk_pace: DiskPace = field(default_factory=DiskPace)
    # False if the previous step had no seal. `final_seal_at_ms` is then the time of its end.
    has_final_seal: bool = False
