"""Tasks and their groups.

A task is open, held by a lease, won by an acknowledged sample, or finished: consumed or closed.
It keeps its seed however often it is reopened, so abandoning a lease never redraws a result.
"""

from rollex.exchange.state import Group, State, Task
from rollex.protocol.samples import GroupStatistics

_REPORTED_CLOSED_TASKS = 100


def open_group(state: State, problem_count: int) -> Group:
    group_id = state.next_group_id
    state.next_group_id += 1
    size = state.settings.group_size
    task_ids = list(range(group_id * size, (group_id + 1) * size))
    problem_index = state.draw_integer(b"problem", group_id) % problem_count
    group = state.groups[group_id] = Group(
        group_id,
        problem_index,
        task_ids,
        opened_at_ms=state.time_ms,
        expected_token_count=state.problem_token_counts.get(problem_index, 0),
        unfinished_count=size,
        statistics=GroupStatistics(),
    )
    for task_id in task_ids:
        state.tasks[task_id] = Task()
    state.open_group_ids[group_id] = None
    return group


def is_task_open(state: State, task_id: int) -> bool:
    task = state.tasks.get(task_id)
    return task is not None and task.holder_id is None and task.winner_id is None


def remove_open_task(state: State, task_id: int) -> None:
    group = state.get_group(task_id)
    group.open_task_ids.remove(task_id)
    if not group.open_task_ids:
        state.open_group_ids.pop(group.group_id, None)
        state.reopened_group_ids.pop(group.group_id, None)


def reopen_task(state: State, task_id: int, worker_id: int, failure_weight: float) -> None:
    """Offer the task ahead of new ones, or close it after `max_attempts` failures."""
    task = state.tasks[task_id]
    group = state.get_group(task_id)
    task.holder_id = task.winner_id = None
    task.failure_count += failure_weight
    if failure_weight and task.failure_count >= state.settings.max_attempts:
        state.totals.closed_task_count += 1
        state.closed_tasks.append((task_id, group.problem_index))
        del state.closed_tasks[:-_REPORTED_CLOSED_TASKS]
        finish_task(state, task_id)
        return
    group.open_task_ids.append(task_id)
    group.opened_at_ms = state.time_ms
    group.avoided_worker_id = worker_id
    state.open_group_ids.pop(group.group_id, None)
    state.reopened_group_ids[group.group_id] = None


def finish_task(state: State, task_id: int) -> None:
    del state.tasks[task_id]
    group = state.get_group(task_id)
    group.unfinished_count -= 1
    update_completeness(state, group)
    if group.unfinished_count == 0:
        del state.groups[group.group_id]


def update_completeness(state: State, group: Group) -> None:
    """Keep `state.complete_groups` true for `group`, without changing its position."""
    count = len(group.verified_ids)
    if count and count + group.claimed_count == group.unfinished_count:
        state.complete_sample_count += count - state.complete_groups.get(group.group_id, 0)
        state.complete_groups[group.group_id] = count
    else:
        state.complete_sample_count -= state.complete_groups.pop(group.group_id, 0)
