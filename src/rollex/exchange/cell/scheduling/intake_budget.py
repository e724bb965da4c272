"""The cell's intake budget: while a stage is congested, a lease needs an earlier one's end.

A lease becomes a sample only after its generation, so no rule that stops leases at a high delay is
stable. Leases that follow acknowledgements instead have the slowest stage's rate at once, and the
delay only corrects how many are outstanding (journal/intake-budget.md).
"""

from rollex.exchange.cell.lifecycle import LEASED
from rollex.exchange.cell.scheduling.state import IntakeBudget
from rollex.exchange.cell.state import CellState
from rollex.protocol.commands import Tick
from rollex.protocol.operations import IntakeDelay, IntakeStage
from rollex.protocol.samples import Sample

# A longer wait in the gateways for a write is a backlog, and so congestion.
_MAX_BACKLOG_MS = 300
_APPLY_DELAY_SMOOTHING_MS = 400
# Without a backlog, a higher latency or such an apply delay may have other causes than the samples,
# such as a slow fsync. It is congestion only while there is a budget, and only for this long.
_MAX_LATENCY_MS, _LATENCY_TRIAL_MS = 700, 120_000
# Reductions drain a queue within this many lease durations. A latency that outlasts them is fixed.
_TRIAL_DURATIONS = 3
# When a fixed latency rises, reveals wait for a write for about as long, up to this.
_MAX_TRANSIENT_BACKLOG_MS = 8000
# A budget is cancelled if its first backlog ends within this multiple of that time.
_TRANSIENT_RATIO = 1.5
# Congestion starts the budget once it has lasted this long while samples were acknowledged.
_START_AFTER_MS = 2000
_STALL_TIMEOUT_MS = 2000
# A queue that lasts for this share of a step is a standing one, and not a publication's burst.
_STANDING_STEP_SHARE, _MAX_STANDING_MS = 0.5, 15_000
# A queue of this delay is drained like a standing one.
_MAX_BURST_DELAY_MS = 1500
# In each lease duration, the outstanding leases fall by the length of a standing queue, up to this
# share. Without congestion they rise by this much of the stage's time.
_MAX_REDUCTION, _INCREASE_MS = 0.8, 300
# Without a backlog, leases have at least this share of the rate at the last standing queue.
_MIN_CAPACITY_SHARE, _MIN_LEASES_PER_MS = 0.95, 0.001
# Growth accelerates after this many lease durations without congestion, by this much in each.
_ACCELERATION_DURATIONS, _ACCELERATION, _MAX_GROWTH = 3, 0.05, 0.3
# Below this share of a recent rate, it is this much higher after one such lease duration.
_RECOVERY_SHARE, _RECOVERY_GROWTH, _CAPACITY_MEMORY_MS = 0.85, 0.15, 600_000
# A rate of this multiple of the measured capacity shows that the measurement is obsolete. Growth
# then equals the excess, up to this much.
_OBSOLETE_CAPACITY_RATIO, _MAX_PROBING_GROWTH = 1.2, 1.0
# Congestion cancels this many times its duration of that time.
_CONGESTION_WEIGHT = 3
# The budget ends once it has refused nothing for this many lease durations or steps.
_END_DURATIONS = 4
_MIN_LEASE_MS, _MAX_LEASE_MS = 1000, 120_000
# Followers apply in batches, so some lag is normal.
_IGNORED_FOLLOWER_LAG_MS, _MAX_FOLLOWER_LAG_MS = 1000, 60_000
# So few leases are not the cause of a delay.
_MIN_LEASE_COUNT = 64
_UPDATE_INTERVAL_MS = 100
_MAX_REPORT_AGE_MS = 5000
# A gateway process's delay counts up to this multiple of the median.
_MAX_DELAY_RATIO = 3
_MAX_STAGE_VOTES = 100
# A lease is not charged for its age if the latency was this share of it.
_EXCUSING_DELAY_SHARE, _MIN_EXCUSING_DELAY_MS = 1 / 16, 1000
_PEAK_DECAY_RATE = 0.25
_MIN_REPORTED_MS = 10_000
# Checksum rounds have a fixed cost, which alone can exceed a slow applier's capacity. Their rate is
# inversely proportional to an apply delay between these bounds.
_MIN_CHECKSUM_DELAY_MS, _MAX_CHECKSUM_DELAY_MS = 50, 800


def is_intake_budget_spent(state: CellState) -> bool:
    max_sample_id = state.scheduling.intake.max_sample_id
    return (
        max_sample_id is not None
        and state.last_sample_id >= max_sample_id
        and state.state_counts[LEASED] >= _MIN_LEASE_COUNT
    )


def find_slow_stage(state: CellState) -> IntakeStage | None:
    """Return the stage for which leases are refused, once that has lasted a while."""
    budget = state.scheduling.intake
    is_recent = state.time_ms - budget.spent_at_ms <= _MIN_REPORTED_MS
    is_lasting = budget.spent_at_ms - budget.started_at_ms >= _MIN_REPORTED_MS
    if budget.max_sample_id is not None and is_recent and is_lasting:
        return budget.stage
    pace, max_age_ms = (
        state.scheduling.disk_pace,
        max(_MIN_REPORTED_MS, state.scheduling.step_duration_ms),
    )
    is_paced = pace.leases_per_ms and state.time_ms - pace.limited_at_ms <= max_age_ms
    return IntakeStage.DISK_LIMIT if is_paced else None


def is_delayed_by_intake(state: CellState, sample: Sample) -> bool:
    """Return whether the servers' queues may have made the lease of `sample` too old."""
    scheduling = state.scheduling
    delay_ms = scheduling.intake.peak_latency_ms
    for session_id in state.workers[sample.worker_id].session_ids:
        gateway_id = scheduling.sessions[session_id].gateway_id
        if gateway_id is not None and (report := scheduling.gateways[gateway_id].intake_delay):
            delay_ms = max(delay_ms, report.latency_ms)
    age_ms = state.time_ms - sample.leased_at_ms
    return delay_ms >= max(_MIN_EXCUSING_DELAY_MS, _EXCUSING_DELAY_SHARE * age_ms)


def update_intake_budget(state: CellState, tick: Tick) -> None:
    budget, step_ms = state.scheduling.intake, state.scheduling.step_duration_ms
    if (elapsed_ms := state.time_ms - budget.updated_at_ms) < _UPDATE_INTERVAL_MS:
        return
    applied_count, lost_count = _count_ended_leases(state, tick)
    backlog_ms = budget.backlog_ms
    delay_ms, has_backlog = _measure_delay(state, tick, elapsed_ms)
    if not budget.backlog_ms and _is_false_start(state, backlog_ms):
        budget.max_sample_id, delay_ms = None, 0
        budget.cancellable_from_ms = state.time_ms + _LATENCY_TRIAL_MS
    checksum_delay_ms = min(
        max(tick.apply_delay_ms, _MIN_CHECKSUM_DELAY_MS), _MAX_CHECKSUM_DELAY_MS
    )
    budget.checksum_time_ms += elapsed_ms * _MIN_CHECKSUM_DELAY_MS // checksum_delay_ms
    standing_ms = max(min(_STANDING_STEP_SHARE * step_ms, _MAX_STANDING_MS), _START_AFTER_MS)
    was_standing = budget.congested_ms >= standing_ms
    _count_congestion(state, delay_ms, elapsed_ms)
    weight = min(1.0, 2 * elapsed_ms / standing_ms)
    budget.samples_per_ms += weight * (applied_count / elapsed_ms - budget.samples_per_ms)
    budget.peak_capacity_per_ms *= max(0.0, 1 - elapsed_ms / _CAPACITY_MEMORY_MS)
    if budget.max_sample_id is None:
        budget.peak_capacity_per_ms = max(budget.peak_capacity_per_ms, budget.samples_per_ms)
        if budget.congested_ms < _START_AFTER_MS:
            return
        budget.max_sample_id = float(state.last_sample_id)
        budget.capacity_per_ms = budget.samples_per_ms
        budget.started_at_ms = budget.spent_at_ms = state.time_ms
        budget.quiet_ms = 0
    credit = budget.max_sample_id - state.last_sample_id
    if state.state_counts[LEASED] < _MIN_LEASE_COUNT:
        # The leases that the minimum has allowed are no debt.
        credit = max(credit, 0.0)
    if is_intake_budget_spent(state):
        budget.spent_at_ms = state.time_ms
    lease_ms = _get_lease_ms(state)
    budget.drained_ms *= max(0.0, 1 - elapsed_ms / lease_ms)
    earned_count = float(applied_count)
    if not delay_ms:
        earned_count *= 1 + _compute_growth(budget, lease_ms)
    elif (is_standing := budget.congested_ms >= standing_ms) or delay_ms > _MAX_BURST_DELAY_MS:
        if is_standing and _has_lasting_backlog(budget):
            if budget.is_recovering:
                # The earlier rate is still out of reach.
                budget.peak_capacity_per_ms, budget.is_recovering = 0.0, False
            budget.capacity_per_ms = budget.samples_per_ms
            budget.peak_capacity_per_ms = max(budget.peak_capacity_per_ms, budget.capacity_per_ms)
        if is_standing and not was_standing:
            # Credit that was saved before this queue would refill it.
            credit = min(
                credit, (_MAX_BACKLOG_MS + 2 * tick.apply_delay_ms) * budget.samples_per_ms
            )
        excess_ms = max(delay_ms - budget.drained_ms / 2, _INCREASE_MS)
        reduction = min(excess_ms / lease_ms, _MAX_REDUCTION)
        budget.drained_ms += reduction * elapsed_ms
        earned_count *= 1 - reduction
    if not has_backlog and credit <= _MAX_LATENCY_MS * budget.capacity_per_ms:
        min_rate = max(_MIN_CAPACITY_SHARE * budget.capacity_per_ms, _MIN_LEASES_PER_MS)
        earned_count += max(0.0, min_rate - budget.samples_per_ms) * elapsed_ms
    is_ended = state.time_ms - budget.spent_at_ms > _END_DURATIONS * max(lease_ms, step_ms)
    credit += earned_count + lost_count
    budget.max_sample_id = None if is_ended else state.last_sample_id + credit


def _compute_growth(budget: IntakeBudget, lease_ms: float) -> float:
    duration_count = max(0.0, budget.quiet_ms / lease_ms - _ACCELERATION_DURATIONS)
    growth = _INCREASE_MS / lease_ms + _ACCELERATION * duration_count
    is_reduced = budget.samples_per_ms < _RECOVERY_SHARE * budget.peak_capacity_per_ms
    if is_reduced and budget.quiet_ms >= lease_ms:
        budget.is_recovering, growth = True, growth + _RECOVERY_GROWTH
    growth = min(growth, _MAX_GROWTH)
    ratio = budget.samples_per_ms / max(budget.capacity_per_ms, _MIN_LEASES_PER_MS)
    if ratio > _OBSOLETE_CAPACITY_RATIO and budget.quiet_ms >= lease_ms:
        return max(growth, min(ratio - 1, _MAX_PROBING_GROWTH))
    return growth


def _count_ended_leases(state: CellState, tick: Tick) -> tuple[int, int]:
    """Return the new samples that a follower has applied too, and the new lost leases.

    Only lag that grows counts. One that appears at once is that of a node which has returned.
    """
    budget, totals, now_ms = state.scheduling.intake, state.totals, state.time_ms
    if count := totals.acknowledged_count - budget.acknowledged_count:
        budget.unapplied_counts.append((now_ms, count))
        budget.acknowledged_count, budget.acknowledged_at_ms = totals.acknowledged_count, now_ms
    lost_count = sum(totals.lost_lease_counts.values()) - budget.lost_count
    budget.lost_count += lost_count
    reported_ms = max(0, tick.follower_delay_ms - tick.apply_delay_ms - _IGNORED_FOLLOWER_LAG_MS)
    growth_ms = reported_ms - budget.reported_lag_ms
    if growth_ms > now_ms - budget.updated_at_ms + _IGNORED_FOLLOWER_LAG_MS:
        growth_ms = 0
    budget.lag_ms = max(0, min(budget.lag_ms + growth_ms, _MAX_FOLLOWER_LAG_MS))
    budget.reported_lag_ms, budget.updated_at_ms, applied_count = reported_ms, now_ms, 0
    while budget.unapplied_counts and budget.unapplied_counts[0][0] <= now_ms - budget.lag_ms:
        applied_count += budget.unapplied_counts.pop(0)[1]
    return applied_count, lost_count


def _measure_delay(state: CellState, tick: Tick, elapsed_ms: int) -> tuple[int, bool]:
    """Return the delay if there is congestion, and otherwise 0; and whether there is a backlog."""
    budget = state.scheduling.intake
    weight = min(1.0, elapsed_ms / _APPLY_DELAY_SMOOTHING_MS)
    budget.apply_delay_ms += weight * (tick.apply_delay_ms - budget.apply_delay_ms)
    shared = _merge_gateway_delays(state)
    budget.latency_ms = max(shared.latency_ms, round(budget.apply_delay_ms))
    decayed_ms = budget.peak_latency_ms - _PEAK_DECAY_RATE * elapsed_ms
    budget.peak_latency_ms = max(float(budget.latency_ms), decayed_ms)
    has_backlog = max(shared.wait_ms, budget.lag_ms) > _MAX_BACKLOG_MS
    is_slow = budget.latency_ms > _MAX_LATENCY_MS or budget.apply_delay_ms > _MAX_BACKLOG_MS
    # At a high latency, single reports show a wait by chance. Only a lasting one proves a queue.
    budget.backlog_ms = budget.backlog_ms + elapsed_ms if has_backlog else 0
    if _has_lasting_backlog(budget) or not is_slow:
        budget.queue_seen_at_ms = state.time_ms
    if _has_fixed_latency(state):
        return 0, False
    is_queue = 0 < state.time_ms - budget.queue_seen_at_ms <= _LATENCY_TRIAL_MS
    if not (has_backlog or (is_queue and budget.max_sample_id is not None)):
        return 0, False
    stage = IntakeStage.FOLLOWERS if budget.lag_ms > budget.latency_ms else shared.stage
    if not budget.stage_vote_count:
        budget.stage = stage
    vote = 1 if stage is budget.stage else -1
    budget.stage_vote_count = min(budget.stage_vote_count + vote, _MAX_STAGE_VOTES)
    return max(budget.latency_ms, budget.lag_ms), has_backlog


def _is_false_start(state: CellState, backlog_ms: int) -> bool:
    """Return whether a rise of the latency explains the backlog that has just ended.

    An overload by short leases may look alike, so the next budget is not cancelled.
    """
    budget = state.scheduling.intake
    max_ms = _TRANSIENT_RATIO * min(budget.latency_ms, _MAX_TRANSIENT_BACKLOG_MS)
    return (
        state.time_ms - budget.started_at_ms < backlog_ms < max_ms
        and state.time_ms >= budget.cancellable_from_ms
        and max(budget.apply_delay_ms, budget.lag_ms) <= _MAX_BACKLOG_MS
    )


def _has_lasting_backlog(budget: IntakeBudget) -> bool:
    transient_ms = min(budget.latency_ms, _MAX_TRANSIENT_BACKLOG_MS)
    return budget.backlog_ms >= max(transient_ms, _START_AFTER_MS)


def _has_fixed_latency(state: CellState) -> bool:
    """Return whether the latency has stayed high through its trial, with no queue in sight."""
    budget = state.scheduling.intake
    trial_ms = min(_TRIAL_DURATIONS * _get_lease_ms(state), _LATENCY_TRIAL_MS)
    return (
        state.time_ms - budget.queue_seen_at_ms > trial_ms
        and max(budget.apply_delay_ms, budget.lag_ms) <= _MAX_BACKLOG_MS
    )


def _get_lease_ms(state: CellState) -> float:
    """A lease's duration includes its reveal's delay."""
    lease_ms = min(max(state.scheduling.mean_lease_ms, _MIN_LEASE_MS), _MAX_LEASE_MS)
    return lease_ms + state.scheduling.intake.lag_ms


def _merge_gateway_delays(state: CellState) -> IntakeDelay:
    """A shared stage delays every gateway process, so a slow minority hardly counts."""
    # A process sends its next report only after the result of the last one.
    max_age_ms = _MAX_REPORT_AGE_MS + 2 * state.scheduling.intake.apply_delay_ms
    reports = sorted(
        gateway.intake_delay
        for gateway in state.scheduling.gateways.values()
        if gateway.intake_delay and state.time_ms - gateway.counted_at_ms <= max_age_ms
    )
    if not reports:
        return IntakeDelay(0, 0, IntakeStage.LEDGER)
    median = reports[(len(reports) - 1) // 2]
    limit_ms, budget = _MAX_DELAY_RATIO * median.latency_ms, state.scheduling.intake
    if budget.max_sample_id is not None and budget.stage is IntakeStage.GATEWAYS:
        # Each process is a bottleneck of its own, so the backlog moves from one to another.
        # The slowest counts more, since its reveals set the tail of the latency.
        reports += reports[-1:] * (len(reports) // 2)
        median, limit_ms = reports[-1], reports[-1].latency_ms
    return IntakeDelay(
        sum(min(each.latency_ms, limit_ms) for each in reports) // len(reports),
        sum(min(each.wait_ms, limit_ms) for each in reports) // len(reports),
        median.stage,
    )


def _count_congestion(state: CellState, delay_ms: int, elapsed_ms: int) -> None:
    """A stage that acknowledges nothing has an outage, which says nothing about its capacity."""
    budget = state.scheduling.intake
    if not delay_ms:
        budget.congested_ms = 0
        # A queue in a store may be growing already.
        is_low = budget.latency_ms <= _MAX_BACKLOG_MS or _has_fixed_latency(state)
        budget.quiet_ms += elapsed_ms if is_low else elapsed_ms // _CONGESTION_WEIGHT
    elif state.time_ms - budget.acknowledged_at_ms < _STALL_TIMEOUT_MS:
        elapsed_ms = min(elapsed_ms, _STALL_TIMEOUT_MS // 2)
        budget.congested_ms += elapsed_ms
        budget.quiet_ms = max(0, budget.quiet_ms - _CONGESTION_WEIGHT * elapsed_ms)
