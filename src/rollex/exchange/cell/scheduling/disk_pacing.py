"""Paces leases at the rate at which checkpoints release space, once `disk_limit_mb` is reached.

Space returns some steps after its lease. Without a pace it returns in the bursts in which it was
taken, so full and empty steps alternate for ever (journal/intake-budget.md).
"""

from rollex.exchange.cell.lifecycle import LEASED
from rollex.exchange.cell.retention.disk_space import (
    count_free_bytes,
    estimate_sealed_bytes,
    estimate_spare_bytes,
    estimate_step_bytes,
)
from rollex.exchange.cell.scheduling.state import DiskPace
from rollex.exchange.cell.scheduling.task_limit import count_active_tasks
from rollex.exchange.cell.state import CellState

# The first rate assumes that a sample takes its space for this many lease durations and steps.
_LEASE_DURATION_COUNT, _STEP_COUNT = 2, 2
# With space for fewer minimal steps, the open step's own exemption grants most leases.
_MIN_STEP_COUNT = 3
_MIN_PACED_LEASE_COUNT = 256
# Unused credit is kept for this share of a step.
_BURST_STEP_SHARE = 0.1
# The share of the space that should be free before a checkpoint, since steps vary.
_FREE_SHARE = 0.02
_MAX_DECREASE, _MAX_INCREASE, _MIN_INCREASE_GAIN = 0.3, 0.4, 0.5


def is_disk_pace_exceeded(state: CellState) -> bool:
    """Neither the tasks of a minimal step nor a few leases are paced."""
    pace, settings = state.scheduling.disk_pace, state.settings
    return (
        pace is not None
        and state.last_sample_id >= pace.max_sample_id
        and state.state_counts[LEASED] >= _MIN_PACED_LEASE_COUNT
        and count_active_tasks(state) >= settings.min_batch_samples / state.cell_count
    )


def update_disk_pace(state: CellState) -> None:
    """A period lasts from one checkpoint to the next. It is paced if the last one was limited."""
    scheduling, size = state.scheduling, state.retention.mean_payload_size
    if not (state.settings.retention.disk_limit_mb and size):
        scheduling.disk_pace = None
        return
    if scheduling.disk_limited_checkpoint not in (None, state.checkpoint_version):
        scheduling.disk_pace, scheduling.disk_limited_checkpoint = _compute_next_pace(state), None
    if (pace := scheduling.disk_pace) and pace.checkpoint_version != state.checkpoint_version:
        scheduling.disk_pace = pace = None
    free_count = count_free_bytes(state) / size
    if free_count <= 0 or is_disk_pace_exceeded(state):
        scheduling.disk_limited_checkpoint = state.checkpoint_version
    if pace is None:
        return
    earned_count = pace.leases_per_ms * (state.time_ms - pace.updated_at_ms)
    pace.updated_at_ms, pace.min_free_count = state.time_ms, min(pace.min_free_count, free_count)
    burst_count = _BURST_STEP_SHARE * scheduling.step_duration_ms * pace.leases_per_ms
    credit = max(pace.max_sample_id - state.last_sample_id, -burst_count) + earned_count
    if free_count <= 0:
        pace.missed_count += max(0.0, credit - burst_count)
    pace.max_sample_id = state.last_sample_id + min(credit, max(burst_count, earned_count))


def _compute_next_pace(state: CellState) -> DiskPace | None:
    """Raise the rate if space was left before this checkpoint, and lower it if space was missing.

    A change takes full effect only after a sample's lifetime, so a period corrects only its share.
    """
    scheduling, now_ms = state.scheduling, state.time_ms
    size_bytes = estimate_spare_bytes(state) + estimate_sealed_bytes(state)
    sample_count = (size_bytes + estimate_step_bytes(state)) / state.retention.mean_payload_size
    if sample_count < _MIN_STEP_COUNT * state.settings.min_batch_samples / state.cell_count:
        return None
    if (pace := scheduling.disk_pace) is None:
        step_ms = max(1, min(scheduling.step_duration_ms, scheduling.training_ms))
        lifetime_ms = _LEASE_DURATION_COUNT * scheduling.mean_lease_ms + _STEP_COUNT * step_ms
        rate, max_sample_id = sample_count / lifetime_ms, float(state.last_sample_id)
    else:
        period_share = min(1.0, pace.leases_per_ms * (now_ms - pace.started_at_ms) / sample_count)
        error = (max(0.0, pace.min_free_count) - pace.missed_count) / sample_count - _FREE_SHARE
        change = period_share * max(error, -_MAX_DECREASE)
        if error > 0:
            # The rate that would fill the space is 1 / (1 - error) times this one.
            gain = min(1.0, max(_MIN_INCREASE_GAIN, period_share))
            change = min(gain * error / max(1 - error, _FREE_SHARE), _MAX_INCREASE)
        rate = pace.leases_per_ms * (1 + change)
        max_sample_id = pace.max_sample_id
    return DiskPace(rate, max_sample_id, state.checkpoint_version, now_ms, now_ms, sample_count)
