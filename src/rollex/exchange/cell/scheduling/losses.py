"""Attributes each lost lease to its worker, to its problem or to an outage."""

import re

from rollex.exchange.cell.scheduling.age_outs import has_step_ended_early
from rollex.exchange.cell.scheduling.intake_budget import is_delayed_by_intake
from rollex.exchange.cell.scheduling.placement import are_samples_long
from rollex.exchange.cell.scheduling.shares import get_share, get_supply_count
from rollex.exchange.cell.scheduling.state import Group, LeaseLoss, Share, TaskWorkerPairs
from rollex.exchange.cell.scheduling.throttling import (
    get_fleet_window,
    is_outage,
    is_reliable,
    record_fleet_timeout,
    record_loss,
)
from rollex.exchange.cell.state import CellState, Worker
from rollex.protocol.records import WorkerError
from rollex.protocol.samples import Sample, SampleState

# The share of an attempt that a failure uses up when the worker or an outage explains it.
# Above zero, so that tasks on which every worker fails cannot fill the admission limit for ever.
EXTERNAL_FAILURE_WEIGHT = 1 / 8
# Recent losses that an account with no delivery may attribute to problems or an outage.
_BASE_LOSS_COUNT = 8
_FAILURES_PER_DELIVERY = 4
# The share of recent deliveries that the accounts which have not tried a task need for it to wait
# for them. Smaller ones could not try every faulty task before those fill the admission limit.
_MIN_RETRY_DELIVERY_SHARE = 1 / 4
# Beyond this, probably every problem is faulty, and unthrottled retries would only fill the log.
_MAX_CONSECUTIVE_FAILED_GROUPS = 256
_MAX_WORKER_ERRORS = 16
_VERSIONS_PER_ERROR_HALVING = 16
_NUMBER = re.compile("[0-9]+")


def attribute_loss(state: CellState, sample: Sample, loss: LeaseLoss) -> float:
    """Record the loss, and return how many of the task's attempts it uses up."""
    if loss in (LeaseLoss.AGED_OUT, LeaseLoss.OVERDUE) and is_delayed_by_intake(state, sample):
        return 0.0
    if loss is LeaseLoss.AGED_OUT and has_step_ended_early(state, sample):
        return 0.0
    worker = state.workers[sample.worker_id]
    share = get_share(state, worker)
    is_exempt = loss.is_reported_failure and _record_failure(state, worker, sample)
    share.loss_count += not is_exempt
    is_too_long = loss is LeaseLoss.AGED_OUT and are_samples_long(state)
    if is_too_long and worker.acknowledged_count and _can_blame_problem(share, sample):
        # The task is too long, and a retry would age out too (journal/placement.md).
        if sample.state < SampleState.ACKNOWLEDGED:
            state.get_group(sample.task_id).age_outs += ((sample.task_id, worker.worker_id),)
        return state.settings.max_attempts
    # Otherwise withholders and new keys could delete tasks by using up their attempts.
    is_credible = worker.acknowledged_count > 0 and is_reliable(worker)
    is_credible &= loss is not LeaseLoss.EXCEEDED_MEMORY
    if loss.is_timeout and _is_explained_by_outage(state, share):
        is_credible = False
    elif is_exempt or (loss.is_reported_failure and _can_blame_problem(share, sample)):
        group = state.get_group(sample.task_id)
        group.reported_failures += ((sample.task_id, worker.worker_id),)
        if is_credible and worker.account not in group.failed_accounts:
            group.failed_accounts += (worker.account,)
    else:
        record_loss(state, worker, is_age_out=loss is LeaseLoss.AGED_OUT)
    if not loss.is_task_failure:
        return 0.0
    return 1.0 if is_credible else EXTERNAL_FAILURE_WEIGHT


def limit_failure_weight(state: CellState, sample: Sample, failure_weight: float) -> float:
    """Record the account's failure, and return the part of `failure_weight` that counts.

    While other accounts can retry the task, an account's first failure counts for at most half of
    the attempts, and its later ones as if it had caused them.
    """
    if not failure_weight:
        return failure_weight
    accounts_by_task = state.get_group(sample.task_id).failed_accounts_by_task
    account = state.workers[sample.worker_id].account
    accounts = accounts_by_task.get(sample.task_id, ())
    max_weight = EXTERNAL_FAILURE_WEIGHT
    if account not in accounts:
        accounts = accounts_by_task[sample.task_id] = (*accounts, account)
        max_weight = state.settings.max_attempts / 2
    return min(failure_weight, max_weight) if _can_others_retry(state, accounts) else failure_weight


def list_retryable_tasks(state: CellState, group: Group, account: str) -> list[int]:
    """Return the open tasks of `group`, except those that `account` leaves to other accounts."""
    return [
        task_id
        for task_id in group.open_task_ids
        if account not in (accounts := group.failed_accounts_by_task.get(task_id, ()))
        or not _can_others_retry(state, accounts)
    ]


def settle_reported_failures(state: CellState, group: Group, task_id: int) -> None:
    """Count the failures of a task against the workers, now that a sample has won it."""

    def settle(failures: TaskWorkerPairs, *, is_age_out: bool) -> TaskWorkerPairs:
        for failed_task_id, worker_id in failures:
            if failed_task_id == task_id:
                record_loss(state, state.workers[worker_id], is_age_out=is_age_out)
        return tuple(failure for failure in failures if failure[0] != task_id)

    group.age_outs = settle(group.age_outs, is_age_out=True)
    group.reported_failures = settle(group.reported_failures, is_age_out=False)


def record_worker_error(state: CellState, detail: str) -> None:
    """Count `detail` with the errors that differ from it only in their numbers."""
    errors, pattern = state.scheduling.worker_errors, _NUMBER.sub("0", detail)
    if pattern not in errors and len(errors) >= _MAX_WORKER_ERRORS:
        del errors[min(errors, key=lambda key: errors[key].count)]
    error = errors.setdefault(pattern, WorkerError(detail, 0, 0))
    error.count += 1
    error.time_ms = state.time_ms


def decay_worker_errors(state: CellState) -> None:
    """Call for each version. While training is stopped, the errors that explain it remain."""
    if state.version % _VERSIONS_PER_ERROR_HALVING == 0:
        for error in state.scheduling.worker_errors.values():
            error.count //= 2
        state.scheduling.worker_errors = {
            key: error for key, error in state.scheduling.worker_errors.items() if error.count
        }


def _is_explained_by_outage(state: CellState, share: Share) -> bool:
    """An account's timeouts indicate an outage only up to its share of the fleet's deliveries."""
    excess_count = share.loss_count - _BASE_LOSS_COUNT
    if (
        excess_count * state.scheduling.fleet_delivery_count
        <= share.delivery_count * get_fleet_window(state)
    ):
        record_fleet_timeout(state)
    return is_outage(state)


def _can_blame_problem(share: Share, sample: Sample) -> bool:
    max_count = _BASE_LOSS_COUNT + _FAILURES_PER_DELIVERY * share.delivery_count
    return sample.repeated_sample_id is None and share.loss_count <= max_count


def _record_failure(state: CellState, worker: Worker, sample: Sample) -> bool:
    """Return whether the failure is attributed to the problem without the bound of the share.

    An account in a small fleet gets most tasks of a faulty group, and each several times. And
    throttling one that supplies nearly all samples would only stop the run.
    """
    if sample.repeated_sample_id is not None:
        return False
    accounts_by_task = state.get_group(sample.task_id).failed_accounts_by_task
    if any(worker.account in accounts for accounts in accounts_by_task.values()):
        return True
    share = state.scheduling.shares[worker.account]
    share.failed_group_count += 1
    return share.failed_group_count <= _MAX_CONSECUTIVE_FAILED_GROUPS and (
        state.scheduling.online_worker_count == 1
        or (worker.acknowledged_count > 0 and not _can_others_retry(state, (worker.account,)))
    )


def _can_others_retry(state: CellState, failed_accounts: tuple[str, ...]) -> bool:
    other_count = state.scheduling.fleet_supply_count
    for account in failed_accounts:
        other_count -= get_supply_count(state, state.scheduling.shares[account])
    return other_count > _MIN_RETRY_DELIVERY_SHARE * state.scheduling.fleet_supply_count
