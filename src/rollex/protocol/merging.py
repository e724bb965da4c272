"""Adds up what the cells report, so that operators see one system."""

from bisect import bisect_right
from collections import Counter
from collections.abc import Sequence
from itertools import chain, zip_longest
from typing import Any, TypeVar

from msgspec import Struct
from msgspec.structs import replace

from rollex.protocol.history import HistoryPoint
from rollex.protocol.queries import PoolStatus, Status
from rollex.protocol.records import Account, StepSummary, Totals, WorkerError
from rollex.protocol.rewards import SignalGap

_Record = TypeVar("_Record", bound=Struct)

_SUMMED_STATUS_FIELDS = (
    *("enrolled_worker_count", "online_worker_count", "banned_worker_count", "ban_count"),
    *("version_spread", "sample_counts", "verifier_count", "rescore_backlog", "audit_backlog"),
    *("pinned_bytes", "retained_bytes", "permanent_bytes", "closed_tasks", "worker_errors"),
    *("voters", "blocked_check_count", "suspected_worker_count", "lost_payload_count"),
)
_SUMMED_STEP_FIELDS = ("token_count", "reward_sum", "zero_signal_count", "split_count")


def merge_statuses(statuses: Sequence[Status]) -> Status:
    """Fields that are not sums or extremes are those of the first status, which is cell 0's."""
    if len(statuses) == 1:
        return statuses[0]
    merged = sum_fields(statuses, _SUMMED_STATUS_FIELDS)
    merged.totals = _merge_totals([status.totals for status in statuses])
    steps = [status.step for status in statuses]
    merged.step = sum_fields(steps, ("available_count", "ready_session_count"))
    merged.max_lag_start_step = max(status.max_lag_start_step for status in statuses)
    merged.are_audits_stalled = any(status.are_audits_stalled for status in statuses)
    merged.rescore_pool = _merge_pools([status.rescore_pool for status in statuses])
    merged.audit_pool = _merge_pools([status.audit_pool for status in statuses])
    merged.are_newcomers_limited = any(status.are_newcomers_limited for status in statuses)
    merged.are_samples_skipped = all(status.are_samples_skipped for status in statuses)
    merged.is_payload_loss_recent = any(status.is_payload_loss_recent for status in statuses)
    merged.slow_stage = next((each.slow_stage for each in statuses if each.slow_stage), None)
    merged.is_draining = any(status.is_draining for status in statuses)
    free_bytes = [status.free_bytes for status in statuses if status.free_bytes is not None]
    merged.free_bytes = min(free_bytes, default=None)
    merged.split_share = _average_shares(statuses, "split_share")
    merged.zero_signal_share = _average_shares(statuses, "zero_signal_share")
    merged.signal_gap = _merge_signal_gaps([status.signal_gap for status in statuses])
    merged.worker_errors = _merge_worker_errors(merged.worker_errors)
    return merged


def merge_accounts(accounts_by_cell: Sequence[Sequence[Account]]) -> list[Account]:
    """Cell 0 has what was imported of an account, and the account's own cell has the rest."""
    merged = {account.name: account for account in accounts_by_cell[0]}
    for account in chain(*accounts_by_cell[1:]):
        imported = merged.get(account.name, account)
        merged[account.name] = replace(
            account,
            trusted_machine_count=imported.trusted_machine_count,
            prior_reputation=imported.prior_reputation,
            # A move does not carry this.
            has_chosen_name=imported.has_chosen_name,
        )
    return list(merged.values())


def merge_steps(steps_by_cell: Sequence[Sequence[StepSummary]]) -> list[StepSummary]:
    """Return cell 0's steps, with the samples of every cell that took part in each."""
    parts = {step.version: [step] for step in steps_by_cell[0]}
    for step in chain(*steps_by_cell[1:]):
        parts.get(step.version, []).append(step)
    return list(map(_merge_step, parts.values()))


def merge_histories(histories: Sequence[Sequence[HistoryPoint]]) -> list[HistoryPoint]:
    """A cell that missed one of cell 0's versions counts with its last reading before it."""
    merged = []
    for version in map(_get_version, histories[0]):
        points = [
            history[end - 1]
            for history in histories
            if (end := bisect_right(history, version, key=_get_version))
        ]
        point = sum_fields(points, ("rescore_backlog", "audit_backlog"))
        point.step = _merge_step([each.step for each in points if each.step.version == version])
        point.totals = _merge_totals([each.totals for each in points])
        merged.append(point)
    return merged


def sum_fields(records: Sequence[_Record], names: Sequence[str]) -> _Record:
    """Return a copy of the first record, with numbers and counters added, and lists joined."""
    sums = {name: _sum_values([getattr(record, name) for record in records]) for name in names}
    return replace(records[0], **sums)


def _merge_pools(pools: Sequence[PoolStatus]) -> PoolStatus:
    return PoolStatus(
        sum(pool.verifier_count for pool in pools), any(pool.is_behind for pool in pools)
    )


def _merge_totals(parts: Sequence[Totals]) -> Totals:
    merged = sum_fields(parts, Totals.__struct_fields__)
    merged.max_observed_lag = max(totals.max_observed_lag for totals in parts)
    merged.max_observed_context_lag = max(totals.max_observed_context_lag for totals in parts)
    merged.max_start_delay = max(totals.max_start_delay for totals in parts)
    return merged


def _merge_step(parts: Sequence[StepSummary]) -> StepSummary:
    merged = sum_fields(parts, _SUMMED_STEP_FIELDS)
    merged.lag_counts = list(map(sum, zip_longest(*(s.lag_counts for s in parts), fillvalue=0)))
    return merged


def _merge_signal_gaps(gaps: Sequence[SignalGap]) -> SignalGap:
    """A signal in any cell ends the gap."""
    merged = sum_fields(gaps, ("sample_count", "length_limited_count", "score_status_counts"))
    merged.step_count = min(gap.step_count for gap in gaps)
    bounds = [each for gap in gaps for each in (gap.min_reward, gap.max_reward) if each is not None]
    merged.min_reward, merged.max_reward = min(bounds, default=None), max(bounds, default=None)
    means = (gap.earlier_mean_reward for gap in sorted(gaps, key=lambda gap: gap.step_count))
    merged.earlier_mean_reward = next((mean for mean in means if mean is not None), None)
    return merged


def _merge_worker_errors(errors: Sequence[WorkerError]) -> list[WorkerError]:
    merged = {error.detail: WorkerError(error.detail, 0, 0) for error in errors}
    for error in errors:
        total = merged[error.detail]
        total.count, total.time_ms = total.count + error.count, max(total.time_ms, error.time_ms)
    return sorted(merged.values(), key=lambda error: -error.count)


def _get_version(point: HistoryPoint) -> int:
    return point.step.version


def _sum_values(values: list[Any]) -> Any:
    if isinstance(values[0], dict):
        counts: Counter[Any] = Counter()
        for value in values:
            counts.update(value)
        return dict(counts)
    return sum(values[1:], values[0])


def _average_shares(statuses: Sequence[Status], name: str) -> float | None:
    """Weigh each cell by the samples that it has supplied."""
    pairs = [(getattr(status, name), status.sample_counts["consumed"]) for status in statuses]
    count = sum(weight for share, weight in pairs if share is not None)
    return sum((share or 0) * weight for share, weight in pairs) / count if count else None
