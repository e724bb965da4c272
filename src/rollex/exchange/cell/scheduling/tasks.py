"""Tasks and their groups.

A task is open, held by a lease, won by an acknowledged sample, or finished: consumed or closed.
It keeps its seed however often it is reopened, so abandoning a lease never redraws a result.
Its last holder may know that seed, and must not choose the next (journal/task-reissue.md).
"""

import heapq
from collections.abc import Iterable, Iterator

from rollex.exchange.cell.scheduling.problems import ProblemWeights
from rollex.exchange.cell.scheduling.state import Group, Session
from rollex.exchange.cell.state import CellState, get_run
from rollex.protocol.samples import GroupStatistics, Sample

_REPORTED_CLOSED_TASKS = 100
_MIN_FAILED_ACCOUNTS = 3
_MAX_REISSUE_DELAY_MS = 5_000
# The bound on the reissue delay falls by at most 1 ms in this time.
_REISSUE_BOUND_DECAY_MS = 10


def open_group(state: CellState, lacks_tools: bool = False) -> Group:
    """A group owns `settings.group_size` task IDs. A smaller one uses the first of them.

    With `lacks_tools`, which requires `has_sets_without_tools`, it is of such a set.
    """
    group_id = state.scheduling.next_group_id
    state.scheduling.next_group_id += 1
    template, first_task_id = state.group_template, group_id * state.settings.group_size
    size = template.task_count or state.settings.group_size
    task_ids = list(range(first_task_id, first_task_id + size))
    problem_index, set_index = _draw_problem(state, group_id, state.problem_weights, lacks_tools)
    sets = get_run(state).problem_sets
    group = state.scheduling.groups[group_id] = Group(
        group_id,
        problem_index,
        task_ids,
        opened_at_ms=state.time_ms,
        expected_token_count=state.scheduling.problem_token_counts.get(problem_index, 0),
        unfinished_count=size,
        statistics=GroupStatistics(),
        holder_ids=[0] * size,
        sampling=template.sampling,
        encoded_environment=template.encoded_environments[set_index],
        held_out_set_name=sets[set_index].name if sets and sets[set_index].is_held_out else None,
    )
    state.scheduling.unfinished_task_count += size
    state.batches.waiting_group_flags.append(0)
    state.scheduling.open_group_ids[group_id] = None
    return group


def has_sets_without_tools(state: CellState) -> bool:
    """Held-out sets do not count: drawn alone, they would fill the task limit."""
    run = get_run(state)
    if not run.problem_sets:
        return False
    pairs = zip(run.problem_sets, _list_weights_without_tools(state), strict=True)
    set_weights = [0.0 if each.is_held_out else weight for each, weight in pairs]
    return state.problem_weights.choose_set(run, set_weights, 0) is not None


def can_run_group(state: CellState, session: Session, group: Group) -> bool:
    return not (session.lacks_tools and get_run(state).needs_tools(group.problem_index))


def is_task_open(state: CellState, task_id: int) -> bool:
    group = state.scheduling.groups.get(task_id // state.settings.group_size)
    return group is not None and task_id in group.open_task_ids


def find_task_holder(state: CellState, task_id: int) -> Sample | None:
    """Return the sample whose lease holds the task, if there is one."""
    group_id, task_index = divmod(task_id, state.settings.group_size)
    group = state.scheduling.groups.get(group_id)
    sample = None if group is None else state.samples.get(group.holder_ids[task_index])
    return sample if sample is not None and sample.session_id else None


def take_open_task(state: CellState, group: Group, task_id: int, sample_id: int) -> None:
    group.holder_ids[task_id % state.settings.group_size] = sample_id
    if len(group.open_task_ids) > 1:
        group.open_task_ids.remove(task_id)
    else:
        _remove_open_task(state, group, task_id)


def reopen_task(state: CellState, task_id: int, worker_id: int, failure_weight: float) -> None:
    """Offer the task from a secret time on, unless it or its problem has failed too often."""
    group = state.get_group(task_id)
    group.open_task_ids.append(task_id)
    if failure_weight:
        group.failure_counts[task_id] = group.failure_counts.get(task_id, 0.0) + failure_weight
    if _is_problem_faulty(state, group):
        _close_tasks(state, group, list(group.open_task_ids))
        return
    if failure_weight and group.failure_counts[task_id] >= state.settings.max_attempts:
        _close_tasks(state, group, [task_id])
        return
    # Otherwise a worker with one slot would wait for other workers before each task's each attempt.
    is_waiting = group.group_id in state.scheduling.reopened_group_ids
    if not (is_waiting and failure_weight >= 1):
        group.opened_at_ms = state.time_ms + _draw_reissue_delay_ms(state, group, task_id)
        state.scheduling.offered_group_ids.pop(group.group_id, None)
        heapq.heappush(state.scheduling.offer_times, (group.opened_at_ms, group.group_id))
    group.avoided_worker_id = worker_id
    state.scheduling.open_group_ids.pop(group.group_id, None)
    state.scheduling.reopened_group_ids[group.group_id] = None


def list_offered_group_ids(state: CellState) -> Iterable[int]:
    """Return the reopened groups that a demand sees. Those that still wait hide none of them."""
    scheduling = state.scheduling
    while scheduling.offer_times and scheduling.offer_times[0][0] <= state.time_ms:
        offer_time_ms, group_id = heapq.heappop(scheduling.offer_times)
        is_reopened = group_id in scheduling.reopened_group_ids
        if is_reopened and scheduling.groups[group_id].opened_at_ms == offer_time_ms:
            scheduling.offered_group_ids[group_id] = None
    if scheduling.online_worker_count > 1:
        return scheduling.offered_group_ids
    return scheduling.reopened_group_ids


def rebuild_offer_times(state: CellState) -> None:
    """Derive `offer_times` from the reopened groups."""
    scheduling = state.scheduling
    scheduling.offered_group_ids = {}
    scheduling.offer_times = sorted(
        (scheduling.groups[group_id].opened_at_ms, group_id)
        for group_id in scheduling.reopened_group_ids
    )


def finish_tasks(state: CellState, group: Group, count: int) -> None:
    state.scheduling.unfinished_task_count -= count
    group.unfinished_count -= count
    update_completeness(state, group)
    if group.unfinished_count == 0:
        del state.scheduling.groups[group.group_id]


def update_completeness(state: CellState, group: Group) -> None:
    """Keep `complete_groups` and the flag true for `group`, without changing its position."""
    batches, count, group_id = state.batches, len(group.verified_ids), group.group_id
    is_waiting = count > 0
    if count and count + group.claimed_count == group.unfinished_count:
        is_waiting = False
        batches.complete_sample_count += count - batches.complete_groups.get(group_id, 0)
        batches.complete_groups[group_id] = count
    elif group_id in batches.complete_groups:
        batches.complete_sample_count -= batches.complete_groups.pop(group_id)
    batches.waiting_group_flags[group_id - batches.first_flagged_group_id] = is_waiting


def iterate_waiting_groups(state: CellState) -> Iterator[Group]:
    """Yield the incomplete groups that have a verified sample, oldest first."""
    index = -1
    while (index := state.batches.waiting_group_flags.find(1, index + 1)) >= 0:
        yield state.scheduling.groups[state.batches.first_flagged_group_id + index]


def trim_group_flags(state: CellState) -> None:
    """Drop the flags before the oldest unfinished group's."""
    first_id = next(iter(state.scheduling.groups), state.scheduling.next_group_id)
    del state.batches.waiting_group_flags[: first_id - state.batches.first_flagged_group_id]
    state.batches.first_flagged_group_id = first_id


def renew_reissue_delay_bound(state: CellState) -> None:
    """A burst of instant deliveries takes `mean_sample_ms` to 0, so the bound decays by time."""
    decay_ms = round(_REISSUE_BOUND_DECAY_MS * _compute_reissue_delay_bound_ms(state))
    state.scheduling.reissue_bound_zero_at_ms = state.time_ms + decay_ms


def _compute_reissue_delay_bound_ms(state: CellState) -> float:
    """Within the mean duration of a lease, about every slot of the fleet asks for another."""
    decayed_ms = (
        state.scheduling.reissue_bound_zero_at_ms - state.time_ms
    ) / _REISSUE_BOUND_DECAY_MS
    return min(
        max(state.scheduling.mean_sample_ms, decayed_ms),
        state.scheduling.step_duration_ms,
        _MAX_REISSUE_DELAY_MS,
    )


def _draw_reissue_delay_ms(state: CellState, group: Group, task_id: int) -> int:
    holder_id = group.holder_ids[task_id % state.settings.group_size]
    draw = state.draw_uniform(b"reissue", task_id, holder_id)
    return int(_compute_reissue_delay_bound_ms(state) * draw)


def _list_weights_without_tools(state: CellState) -> tuple[float, ...]:
    pairs = zip(get_run(state).problem_sets, state.group_template.set_weights, strict=True)
    return tuple(0.0 if each.needs_tools else weight for each, weight in pairs)


def _draw_problem(
    state: CellState, group_id: int, weights: ProblemWeights, lacks_tools: bool = False
) -> tuple[int, int]:
    """Return the indexes of a problem and of its set."""
    run, draw = get_run(state), state.draw_integer(b"problem", group_id)
    if not (run.problem_sets or weights.nodes):
        return draw % run.problem_count, 0
    set_weights = (
        _list_weights_without_tools(state) if lacks_tools else state.group_template.set_weights
    )
    set_index = weights.choose_set(run, set_weights, state.draw_integer(b"set", group_id))
    if set_index is None:
        # Every weight is 0, which the root refuses but a state of 0.5.0 can hold.
        return _draw_problem(state, group_id, ProblemWeights())
    return weights.choose_problem(run.list_set_ranges()[set_index], draw), set_index


def _remove_open_task(state: CellState, group: Group, task_id: int) -> None:
    group.open_task_ids.remove(task_id)
    if not group.open_task_ids:
        state.scheduling.open_group_ids.pop(group.group_id, None)
        state.scheduling.reopened_group_ids.pop(group.group_id, None)
        state.scheduling.offered_group_ids.pop(group.group_id, None)


def _is_problem_faulty(state: CellState, group: Group) -> bool:
    """Return whether many accounts have failed on a problem that has never given a sample."""
    return (
        len(group.failed_accounts) >= max(state.settings.max_attempts, _MIN_FAILED_ACCOUNTS)
        and group.problem_index not in state.scheduling.problem_token_counts
    )


def _close_tasks(state: CellState, group: Group, open_task_ids: list[int]) -> None:
    for task_id in open_task_ids:
        _remove_open_task(state, group, task_id)
        state.scheduling.closed_tasks.append((task_id, group.problem_index))
    del state.scheduling.closed_tasks[:-_REPORTED_CLOSED_TASKS]
    state.totals.closed_task_count += len(open_task_ids)
    finish_tasks(state, group, len(open_task_ids))
