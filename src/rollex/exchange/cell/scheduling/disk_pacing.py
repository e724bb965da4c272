"""Paces leases at the rate at which checkpoints release space, once `disk_limit_mb` is reached.

Space returns some steps after its lease. Without a pace it returns in the bursts in which it was
taken, so full and empty steps alternate for ever. By Little's law, the rate that just fills the
space is its size over a sample's lifetime (journal/bug-422-disk-pace-swings.md).
"""

from bisect import bisect_left

from rollex.exchange.cell.lifecycle import LEASED
from rollex.exchange.cell.retention.disk_space import (
    count_free_bytes,
    estimate_sealed_bytes,
    estimate_spare_bytes,
    estimate_step_bytes,
    get_blob_limit_bytes,
    get_unarchived_sample_limit,
)
from rollex.exchange.cell.scheduling.task_limit import count_active_tasks
from rollex.exchange.cell.state import CellState

# With space for fewer minimal steps, the open step's own exemption grants most leases.
_MIN_STEP_COUNT = 3
_MIN_PACED_LEASE_COUNT = 256
# Unused credit is kept for this share of a step.
_BURST_STEP_SHARE = 0.1
# The share of the space that should be free before a checkpoint, since steps vary.
_FREE_SHARE = 0.02
# The times of this many leases are recorded while the space is filled once.
_LEASE_TIME_COUNT = 64
# A delayed checkpoint lengthens several lifetimes, so the pace follows the third shortest of these.
_LIFETIME_COUNT, _LIFETIME_INDEX = 8, 2
# So little space holds too few leases for a measurement, and needs no pace.
_MIN_USED_SHARE = 1 / 16
# The rate follows the size of the space at this interval, since a checkpoint may be far off.
_RATE_INTERVAL_MS = 1000


def is_disk_pace_exceeded(state: CellState) -> bool:
    """Neither the tasks of a minimal step nor a few leases are paced."""
    pace, settings = state.scheduling.disk_pace, state.settings
    return (
        pace.leases_per_ms > 0
        and state.last_sample_id >= pace.max_sample_id
        and state.state_counts[LEASED] >= _MIN_PACED_LEASE_COUNT
        and count_active_tasks(state) >= settings.min_batch_samples / state.cell_count
    )


def update_disk_pace(state: CellState) -> None:
    """A period lasts from one checkpoint to the next. It is paced if the last one was limited."""
    pace, size = state.scheduling.disk_pace, state.retention.mean_payload_size
    if not state.settings.retention.disk_limit_mb:
        pace.leases_per_ms = 0.0
        return
    _record_lease_time(state)
    if not size:
        return
    free_count = count_free_bytes(state) / size
    if pace.checkpoint_version != state.checkpoint_version:
        _record_lifetime(state, free_count)
        pace.period_step_count = max(0, state.version - pace.checkpoint_version)
        if not pace.leases_per_ms:
            pace.max_sample_id = float(state.last_sample_id)
        pace.leases_per_ms = _compute_rate(state) if pace.is_limited else 0.0
        pace.checkpoint_version, pace.is_limited = state.checkpoint_version, False
    elif (
        pace.leases_per_ms
        and state.time_ms % _RATE_INTERVAL_MS < state.time_ms - pace.updated_at_ms
    ):
        pace.leases_per_ms = _compute_rate(state)
    if free_count <= 0 or is_disk_pace_exceeded(state):
        pace.is_limited, pace.limited_at_ms = True, state.time_ms
    earned_count = pace.leases_per_ms * (state.time_ms - pace.updated_at_ms)
    pace.updated_at_ms = state.time_ms
    burst_count = _BURST_STEP_SHARE * state.scheduling.step_duration_ms * pace.leases_per_ms
    credit = max(pace.max_sample_id - state.last_sample_id, -burst_count) + earned_count
    pace.max_sample_id = state.last_sample_id + min(credit, max(burst_count, earned_count))


def _record_lease_time(state: CellState) -> None:
    times_ms, sample_id = state.scheduling.disk_pace.lease_times_ms, state.last_sample_id
    if times_ms and times_ms[-1][0] == sample_id:
        times_ms.pop()
    elif times_ms:
        count, settings = (sample_id - times_ms[-1][0]) * _LEASE_TIME_COUNT, state.settings
        fits_blobs = count * state.retention.mean_payload_size < get_blob_limit_bytes(settings)
        if fits_blobs and count < get_unarchived_sample_limit(settings):
            return
    times_ms[:] = [*times_ms[-_LEASE_TIME_COUNT:], (sample_id, state.time_ms)]


def _estimate_space_count(state: CellState) -> float:
    """Return how many samples the space holds, which a setting or their size may change."""
    size_bytes = estimate_spare_bytes(state) + estimate_sealed_bytes(state)
    payload_count = (size_bytes + estimate_step_bytes(state)) / state.retention.mean_payload_size
    return min(payload_count, get_unarchived_sample_limit(state.settings))


def _record_lifetime(state: CellState, free_count: float) -> None:
    """Call at a checkpoint, before it has released any space."""
    pace, space_count = state.scheduling.disk_pace, _estimate_space_count(state)
    if (used_count := space_count - free_count) <= max(0.0, _MIN_USED_SHARE * space_count):
        pace.lifetimes_ms = []
        return
    lifetime_ms = max(1.0, state.time_ms - _estimate_lease_time_ms(state, used_count))
    if used_count < free_count:
        # Most of the space is free, so a longer lifetime was that of an outage.
        pace.lifetimes_ms = [each for each in pace.lifetimes_ms if each <= lifetime_ms]
    pace.lifetimes_ms = [*pace.lifetimes_ms[1 - _LIFETIME_COUNT :], lifetime_ms]


def _compute_rate(state: CellState) -> float:
    """Return 0 if leases are not to be paced."""
    lifetimes_ms, space_count = (
        state.scheduling.disk_pace.lifetimes_ms,
        _estimate_space_count(state),
    )
    min_count = _MIN_STEP_COUNT * state.settings.min_batch_samples / state.cell_count
    if space_count < min_count or not lifetimes_ms:
        return 0.0
    index = min(_LIFETIME_INDEX, len(lifetimes_ms) // 2)
    # A sample is consumed within `max_lag` steps, and released by the next checkpoint. A lifetime
    # beyond that many steps of today's duration includes an outage.
    max_step_count = state.settings.max_lag + 1 + state.scheduling.disk_pace.period_step_count
    max_lifetime_ms = max_step_count * state.scheduling.step_duration_ms
    return (1 - _FREE_SHARE) * space_count / min(sorted(lifetimes_ms)[index], max_lifetime_ms)


def _estimate_lease_time_ms(state: CellState, later_count: float) -> float:
    """Return the time of the lease that `later_count` others have followed."""
    sample_id = state.last_sample_id - later_count
    times_ms = [
        *state.scheduling.disk_pace.lease_times_ms,
        (state.last_sample_id + 1, state.time_ms),
    ]
    index = max(1, bisect_left(times_ms, (sample_id,)))
    (first_id, first_ms), (last_id, last_ms) = times_ms[index - 1 : index + 1]
    return first_ms + (last_ms - first_ms) * max(0.0, sample_id - first_id) / (last_id - first_id)
