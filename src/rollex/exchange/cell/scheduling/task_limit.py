"""The limit on unfinished tasks: as many as fill the learner's steps, and no queue that ages.

By Little's law the right number is a step's samples times the steps that a group takes. That
depends on the fleet, so the limit follows what the learner lacks or leaves. A second
controller gives those tasks to the fastest sessions that can take them all (journal/task-limit.md,
journal/capacity-loss.md).
"""

import math

from rollex.exchange.cell.lifecycle import ACKNOWLEDGED, CLAIMED, CONSUMED
from rollex.exchange.cell.scheduling.state import Session
from rollex.exchange.cell.state import CellState

# The share of a step that may stay ready. A step that is not full gets the higher share, so that
# samples that arrive during its last seal are not taken for an oversupply.
_BACKLOG_SHARE, _FULL_STEP_BACKLOG_SHARE = 0.1, 0.02
# The share of the backlog's error that is corrected in the time that a group takes.
_BACKLOG_GAIN = 0.5
# In version windows' worth of samples. A task that goes stale is repeated, so it exceeds one.
_MAX_WINDOW_COUNT = 2
_MIN_FULL_STEP_FILL = 0.97
# A shortfall of up to this share of a step raises the limit however many samples began to wait.
_ORDINARY_SHORTFALL_SHARE = 0.25
# A session of half the standby speed or less has a limit that is lower by this share of a step's
# samples. So it gets tasks within a step once the faster sessions have left.
_SLOW_SESSION_MARGIN = 0.5
# The standby speed is adapted until this share of the limit is unused at the end of a step.
_TARGET_UNUSED_SHARE = 0.05
# It falls this much faster than it rises: a slow session that starts late leaves steps short.
_STANDBY_RELEASE_GAIN = 4
# A step is overdue once it takes this much longer than usual.
_OVERDUE_STEP_FACTOR = 1.5
# In a sample's mean duration: the shortest version window that admission causes, and the time
# until a task's sample is verified.
_WINDOW_SAMPLE_DURATIONS, _TASK_SAMPLE_DURATIONS = 3, 1.5
_MIN_STEP_MS = 100
_PROBE_DELAY_MS = 3000


def compute_task_limit(state: CellState) -> float:
    return state.scheduling.task_limit or _compute_initial_limit(state)


def count_active_tasks(state: CellState) -> int:
    """Groups that wait for tools or for a delivery credit do not count, so others replace them."""
    return max(0, state.scheduling.unfinished_task_count - state.scheduling.unassignable_task_count)


def is_task_limit_reached(state: CellState) -> bool:
    """The limit adapts only when a step ends, so a step that lacks samples does not wait for that.

    Once it is late, it gets further tasks at the rate at which the learner would have taken them.
    """
    task_count = count_active_tasks(state) - state.verification.delayed_task_count
    if task_count < (limit := compute_task_limit(state)):
        return False
    # What one rank has sealed or claimed is of no use to another.
    if (
        not state.scheduling.task_limit
        or state.batches.complete_sample_count >= state.settings.min_batch_samples
    ):
        return True
    return task_count >= _add_missed_tasks(state, limit)


def can_open_probe_group(state: CellState, session: Session) -> bool:
    """Return whether `session` may exceed the limit by a group to deliver the cell's first sample.

    Until then no lease can be told to be late, and stalled sessions may hold every task.
    """
    scheduling = state.scheduling
    if scheduling.mean_sample_ms or session.leases or not scheduling.groups:
        return False
    age_ms = state.time_ms - next(iter(scheduling.groups.values())).opened_at_ms
    max_count = compute_task_limit(state) + state.settings.group_size
    return age_ms >= _PROBE_DELAY_MS and count_active_tasks(state) < max_count


def is_held_by_long_audit(state: CellState, worker_id: int) -> bool:
    """Tasks beyond the limit replace the groups that a long audit holds. It would hold them too."""
    is_held = worker_id in state.verification.delayed_worker_ids
    return is_held and count_active_tasks(state) >= compute_task_limit(state)


def count_backlog(state: CellState) -> int:
    return (
        state.batches.complete_sample_count
        + state.state_counts[CLAIMED]
        - len(state.batches.prepared_ids)
    )


def count_unsealed_samples(state: CellState) -> int:
    """Unlike the backlog, it includes the samples that wait for a check or for their groups."""
    return sum(state.state_counts[ACKNOWLEDGED:CONSUMED]) - len(state.batches.prepared_ids)


def record_backlog(state: CellState) -> None:
    """Call after each seal."""
    backlog, step = count_backlog(state), state.batches.step
    step.min_backlog = backlog if step.min_backlog is None else min(backlog, step.min_backlog)


def is_on_standby(state: CellState, session: Session) -> bool:
    """Return whether faster sessions supply all that the learner takes.

    Speed is per token and a task is drawn without regard to it, so short samples gain nothing.
    """
    standby_tokens_per_ms = (
        state.scheduling.standby_speed_ratio * state.scheduling.mean_tokens_per_ms
    )
    if not 0 < session.tokens_per_ms < standby_tokens_per_ms or is_step_overdue(state):
        return False
    slowness = min(1.0, standby_tokens_per_ms / session.tokens_per_ms - 1)
    margin = _SLOW_SESSION_MARGIN * min(
        state.scheduling.task_limit, state.scheduling.last_consumed_count
    )
    limit = state.scheduling.task_limit - margin * slowness
    limit = max(limit, state.settings.min_batch_samples)
    # Open tasks do not count: with every session on standby, they would stay open.
    # The sample of a lost lease stays live until it is stale, beside the next one of its task.
    return sum(state.state_counts[:CONSUMED]) >= limit and _count_started_tasks(state) >= limit


def reset_task_limit(state: CellState) -> None:
    state.scheduling.samples_per_step = state.settings.max_batch_samples
    state.scheduling.task_limit, state.scheduling.standby_speed_ratio = 0, 0.0


def adapt_task_limit(state: CellState, total_count: int, wait_ms: int = 0) -> None:
    """Call at the end of each step, whose learner waited `wait_ms` and took `total_count`."""
    step, settings = state.batches.step, state.settings
    state.scheduling.samples_per_step = capacity = settings.max_batch_samples
    limit, consumed_count = compute_task_limit(state), sum(step.lag_counts)
    if step.min_backlog is None or consumed_count == 0:
        return
    state.scheduling.training_ms = state.time_ms - step.started_at_ms - wait_ms
    state.scheduling.last_consumed_count = consumed_count
    if not state.scheduling.task_limit:
        # Every cell starts with the whole initial limit, since its share of the fleet is unknown.
        limit *= max(consumed_count / total_count, 1 / state.cell_count)
    spare_count, fill = step.min_backlog, total_count / capacity
    _adapt_standby_speed(state, limit)
    if total_count < settings.min_batch_samples + settings.group_size:
        # If this is negative, the learner had to wait for that many samples.
        spare_count = min(spare_count, step.initial_backlog - consumed_count)
    # The limit's effect comes with a delay of limit / consumed_count steps.
    gain = _BACKLOG_GAIN * min(1.0, consumed_count / limit)
    backlog_share = _FULL_STEP_BACKLOG_SHARE if fill >= _MIN_FULL_STEP_FILL else _BACKLOG_SHARE
    correction = gain * (backlog_share * consumed_count - spare_count)
    if correction < 0:
        # An earlier reduction must take effect first.
        if count_active_tasks(state) < limit + settings.group_size:
            limit += correction
        # A learner that batches by itself may take far less than `max_batch_samples`.
        running_count = count_active_tasks(state) - count_backlog(state)
        queue_limit = _compute_initial_limit(state) * consumed_count / capacity
        limit = min(limit, queue_limit + running_count / (1 - _SLOW_SESSION_MARGIN))
    # The run's first step lacks samples at any limit, because its groups have only just started.
    elif step.is_limited and state.version > 0:
        # A learner that waits for its minimum steps faster with more supply, which raises the
        # lag in proportion. So only its unused capacity passes the initial limit.
        increase = correction + max(0, -spare_count)
        limit += max(0, min(increase, _compute_initial_limit(state) - limit))
        limit += _count_missing_supply(state, consumed_count / fill, consumed_count)
    if state.version > 0 and step.is_limited:
        used_limit = min(limit, count_active_tasks(state) + consumed_count)
        limit = max(limit, _add_missed_tasks(state, used_limit))
    max_limit = _MAX_WINDOW_COUNT * (settings.context_lag_limit + 1) * capacity
    min_limit = math.ceil(max(settings.min_batch_samples, consumed_count) / state.cell_count)
    state.scheduling.task_limit = max(min_limit, round(min(limit, max_limit)))


def _count_missing_supply(state: CellState, capacity: float, consumed_count: int) -> float:
    """Samples that were delivered in the step and still wait are supply for the next ones."""
    added_count = max(0, count_unsealed_samples(state) - state.scheduling.initial_unsealed_count)
    shortfall = max(0, capacity - consumed_count)
    return max(shortfall - added_count, min(shortfall, _ORDINARY_SHORTFALL_SHARE * capacity))


def _count_started_tasks(state: CellState) -> int:
    scheduling = state.scheduling
    groups = map(scheduling.groups.__getitem__, scheduling.open_group_ids)
    return scheduling.unfinished_task_count - sum([len(group.open_task_ids) for group in groups])


def _add_missed_tasks(state: CellState, limit: float) -> float:
    """Add to `limit` what the learner would have taken since the open step was due to end."""
    settings, sample_ms = state.settings, state.scheduling.mean_sample_ms
    # Faster steps would make too many tokens stale, however little time the learner needs.
    min_step_ms = sample_ms * max(
        _WINDOW_SAMPLE_DURATIONS / (settings.context_lag_limit + 1), 1 / (settings.max_lag + 1)
    )
    step_ms = max(state.scheduling.training_ms, min_step_ms, _MIN_STEP_MS)
    late_step_count = (state.time_ms - state.batches.step.started_at_ms) / step_ms - 1
    if late_step_count <= 0 or not settings.max_lag:
        return limit
    # More tasks would only queue until they are stale, unless their samples take that long.
    max_step_count = max(2, settings.max_lag - 1, 1 + _TASK_SAMPLE_DURATIONS * sample_ms / step_ms)
    raised_limit = limit + state.scheduling.last_consumed_count * late_step_count
    return max(limit, min(raised_limit, max_step_count * state.scheduling.samples_per_step))


def _adapt_standby_speed(state: CellState, limit: float) -> None:
    """Raise the standby speed while faster sessions fill `limit`, and lower it otherwise."""
    ratio, unused_share = (
        state.scheduling.standby_speed_ratio,
        1 - count_active_tasks(state) / limit,
    )
    if unused_share > 0:
        error = _TARGET_UNUSED_SHARE - unused_share
        ratio += error if error > 0 else _STANDBY_RELEASE_GAIN * error
    else:
        # The size of the excess demand is unknown. If it took only one step, it is large.
        ratio = (1 + ratio) / 2 if state.version > 0 else 1.0
    state.scheduling.standby_speed_ratio = min(1.0, max(0.0, ratio))


def is_step_overdue(state: CellState) -> bool:
    return (
        state.time_ms - state.batches.step.started_at_ms
        > _OVERDUE_STEP_FACTOR * state.scheduling.step_duration_ms
    )


def _compute_initial_limit(state: CellState) -> float:
    # Half the version window, which leaves the other half for long samples.
    return max(1.0, (state.settings.max_lag + 1) / 2) * state.scheduling.samples_per_step
