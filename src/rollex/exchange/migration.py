"""Reads the state in the snapshot formats of earlier releases."""

import msgspec
from msgspec import Struct

from rollex.exchange.state import State, increment_count


class _Format1Task(Struct, array_like=True, gc=False):
    holder_id: int | None = None
    winner_id: int | None = None
    failure_count: float = 0.0
    is_winner_late: bool = False


class _Format1Tasks(Struct):
    tasks: dict[int, _Format1Task] = {}


def decode_format_1(body: msgspec.Raw) -> State:
    """Move each task's record into its group, and compute the counters that format 1 lacks."""
    state = msgspec.msgpack.decode(body, type=State)
    tasks = msgspec.msgpack.decode(body, type=_Format1Tasks).tasks
    group_size = state.settings.group_size
    state.unfinished_task_count = len(tasks)
    for group in state.groups.values():
        group.holder_ids = [0] * group_size
    for task_id, task in tasks.items():
        if task_id // group_size not in state.groups:
            raise ValueError(f"task {task_id} has no group")
        group = state.get_group(task_id)
        group.holder_ids[task_id % group_size] = task.holder_id or 0
        if task.failure_count:
            group.failure_counts[task_id] = task.failure_count
        if task.winner_id is not None and task.is_winner_late:
            group.late_winner_ids += (task.winner_id,)

    state.online_worker_count = sum(bool(worker.session_ids) for worker in state.workers)
    for session in state.sessions.values():
        session.last_lease_id = max(session.leases, default=0)
        if session.version is not None:
            increment_count(state.session_counts_by_version, session.version)
    return state
