"""Read-only views of a cell, for operators and roles."""

from bisect import bisect_left
from itertools import islice

from rollex.exchange.cell.accounts import rank_accounts
from rollex.exchange.cell.batches.signal_gaps import describe_signal_gap
from rollex.exchange.cell.retention.disk_space import count_free_bytes
from rollex.exchange.cell.scheduling.admission import find_admission_block
from rollex.exchange.cell.scheduling.demands import list_leasable_versions
from rollex.exchange.cell.scheduling.intake_budget import find_slow_stage
from rollex.exchange.cell.scheduling.watches import count_sessions_by_version
from rollex.exchange.cell.state import CellState
from rollex.exchange.cell.verification.assignments import count_blocked_checks
from rollex.exchange.cell.verification.checks import count_queued_rescores
from rollex.exchange.cell.verification.delays import are_audits_stalled, describe_pool
from rollex.exchange.cell.verification.probation import compute_probation_capacity
from rollex.exchange.cell.verification.voters import describe_voters
from rollex.protocol.limits import LOST_PAYLOAD_REPORT_MS
from rollex.protocol.queries import (
    CountConsumedSamples,
    GetLeaderboard,
    GetStatus,
    ListAccounts,
    ListBans,
    ListSteps,
    ListUndecidedChecks,
    ListWorkers,
    Status,
    StepProgress,
    WorkerSummary,
)
from rollex.protocol.records import Account, Ban, StepSummary, UndecidedChecks
from rollex.protocol.samples import SampleState
from rollex.protocol.task_changes import resolve_task_settings

_RECENT_STEP_COUNT = 10


def get_status(state: CellState, _query: GetStatus) -> Status:
    steps = state.batches.step_summaries[-_RECENT_STEP_COUNT:]
    count = sum(sum(step.lag_counts) for step in steps)
    run, changes = state.run, state.task_schedule.changes
    return Status(
        time_ms=state.time_ms,
        version=None if state.run is None else state.version,
        checkpoint_version=None if state.run is None else state.checkpoint_version,
        group_size=state.group_template.task_count or state.settings.group_size,
        task=resolve_task_settings(run, state.settings, changes, state.version) if run else None,
        pending_changes=[change for change in changes if change.from_version > state.version],
        max_lag=state.settings.max_lag,
        max_lag_start_step=0,
        split_share=sum(step.split_count for step in steps) / count if count else None,
        zero_signal_share=sum(step.zero_signal_count for step in steps) / count if count else None,
        initial_metrics=state.batches.initial_metrics,
        latest_metrics=state.batches.latest_metrics,
        enrolled_worker_count=len(state.workers) - state.moved_worker_count,
        online_worker_count=state.scheduling.online_worker_count,
        banned_worker_count=sum(not b.is_lifted for b in state.bans[: state.confirmed_ban_count]),
        ban_count=state.confirmed_ban_count,
        version_spread=count_sessions_by_version(state),
        last_sample_id=state.last_sample_id,
        sample_counts={value.name.lower(): state.state_counts[value] for value in SampleState},
        verifier_count=len(state.verification.verifiers),
        rescore_backlog=count_queued_rescores(state),
        audit_backlog=len(state.verification.audits),
        pinned_bytes=state.blobs.pinned_bytes,
        retained_bytes=state.blobs.retained_bytes,
        permanent_bytes=state.blobs.permanent_bytes,
        free_bytes=max(0, int(count_free_bytes(state)))
        if state.settings.retention.disk_limit_mb
        else None,
        closed_tasks=state.scheduling.closed_tasks,
        worker_errors=sorted(
            state.scheduling.worker_errors.values(), key=lambda error: -error.count
        ),
        step=_describe_open_step(state),
        totals=state.totals,
        cell_index=state.cell_index,
        cell_count=state.cell_count,
        run_id=state.run_id.hex(),
        are_audits_stalled=are_audits_stalled(state),
        are_samples_skipped=_are_samples_skipped(state),
        signal_gap=describe_signal_gap(state),
        voters=describe_voters(state),
        blocked_check_count=count_blocked_checks(state),
        suspected_worker_count=len(state.verification.suspicions),
        lost_payload_count=state.lost_payload_count,
        is_payload_loss_recent=state.lost_payload_count > 0
        and state.time_ms - state.payload_lost_at_ms < LOST_PAYLOAD_REPORT_MS,
        is_draining=state.time_ms < state.drain_end_ms,
        rescore_pool=describe_pool(state, False),
        audit_pool=describe_pool(state, True),
        slow_stage=find_slow_stage(state),
        are_newcomers_limited=compute_probation_capacity(state) == 0,
    )


def list_steps(state: CellState, query: ListSteps) -> list[StepSummary]:
    return [
        summary for summary in state.batches.step_summaries if summary.version > query.after_version
    ]


def list_workers(state: CellState, query: ListWorkers) -> list[WorkerSummary]:
    all_ids = list(state.workers)
    first_index = bisect_left(all_ids, query.first_worker_id)
    worker_ids = all_ids[first_index : first_index + query.limit]
    return [
        WorkerSummary(
            worker.worker_id,
            worker.public_key,
            worker.name,
            worker.account,
            is_online=bool(worker.session_ids),
            is_banned=worker.ban_index is not None,
            is_throttled=worker.throttle_level > 0,
            probation_remaining=worker.probation_remaining,
            passed_audit_count=worker.passed_audit_count,
            consumed_count=worker.consumed_count,
            release=worker.release,
            ended_runs_consumed_count=worker.ended_runs_consumed_count,
            last_consumed_run_id=worker.last_consumed_run_id,
        )
        for worker in map(state.workers.__getitem__, worker_ids)
    ]


def count_consumed_samples(state: CellState, query: CountConsumedSamples) -> tuple[int, int]:
    account = state.accounts.get(query.account)
    # The `worker_ids` of an account that has moved away are empty.
    workers = (worker for worker in state.workers.values() if worker.account == query.account)
    attributed_count = sum(w.consumed_count + w.ended_runs_consumed_count for w in workers)
    return account.consumed_count if account else 0, attributed_count


def list_bans(state: CellState, query: ListBans) -> list[Ban]:
    return state.bans[query.offset :][: query.limit]


def list_undecided_checks(state: CellState, query: ListUndecidedChecks) -> list[UndecidedChecks]:
    records = state.verification.undecided_checks
    if query.worker_id is not None:
        return [records[query.worker_id]] if query.worker_id in records else []
    return list(records.values())[query.offset :][: query.limit]


def list_accounts(state: CellState, query: ListAccounts) -> list[Account]:
    return list(islice(islice(state.accounts.values(), query.offset, None), query.limit))


def get_leaderboard(state: CellState, query: GetLeaderboard) -> list[Account]:
    return [state.accounts[name] for name in rank_accounts(state)[: query.limit]]


def _are_samples_skipped(state: CellState) -> bool:
    lag_counts = [summary.lag_counts for summary in state.batches.step_summaries[-1:]]
    has_samples = state.batches.complete_sample_count + state.state_counts[SampleState.CLAIMED] > 0
    return has_samples and not any(map(any, [*lag_counts, state.batches.step.lag_counts]))


def _describe_open_step(state: CellState) -> StepProgress:
    taken_count = sum(state.batches.step.lag_counts) + state.state_counts[SampleState.CLAIMED]
    return StepProgress(
        elapsed_ms=state.time_ms - state.batches.step.started_at_ms,
        usual_duration_ms=state.scheduling.step_duration_ms,
        available_count=taken_count + state.batches.complete_sample_count,
        needed_count=state.settings.min_batch_samples,
        admission_block=find_admission_block(state),
        ready_session_count=sum(
            count
            for version, count in count_sessions_by_version(state).items()
            if version in list_leasable_versions(state)
        ),
    )
