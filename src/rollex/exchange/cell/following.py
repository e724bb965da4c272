"""How a cell follows the root: the only writer of its copies of the root's fields."""

import msgspec

from rollex.exchange.cell.batches.claims import release_claims
from rollex.exchange.cell.batches.history import record_history
from rollex.exchange.cell.batches.seals import resolve_batches
from rollex.exchange.cell.batches.signal_gaps import end_signal_step
from rollex.exchange.cell.batches.state import OpenStep
from rollex.exchange.cell.scheduling.admission import update_pace
from rollex.exchange.cell.scheduling.deadlines import scan_deadlines
from rollex.exchange.cell.scheduling.leases import expire_context_only_samples
from rollex.exchange.cell.scheduling.losses import decay_worker_errors
from rollex.exchange.cell.scheduling.task_limit import (
    count_backlog,
    count_unsealed_samples,
    reset_task_limit,
)
from rollex.exchange.cell.scheduling.tasks import trim_group_flags
from rollex.exchange.cell.state import CellState, GroupTemplate, get_run
from rollex.exchange.cell.verification.checks import list_audit_versions, list_rescore_versions
from rollex.exchange.cell.verification.outcomes import end_overdue_checks
from rollex.exchange.cell.verification.volunteer_checks import cancel_late_volunteer_checks
from rollex.protocol.batches import BatchId
from rollex.protocol.cells import RootView, get_oldest_kept_version
from rollex.protocol.limits import MAX_METRICS
from rollex.protocol.records import StepSummary
from rollex.protocol.task_changes import resolve_task_settings

_KEPT_STEP_SUMMARIES = 512


def follow_root(state: CellState, view: RootView) -> None:
    # First, so that no prepared sample is released or goes stale.
    resolve_batches(state, view)
    state.problem_weights.apply_updates(view.weight_updates)
    state.root_weight_sequence = max(state.root_weight_sequence, view.weight_sequence)
    if has_new_schedule := view.task_schedule.revision > state.task_schedule.revision:
        state.task_schedule = view.task_schedule
    if is_newer := (view.epoch, view.version) > (state.epoch, state.version):
        _follow_learner(state, view)
    elif has_new_schedule:
        state.run = view.run
    if state.checkpoint_version < view.checkpoint_version:
        _follow_checkpoint(state, view)
    _follow_backups(state, view)
    if (has_new_schedule or is_newer) and (state.task_schedule.changes or view.run.problem_sets):
        state.group_template = _build_group_template(state)
    if (view.epoch, view.version) == (state.epoch, state.version):
        known, deficit = None if is_newer else state.step_deficit, view.step_deficit
        # Views may come in any order, and the deficit of one session's step only shrinks.
        if known is None or (deficit and deficit.sample_count < known.sample_count):
            state.step_deficit = deficit


def _build_group_template(state: CellState) -> GroupTemplate:
    settings, changes = state.settings, state.task_schedule.changes
    task = resolve_task_settings(get_run(state), settings, changes, state.version)
    environments = task.list_environments(get_run(state))
    return GroupTemplate(
        None if task.sampling == settings.sampling else task.sampling,
        task.group_size,
        tuple(task.set_weights.values()) or (1.0,),
        tuple(
            b"" if spec == settings.environment else msgspec.msgpack.encode(spec)
            for spec in environments
        ),
    )


def _follow_learner(state: CellState, view: RootView) -> None:
    has_new_settings = state.run is None or view.settings != state.settings
    has_new_version = view.version > state.version
    if has_new_version:
        _end_step(state, view)
        state.reward_priors = dict(view.reward_priors)
    state.run, state.secret, state.settings = view.run, view.secret, view.settings
    if has_new_settings:
        reset_task_limit(state)
    if has_new_settings or has_new_version:
        _advance_window(state, view)
        scan_deadlines(state)
    if view.epoch > state.epoch:
        release_claims(state)
    state.epoch, state.cell_count = view.epoch, view.cell_count


def _end_step(state: CellState, view: RootView) -> None:
    # A cell that was cut off from the root has missed versions, which says nothing of their pace.
    is_next_version = view.version == state.version + 1
    if view.version == 0:
        state.batches.initial_metrics = view.metrics
    elif is_next_version:
        update_pace(state, view.step_sample_count, view.step_wait_ms)
        decay_worker_errors(state)
    if view.version > 0:
        end_signal_step(state)
    weights_hash = view.weights_hashes.get(state.version + 1, b"")
    _summarize_step(state, weights_hash, view.metrics if is_next_version else {})
    record_history(state)
    state.scheduling.final_seal_at_ms = state.time_ms - view.seal_to_publication_ms
    state.scheduling.has_final_seal = view.step_sample_count > 0
    state.batches.step.initial_backlog = count_backlog(state)
    state.scheduling.initial_unsealed_count = count_unsealed_samples(state)
    _follow_checkpoint(state, view)


def _follow_checkpoint(state: CellState, view: RootView) -> None:
    state.checkpoint_version = view.checkpoint_version
    for batch_id in [
        key for key in state.batches.committed_batches if key.step < view.checkpoint_version
    ]:
        if _is_needed_by_backup(view, batch_id):
            state.retention.backup_batches[batch_id] = state.batches.committed_batches.pop(batch_id)
        else:
            state.retention.covered_batches.append(state.batches.committed_batches.pop(batch_id))


def _follow_backups(state: CellState, view: RootView) -> None:
    """A view from before the last checkpoint may not know of the backup."""
    if view.checkpoint_version >= state.checkpoint_version:
        state.is_backup_running = bool(view.backup_step_ranges)
        for batch_id in [
            k for k in state.retention.backup_batches if not _is_needed_by_backup(view, k)
        ]:
            state.retention.covered_batches.append(state.retention.backup_batches.pop(batch_id))


def _is_needed_by_backup(view: RootView, batch_id: BatchId) -> bool:
    return any(first <= batch_id.step <= last for first, last in view.backup_step_ranges)


def _summarize_step(state: CellState, weights_hash: bytes, metrics: dict[str, float]) -> None:
    step = state.batches.step
    state.batches.step_summaries.append(
        StepSummary(
            state.version + 1,
            weights_hash,
            state.time_ms,
            step.lag_counts,
            step.token_count,
            step.reward_sum,
            step.zero_signal_count,
            metrics,
            step.split_count,
        )
    )
    del state.batches.step_summaries[:-_KEPT_STEP_SUMMARIES]
    older = [item for item in state.batches.latest_metrics.items() if item[0] not in metrics]
    state.batches.latest_metrics = dict([*older, *metrics.items()][-MAX_METRICS:])
    state.batches.step = OpenStep(started_at_ms=state.time_ms)


def _advance_window(state: CellState, view: RootView) -> None:
    state.version, state.min_version = view.version, view.min_version
    state.min_context_version = view.min_context_version
    last_hashes, state.weights_hashes = state.weights_hashes, dict(view.weights_hashes)
    state.batches.searched_page_indexes.clear()
    trim_group_flags(state)
    cancel_late_volunteer_checks(state)
    end_overdue_checks(state, get_oldest_kept_version(view.min_context_version))
    for version in (*list_audit_versions(state), *list_rescore_versions(state)):
        if version in last_hashes:
            state.weights_hashes.setdefault(version, last_hashes[version])
    expire_context_only_samples(state)
