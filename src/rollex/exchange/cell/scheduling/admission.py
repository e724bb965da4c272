"""Admission control: issue only the work that can be verified, stored and trained on in time."""

from rollex.exchange.cell.lifecycle import CLAIMED, VERIFIED
from rollex.exchange.cell.retention.disk_space import (
    count_available_bytes,
    count_free_blob_bytes,
    count_free_bytes,
    estimate_sealed_bytes,
    estimate_step_bytes,
    get_blob_limit_bytes,
)
from rollex.exchange.cell.scheduling.deadlines import count_excess_due_samples
from rollex.exchange.cell.scheduling.disk_pacing import is_disk_pace_exceeded
from rollex.exchange.cell.scheduling.intake_budget import is_intake_budget_spent
from rollex.exchange.cell.scheduling.task_limit import (
    adapt_task_limit,
    count_active_tasks,
    is_step_overdue,
    is_task_limit_reached,
)
from rollex.exchange.cell.state import CellState
from rollex.protocol.messages import WaitReason

# Verified samples may wait for the rest of their groups within this share.
_WAITING_SHARE_OF_BLOBS = 0.125


def find_admission_block(state: CellState, *, has_task_limit: bool = True) -> WaitReason | None:
    """Return why no new group may be opened now, if there is a reason."""
    settings = state.settings
    # A cell that has only some of the root's problem weights could draw a problem of weight 0.
    if state.problem_weights.sequence < state.root_weight_sequence:
        return WaitReason.LEARNER_BUSY
    if is_intake_budget_spent(state):
        return WaitReason.SERVERS_BUSY
    # The limit is this cell's share of a step, and no other cell may be left to supply the rest.
    if (
        has_task_limit
        and is_task_limit_reached(state)
        and not (is_step_overdue(state) and _is_step_short_of_tasks(state))
    ):
        return WaitReason.LEARNER_BUSY
    if state.verification.is_behind:
        return WaitReason.VERIFIERS_BUSY
    is_full = settings.retention.disk_limit_mb and count_free_bytes(state) <= 0
    if is_full or is_disk_pace_exceeded(state):
        # Only a publication frees space, so the open step gets what it needs in any case.
        if _is_step_short_of_tasks(state) or _is_claim_short_of_tasks(state):
            return None
        return WaitReason.DISK_FULL if is_full else WaitReason.SERVERS_BUSY
    return None


def count_excess_waiting_samples(state: CellState) -> float:
    """Return how many samples of incomplete groups must be consumed now.

    They would take too much disk space, or go stale before a later step has room for them.
    """
    waiting_count = state.state_counts[VERIFIED] - state.batches.complete_sample_count
    due_count = min(waiting_count, count_excess_due_samples(state))
    blob_limit_bytes = get_blob_limit_bytes(state.settings)
    limit_bytes = blob_limit_bytes * _WAITING_SHARE_OF_BLOBS
    # They keep the released payloads of their bundles, which get an equal share of their own.
    # More is allowed while half of the space is free (journal/payload-bundles.md).
    excess_bytes = state.blobs.unused_bytes - limit_bytes
    if excess_bytes > 0 and _estimate_free_bytes_after_step(state) < blob_limit_bytes / 2:
        limit_bytes = max(0, limit_bytes - excess_bytes)
    return max(due_count, waiting_count - limit_bytes / max(1.0, state.retention.mean_payload_size))


def enforce_retention(state: CellState, limit: int) -> bool:
    """Evict up to `limit` retained payloads, and return whether the limit was reached."""
    retention = state.settings.retention
    max_age_ms = int(retention.payload_age_hours * 3_600_000)
    free_bytes = count_free_blob_bytes(state) - estimate_step_bytes(state)
    max_bytes = int(max(0, min(retention.payload_limit_mb * 1e6, free_bytes)))
    return state.blobs.enforce_retention(state.time_ms, max_bytes, max_age_ms, limit)


def update_pace(state: CellState, total_count: int, wait_ms: int) -> None:
    """Follow what the learner took in the step that has just ended."""
    step = state.batches.step
    elapsed_ms = state.time_ms - step.started_at_ms
    adapt_task_limit(state, total_count, wait_ms)
    if step.awaited_count and is_step_overdue(state) and count_free_bytes(state) <= 0:
        # The step had to become overdue to get its samples, so each would lengthen the next.
        elapsed_ms = max(state.scheduling.step_duration_ms, elapsed_ms // 2)
    # One long outage of the learner must not stretch every timeout that follows the pace.
    elapsed_ms = min(elapsed_ms, 4 * state.scheduling.step_duration_ms)
    state.scheduling.step_duration_ms = max(
        100, (state.scheduling.step_duration_ms + elapsed_ms) // 2
    )


def _estimate_free_bytes_after_step(state: CellState) -> float:
    """Add what the learner has claimed or sealed, up to a quarter of the space.

    The sum does not vary within a step, so no seal hands back what was claimed to save space.
    """
    claimed_count = state.state_counts[CLAIMED] - len(state.batches.prepared_ids)
    taken_bytes = claimed_count * state.retention.mean_payload_size + estimate_sealed_bytes(state)
    return count_available_bytes(state) + min(taken_bytes, get_blob_limit_bytes(state.settings) / 4)


def _is_step_short_of_tasks(state: CellState) -> bool:
    if (deficit := state.step_deficit) is None:
        return False
    unusable_count = state.state_counts[CLAIMED] if deficit.has_filled_rank else 0
    unusable_count += state.verification.delayed_task_count
    return count_active_tasks(state) - unusable_count < deficit.sample_count


def _is_claim_short_of_tasks(state: CellState) -> bool:
    """Return whether a trainer with its own batching may need more than `min_batch_samples`.

    One whose steps end on a timer reports waiting too, so the step must be overdue, unless one
    grown checkpoint still fits: it releases the step's samples before the second is uploaded.
    """
    step, settings, task_count = state.batches.step, state.settings, count_active_tasks(state)
    unclaimed_count = task_count - state.state_counts[CLAIMED]
    return (
        step.awaited_count > 0
        and (
            is_step_overdue(state)
            or count_free_bytes(state) > -state.retention.file_use.growth_bytes / 2
        )
        and unclaimed_count < max(step.awaited_count, settings.min_batch_samples)
        and sum(step.lag_counts) + task_count < settings.max_batch_samples
    )
