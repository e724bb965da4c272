"""Tells a leader that works through a backlog from one that has lost its quorum."""

import asyncio
from collections.abc import Awaitable, Callable

from rollex.ledger.client.replica_protocol import NodeStatus

PROBE_INTERVAL_S = 0.5
MAX_OVERLOAD_WAIT_S = 120.0
# A leader with spare capacity applies an entry within milliseconds.
_MIN_BACKLOG_S = 0.25


def is_overloaded(earlier: NodeStatus, later: NodeStatus) -> bool:
    """Return whether a leader has made progress between two statuses, and has a long backlog."""
    applied_count = later.applied_index - earlier.applied_index
    backlog_count = later.last_index - later.applied_index
    return (
        earlier.role == later.role == "leader"
        and earlier.term == later.term
        and not later.is_root_silent
        and (applied_count > 0 or later.commit_index > earlier.commit_index)
        and backlog_count * (later.uptime_s - earlier.uptime_s) > _MIN_BACKLOG_S * applied_count
    )


async def watch_overload(
    get_leader_status: Callable[[], Awaitable[NodeStatus | None]], report: Callable[[], None]
) -> None:
    """Until cancelled, call `report` after each interval in which the leader was overloaded."""
    earlier = None
    while True:
        await asyncio.sleep(PROBE_INTERVAL_S)
        later = await get_leader_status()
        if earlier and later and is_overloaded(earlier, later):
            report()
        earlier = later
