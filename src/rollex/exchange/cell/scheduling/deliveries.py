"""What an acknowledged sample changes: its lease, its task, and the averages that rules follow.

Each average clips outliers at twice its value, so that no forger or single account can set it.
"""

import math

from rollex.exchange.cell.scheduling.leases import detach_lease, lose_lease
from rollex.exchange.cell.scheduling.losses import settle_reported_failures
from rollex.exchange.cell.scheduling.shares import decay_share
from rollex.exchange.cell.scheduling.state import LeaseLoss, SchedulingState
from rollex.exchange.cell.scheduling.tasks import find_task_holder, take_open_task
from rollex.exchange.cell.scheduling.throttling import get_fleet_window, relax_throttle
from rollex.exchange.cell.state import CellState, Worker
from rollex.protocol.samples import Sample

# The weights of a new value: in a session's speed and a problem's length, in the fleet's speed, and
# in `mean_sample_ms`.
_DEFAULT_WEIGHT, _SPEED_WEIGHT, _DURATION_WEIGHT = 1 / 4, 1 / 512, 1 / 64
# The weight of one account's period of deliveries in `mean_lease_ms`.
_ACCOUNT_WEIGHT = 1 / 16
# `fleet_supply_count` is halved at this many deliveries, or at two steps' if those are more.
_MIN_SUPPLY_WINDOW = 256.0


def record_delivery(state: CellState, worker: Worker, sample: Sample, generation_ms: int) -> None:
    """Call once `sample` is acknowledged. Its task must be open or held."""
    if sample.session_id:
        _complete_lease(state, worker, sample, generation_ms)
        if sample.repeated_sample_id is None:
            _record_win(state, sample)
        return
    # First, so that cancelling the holder's lease cannot close the task as faulty.
    _record_win(state, sample)
    if holder := find_task_holder(state, sample.task_id):
        lose_lease(state, holder, LeaseLoss.CANCELLED)
    take_open_task(state, state.get_group(sample.task_id), sample.task_id, sample.sample_id)


def _complete_lease(state: CellState, worker: Worker, sample: Sample, generation_ms: int) -> None:
    scheduling, session = state.scheduling, detach_lease(state, worker, sample)
    session.delivery_credit += 1
    if scheduling.fleet_loss_rate:
        scheduling.fleet_loss_rate -= scheduling.fleet_loss_rate / get_fleet_window(state)
    if worker.loss_rate:
        worker.loss_rate -= worker.loss_weight * worker.loss_rate
    if worker.throttle_level:
        relax_throttle(worker)
    elapsed_ms = state.time_ms - sample.leased_at_ms or 1
    state.totals.busy_slot_ms += generation_ms if 0 < generation_ms < elapsed_ms else elapsed_ms
    duration_ms = float(elapsed_ms)

    speed = sample.token_count / duration_ms
    if previous := session.tokens_per_ms:
        speed = previous + _DEFAULT_WEIGHT * (speed - previous)
    session.tokens_per_ms = speed
    # A session without tools cannot replace a slower one, so it must put none on standby.
    if not session.lacks_tools:
        mean = scheduling.mean_tokens_per_ms or speed
        deviation = speed - mean if speed < 2.0 * mean else mean
        scheduling.mean_tokens_per_ms = mean + _SPEED_WEIGHT * deviation

    mean = scheduling.mean_sample_ms or duration_ms
    deviation = duration_ms - mean if duration_ms < 2.0 * mean else mean
    scheduling.mean_sample_ms = mean + _DURATION_WEIGHT * deviation
    _credit_share(state, scheduling, worker, duration_ms)


def _credit_share(
    state: CellState, scheduling: SchedulingState, worker: Worker, duration_ms: float
) -> None:
    share = scheduling.shares[worker.account]
    if share.period != scheduling.share_period:
        decay_share(state, share)
    share.delivery_count += 1.0
    mean = scheduling.mean_lease_ms or duration_ms
    deviation = duration_ms - mean if duration_ms < 2.0 * mean else mean
    scheduling.mean_lease_ms = mean + _ACCOUNT_WEIGHT * deviation / share.delivery_count
    scheduling.fleet_delivery_count += 1.0
    if worker.probation_remaining:
        scheduling.newcomer_share.delivery_count += 1.0
    exponent = share.supply_period - scheduling.supply_period
    share.supply_count = math.ldexp(share.supply_count, exponent) + 1.0
    share.supply_period, share.failed_group_count = scheduling.supply_period, 0
    count = scheduling.fleet_supply_count = scheduling.fleet_supply_count + 1.0
    if count >= _MIN_SUPPLY_WINDOW and count >= 2 * state.settings.min_batch_samples:
        scheduling.fleet_supply_count /= 2
        scheduling.supply_period += 1


def _record_win(state: CellState, sample: Sample) -> None:
    settings, token_counts = state.settings, state.scheduling.problem_token_counts
    group = state.scheduling.groups[sample.task_id // settings.group_size]
    if group.reported_failures or group.age_outs:
        settle_reported_failures(state, group, sample.task_id)
    last_fresh_version = state.version - settings.max_lag
    # The first test is cheaper, and nearly always false.
    if sample.version <= last_fresh_version and (
        sample.newest_version <= last_fresh_version < state.version
    ):
        group.late_winner_ids += (sample.sample_id,)
    count = sample.token_count
    if known_count := token_counts.get(sample.problem_index):
        count = int(known_count + _DEFAULT_WEIGHT * (count - known_count))
    token_counts[sample.problem_index] = count
