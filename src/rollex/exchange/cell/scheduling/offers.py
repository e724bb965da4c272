"""Chooses the tasks that a session gets."""

from collections.abc import Iterable
from itertools import islice

from rollex.exchange.cell.lifecycle import create_sample
from rollex.exchange.cell.scheduling.admission import find_admission_block
from rollex.exchange.cell.scheduling.leases import hold_lease
from rollex.exchange.cell.scheduling.losses import list_retryable_tasks
from rollex.exchange.cell.scheduling.placement import Pool, compute_pool_size
from rollex.exchange.cell.scheduling.reservations import reserve_first_tokens
from rollex.exchange.cell.scheduling.state import Group, Session
from rollex.exchange.cell.scheduling.task_limit import can_open_probe_group, is_step_overdue
from rollex.exchange.cell.scheduling.tasks import (
    can_run_group,
    has_sets_without_tools,
    list_offered_group_ids,
    open_group,
    take_open_task,
)
from rollex.exchange.cell.scheduling.throttling import is_reliable
from rollex.exchange.cell.state import CellState, Worker
from rollex.protocol.samples import Lease

# Groups that one request may pass over as unsuitable.
_MAX_SKIPPED_GROUPS = 16
# After this long with no suitable worker, any worker gets a group.
_MAX_MATCHING_WAIT_MS = 5_000


class Offer:
    """The groups with open tasks, listed once for all demands of an operation.

    Call `prepare` for each demand. The `lease_` methods then append up to `count` leases to
    its `leases`, and return how many are missing.
    """

    __slots__ = (
        *("_available_ms", "_groups", "_is_complete", "_leases", "_limit", "_pool", "_pool_size"),
        *("_session", "_share", "_state", "_token_count", "_version", "_worker", "overdue_groups"),
    )

    def __init__(self, state: CellState) -> None:
        self._state = state
        settings, scheduling = state.settings, state.scheduling
        self._pool_size = compute_pool_size(state)
        # A session gets its even share of a group, so that no group waits on one machine.
        self._share = -(-settings.group_size // (len(scheduling.sessions) or 1))
        self._available_ms = (settings.max_lag + 1) * scheduling.step_duration_ms / 2
        # The reopened groups that no suitable session has taken in time.
        self.overdue_groups: list[Group] = []
        # The other reopened groups that are offered by now, and then the open ones. The rest of a
        # reopened group is already waiting, and aging. With placement, `_pool` has them instead.
        self._groups: list[Group] = []
        self._pool: Pool | None = None
        # How many reopened and open groups the lists cover. 0 if they are out of date.
        self._limit = 0
        # Whether every open group is listed.
        self._is_complete = False

    def prepare(
        self,
        worker: Worker,
        session: Session,
        version: int,
        token_count: int,
        leases: list[Lease],
        count: int,
    ) -> None:
        self._worker, self._session, self._leases = worker, session, leases
        self._version, self._token_count = version, token_count
        if count + _MAX_SKIPPED_GROUPS > self._limit or session.lacks_tools:
            self.list_groups(count)

    def invalidate(self) -> None:
        """Call after a task was reopened."""
        self._limit = 0

    def list_groups(self, count: int) -> None:
        state, scheduling, limit = self._state, self._state.scheduling, count + _MAX_SKIPPED_GROUPS
        reopened = self._select_groups(list_offered_group_ids(state), limit)
        overdue_at_ms = _compute_overdue_time_ms(state)
        self.overdue_groups = [group for group in reopened if group.opened_at_ms <= overdue_at_ms]
        self._groups = [group for group in reopened if group.opened_at_ms > overdue_at_ms]
        self._groups += self._select_groups(scheduling.open_group_ids, limit)
        if self._pool_size:
            self._pool = Pool(scheduling, self._groups)
        self._limit = 0 if self._session.lacks_tools else limit
        self._is_complete = len(scheduling.open_group_ids) <= limit

    def lease_overdue_tasks(self, count: int) -> int:
        for group in self.overdue_groups:
            if count and group.open_task_ids and self._is_suitable(group):
                count -= self._lease_from(group, count)
        return count

    def lease_reopened_tasks(self, count: int) -> int:
        """For a demand that the gateway has drawn."""
        offered_ids = list_offered_group_ids(self._state)
        for group in self._select_groups(offered_ids, count + _MAX_SKIPPED_GROUPS):
            if count and self._is_suitable(group, is_drawn=True):
                count -= self._lease_from(group, count)
        return count

    def lease_open_tasks(self, count: int) -> int:
        state, pool = self._state, self._pool
        if pool is None:
            for group in self._groups[:]:
                if self._is_suitable(group) and not (
                    count := count - self._lease_from(group, count)
                ):
                    break
            return count
        open_ids = state.scheduling.open_group_ids
        while len(open_ids) < self._pool_size and find_admission_block(state) is None:
            self._open_group()
        speed_rank = pool.rank_speed(self._session.tokens_per_ms)
        if count == 1 and pool.groups:
            group = pool.find_best_group(speed_rank)
            if group.avoided_worker_id is None:
                return 1 - self._lease_from(group, 1)
        for group in pool.sort_groups(speed_rank):
            if count and self._is_suitable(group, is_placed=True):
                count -= self._lease_from(group, count)
        return count

    def lease_new_tasks(self, count: int) -> int:
        state = self._state
        while count and not find_admission_block(
            state, has_task_limit=not can_open_probe_group(state, self._session)
        ):
            group = self._open_group()
            # A slow machine leaves a long problem to others, until enough of them are waiting.
            is_pool_full = len(state.scheduling.open_group_ids) > _MAX_SKIPPED_GROUPS
            if is_pool_full or self._is_suitable(group):
                count -= self._lease_from(group, count)
        return count

    def _select_groups(self, group_ids: Iterable[int], limit: int) -> list[Group]:
        """Return the first `limit` groups that the session has the tools for."""
        state, session = self._state, self._session
        groups: Iterable[Group] = map(state.scheduling.groups.__getitem__, group_ids)
        if session.lacks_tools:
            groups = (group for group in groups if can_run_group(state, session, group))
        return [*islice(groups, limit)]

    def _open_group(self) -> Group:
        state = self._state
        group = open_group(state, self._session.lacks_tools)
        self._is_complete &= len(state.scheduling.open_group_ids) <= (self._limit or 2**62)
        if self._is_complete and self._pool is not None:
            self._pool.add_group(group)
        elif self._is_complete:
            self._groups.append(group)
        return group

    def _lease_from(self, group: Group, limit: int) -> int:
        """Return the number of new leases."""
        state, worker, open_ids = self._state, self._worker, group.open_task_ids
        task_ids = open_ids
        if group.failed_accounts_by_task:
            task_ids = list_retryable_tasks(state, group, worker.account) or open_ids
        task_ids = task_ids[: self._share if self._share < limit else limit]
        # A session that gets the task only because no other takes it must not hold up the next.
        is_reopened = group.avoided_worker_id is not None and bool(task_ids)
        if is_reopened and _can_retry_group(state, self._session, group, is_drawn=True):
            state.scheduling.last_retry_at_ms = state.time_ms
        for task_id in task_ids:
            sample = create_sample(state, worker, group, task_id, self._version)
            take_open_task(state, group, task_id, sample.sample_id)
            if is_reopened and self._session.delivery_credit:
                group.credited_retry_ids += (sample.sample_id,)
            hold_lease(state.scheduling, worker, self._session, sample)
            self._leases.append(reserve_first_tokens(state, sample, self._token_count))
        if not open_ids:
            if not self._is_complete or group.avoided_worker_id is not None:
                self._limit = 0
            elif self._pool is not None:
                self._pool.remove_group(group)
            else:
                self._groups = [each for each in self._groups if each is not group]
        return len(task_ids)

    def _is_suitable(
        self, group: Group, *, is_placed: bool = False, is_drawn: bool = False
    ) -> bool:
        """Return whether the session should finish a task of `group` well inside the window."""
        state, session = self._state, self._session
        if group.avoided_worker_id is not None:
            is_overdue = group.opened_at_ms <= _compute_overdue_time_ms(state)
            if is_overdue and (session.delivery_credit or not _is_retry_queue_moving(state)):
                return True
            # Not after a timeout: the worker may still reveal the lost lease's sample.
            if state.scheduling.online_worker_count == 1 and group.reported_failures:
                return True
            if not _can_retry_group(state, session, group, is_drawn):
                return False
        token_budget = session.tokens_per_ms * self._available_ms
        return (
            is_placed
            or token_budget == 0
            or group.expected_token_count <= token_budget
            or group.opened_at_ms <= _compute_overdue_time_ms(state)
        )


def update_unassignable_tasks(state: CellState) -> None:
    """Count the overdue groups that idle sessions may be unable to take, so others replace them.

    A session that can take these does so before it opens others, which bounds their number.
    """
    run, scheduling = state.run, state.scheduling
    # A few slow sessions with delivery credits must not keep a reconnected fleet idle.
    is_reserved = _is_retry_queue_moving(state) and is_step_overdue(state)
    group_ids = set(scheduling.reopened_group_ids if is_reserved else ())
    if run and any(each.needs_tools for each in run.problem_sets) and has_sets_without_tools(state):
        group_ids |= {
            key
            for key in scheduling.open_group_ids | scheduling.reopened_group_ids
            if run.needs_tools(scheduling.groups[key].problem_index)
        }
    overdue_at_ms = _compute_overdue_time_ms(state)
    scheduling.unassignable_task_count = sum(
        group.unfinished_count
        for group in map(scheduling.groups.__getitem__, group_ids)
        if group.opened_at_ms <= overdue_at_ms
    )


def _compute_overdue_time_ms(state: CellState) -> int:
    """A group that has been offered since this time no longer waits for the best session."""
    return state.time_ms - min(_MAX_MATCHING_WAIT_MS, state.scheduling.step_duration_ms)


def _is_retry_queue_moving(state: CellState) -> bool:
    """The overdue groups are then only for sessions that deliver. Others get new tasks."""
    retry_at_ms = state.scheduling.last_retry_at_ms
    return retry_at_ms is not None and retry_at_ms > _compute_overdue_time_ms(state)


def _can_retry_group(state: CellState, session: Session, group: Group, is_drawn: bool) -> bool:
    # Each chance at a reopened task costs a delivery, and the time to use it is unknown.
    if state.time_ms < group.opened_at_ms or not session.delivery_credit:
        return False
    # A demand that gets no new task keeps its credit, so only the gateway's draw is a chance.
    if not is_drawn and find_admission_block(state) is not None:
        return False
    worker = state.workers[session.worker_id]
    if group.avoided_worker_id == session.worker_id or not is_reliable(worker):
        return False
    return not group.failed_accounts_by_task or bool(
        list_retryable_tasks(state, group, worker.account)
    )
