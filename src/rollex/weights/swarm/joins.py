"""Reserves a part of the operator's egress for joins, in order of arrival and whatever their rank.

A join starts with a request for a snapshot or a merged delta, and ends with fresh weights.
"""

import itertools
import math
from collections.abc import Iterable
from dataclasses import dataclass

from rollex.weights.swarm.member import Member
from rollex.weights.swarm.pieces import Catalog

# Retention assumes one step delta per step, and the second one lets a join catch up.
_RESERVED_DELTAS_PER_STEP = 2
# A larger share leaves a small egress too little for the first copies of each delta.
_MIN_RESERVED_SHARE, _MAX_RESERVED_SHARE = 0.1, 0.2
# A join loses its position after this many times its route's bytes, so it cannot block the queue.
_MAX_ROUTE_COUNT = 4
# The deltas that are added to a short route, since they appear while it is downloaded.
_LATER_DELTA_COUNT = 8
# How much time that was spent waiting for a free root is made up for.
_MAX_CATCH_UP_S = 1.0
_MAX_JOIN_COUNT = 100_000


@dataclass(slots=True)
class _Join:
    position: int
    remaining_bytes: float


class JoinQueue:
    def __init__(self, catalog: Catalog, egress_bytes_per_s: float) -> None:
        self._catalog = catalog
        self._egress_bytes_per_s = egress_bytes_per_s
        # By worker ID, so that a position lasts across reconnections.
        self._joins: dict[int, _Join] = {}
        self._positions = itertools.count()
        self._due_at = -math.inf

    def add_join(self, member: Member, index_digest: bytes) -> None:
        if member.worker_id not in self._joins:
            route_bytes = self._catalog.get_route_bytes(index_digest)
            route_bytes += _LATER_DELTA_COUNT * self._catalog.median_delta_bytes
            max_bytes = _MAX_ROUTE_COUNT * route_bytes
            self._joins[member.worker_id] = _Join(next(self._positions), max_bytes)
            if len(self._joins) > _MAX_JOIN_COUNT:
                del self._joins[next(iter(self._joins))]

    def remove_join(self, member: Member) -> None:
        self._joins.pop(member.worker_id, None)

    def find_due_member(self, candidates: Iterable[Member], now: float) -> Member | None:
        """Return the earliest join of `candidates`, unless the reserved rate is used up."""
        if now < self._due_at or not self._joins:
            return None
        members = (member for member in candidates if member.worker_id in self._joins)
        return min(members, key=lambda each: self._joins[each.worker_id].position, default=None)

    def charge_bytes(self, member: Member, byte_count: int, now: float) -> None:
        duration_s = byte_count / self._compute_reserved_rate()
        self._due_at = max(self._due_at, now - _MAX_CATCH_UP_S) + duration_s
        join = self._joins[member.worker_id]
        join.remaining_bytes -= byte_count
        if join.remaining_bytes <= 0:
            self.remove_join(member)

    def _compute_reserved_rate(self) -> float:
        step_bytes = self._egress_bytes_per_s * self._catalog.step_s
        reserved_bytes = _RESERVED_DELTAS_PER_STEP * self._catalog.median_delta_bytes
        share = reserved_bytes / step_bytes if step_bytes else 0.0
        return self._egress_bytes_per_s * min(max(share, _MIN_RESERVED_SHARE), _MAX_RESERVED_SHARE)
