"""Decides whom the peers serve, and with how many sources. See journal/scarce-bandwidth.md."""

import heapq
import math
from collections.abc import Collection

from rollex.protocol.swarm import MAX_SOURCE_COUNT
from rollex.weights.swarm.member import Member, Reach
from rollex.weights.swarm.pieces import HORIZON_VERSION_COUNT, Catalog

_MIN_SOURCE_COUNT, _MAX_USUAL_SOURCE_COUNT = 3, 12
# In a small mesh, members get more sources, up to this many links in all.
_SMALL_MESH_LINK_COUNT = 400
# The share of an offered rate that a mesh can turn into whole files. An uploader on standby has
# fewer pieces to offer, and must first download each.
_USABLE_SHARE, _STANDBY_USABLE_SHARE = 0.97, 0.75
# With scarce bandwidth, a source gets about this many receivers that are worth its bytes.
_RECEIVERS_PER_SOURCE = 12
# The sources of a worker that is not: one that uploads still forwards pieces.
_STANDBY_SOURCE_COUNT, _FORWARDER_SOURCE_COUNT = 1, 8
# One join is expedited for each this many sources.
_SOURCES_PER_JOIN = 200
# A machine that has joined stays much longer than the horizon of ranks.
_JOIN_VALUE_FACTOR = 2.0
# A join that is slow, or that stalls, yields to others after this many versions.
_JOIN_TURN_VERSION_COUNT = 16
# By a receiver's reach, that of the sources which it can use, those with the fewest uses first.
_USABLE_REACHES = {
    Reach.OPEN_PORT: (Reach.OUTBOUND_ONLY, Reach.PUNCHABLE, Reach.OPEN_PORT),
    Reach.PUNCHABLE: (Reach.PUNCHABLE, Reach.OPEN_PORT),
    Reach.OUTBOUND_ONLY: (Reach.OPEN_PORT,),
}


def count_usual_sources(member: Member, member_count: int) -> int:
    """A machine with many slots gets more sources, so that it completes a file sooner."""
    count = _MIN_SOURCE_COUNT + member.slot_count.bit_length()
    return min(max(count, _SMALL_MESH_LINK_COUNT // max(1, member_count)), _MAX_USUAL_SOURCE_COUNT)


def choose_expedited_joins(
    members: Collection[Member], catalog: Catalog, slot_value: float
) -> dict[Member, float]:
    """Return the few joins on which the peers concentrate, and the value of each.

    A join yields nothing until it is complete, so sharing the spare bytes equally wastes them.
    """
    ranks, values = {}, {}
    for member in members:
        artifact = catalog.artifacts.get(member.index_digest or b"")
        # One that cannot punch would take the few open ports from all others that depend on them.
        if artifact is None or artifact.is_step_delta or member.reach is Reach.OUTBOUND_ONLY:
            continue
        value = slot_value * member.reported_slot_count
        values[member] = member.token_value if member.rated_step_count else value
        turn_count = 1 + member.expedited_count // _JOIN_TURN_VERSION_COUNT
        cost = catalog.get_cost(artifact.file.index_digest)
        ranks[member] = -values[member] / cost / turn_count, member.started_at
    source_count = sum(member.upload_bytes_per_s > 0 for member in members)
    join_count = math.ceil(source_count / _SOURCES_PER_JOIN)
    return {
        member: max(member.value, _JOIN_VALUE_FACTOR * values[member])
        for member in heapq.nsmallest(join_count, ranks, key=ranks.__getitem__)
    }


def find_standby_members(
    members: Collection[Member], catalog: Catalog, operator_bytes_per_s: float
) -> set[Member]:
    """Return the members that the supply cannot keep fresh if it serves all in order of rank."""
    estimate = _find_unserved_members(members, catalog, operator_bytes_per_s, set())
    return estimate and _find_unserved_members(members, catalog, operator_bytes_per_s, estimate)


def _find_unserved_members(
    members: Collection[Member],
    catalog: Catalog,
    operator_bytes_per_s: float,
    stale_members: set[Member],
) -> set[Member]:
    if (newest := catalog.newest_delta) is None:
        return set()
    # By the reach of the sources. The operator has an open port.
    supplies = dict.fromkeys(Reach, 0.0)
    horizon_s = catalog.step_s * HORIZON_VERSION_COUNT
    supplies[Reach.OPEN_PORT] = _USABLE_SHARE * operator_bytes_per_s * horizon_s
    for member in members:
        if member.upload_bytes_per_s:
            share = _STANDBY_USABLE_SHARE if member in stale_members else _USABLE_SHARE
            supplies[member.reach] += share * member.upload_bytes_per_s * horizon_s
    costs = {
        member: catalog.get_cost(member.index_digest or b"")
        or catalog.get_cost(newest.file.index_digest)
        for member in members
    }
    standby_members = set()
    for member in sorted(members, key=lambda member: costs[member] / max(member.link_value, 1e-9)):
        for reach in _USABLE_REACHES[member.reach]:
            if supplies[reach] > 0:
                supplies[reach] -= costs[member]
                break
        else:
            standby_members.add(member)
    if all(member.reach is Reach.OUTBOUND_ONLY for member in standby_members):
        return set()
    return standby_members


def plan_source_counts(
    members: Collection[Member], standby_members: Collection[Member], catalog: Catalog
) -> dict[Member, int]:
    """Return the counts that differ from the usual ones, which is none unless bytes are scarce.

    Bytes that only slow a worker's fall are wasted, so links go to those that the supply can keep
    fresh. A worker that does keep up never loses its links.
    """
    if not standby_members or (newest := catalog.newest_delta) is None:
        return {}
    source_count = sum(member.upload_bytes_per_s > 0 for member in members)
    served_count = max(1, len(members) - len(standby_members))
    min_count = _RECEIVERS_PER_SOURCE * source_count // served_count
    counts = {}
    for member in members:
        is_late = member.held_version < newest.version - 1
        count = count_usual_sources(member, len(members))
        if member not in standby_members:
            counts[member] = min(max(count, min_count) * (1 + is_late), MAX_SOURCE_COUNT)
        elif member.has_open_port:
            # It can use the sources that cannot punch, which are idle otherwise.
            counts[member] = _MAX_USUAL_SOURCE_COUNT
        elif is_late and len(members) * _MAX_USUAL_SOURCE_COUNT > _SMALL_MESH_LINK_COUNT:
            is_uploader = member.upload_bytes_per_s > 0
            counts[member] = _FORWARDER_SOURCE_COUNT if is_uploader else _STANDBY_SOURCE_COUNT
    return counts
