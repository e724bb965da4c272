"""Decides how many sources each worker gets. See journal/scarce-bandwidth.md."""

from collections.abc import Collection

from rollex.protocol.swarm import MAX_SOURCE_COUNT
from rollex.weights.swarm.member import Member, Reach
from rollex.weights.swarm.pieces import HORIZON_VERSION_COUNT, Catalog

_MIN_SOURCE_COUNT, _MAX_USUAL_SOURCE_COUNT = 3, 12
# In a small mesh, members get more sources, up to this many links in all.
_SMALL_MESH_LINK_COUNT = 400
# The share of the offered rates that a mesh can turn into whole files.
_USABLE_SHARE = 0.85
# With scarce bandwidth, a source gets about this many receivers that are worth its bytes.
_RECEIVERS_PER_SOURCE = 12
# The sources of a worker that is not: one that uploads still forwards pieces.
_STANDBY_SOURCE_COUNT, _FORWARDER_SOURCE_COUNT = 1, 8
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


def plan_source_counts(
    members: Collection[Member], catalog: Catalog, operator_bytes_per_s: float
) -> dict[Member, int]:
    """Return the counts that differ from the usual ones, which is none unless bytes are scarce.

    Bytes that only slow a worker's fall are wasted, so links go to those that the supply can keep
    fresh, in order of rank. A worker that does keep up never loses its links.
    """
    if (newest := catalog.newest_delta) is None:
        return {}
    source_count = sum(member.upload_bytes_per_s > 0 for member in members)
    # By the reach of the sources. The operator has an open port.
    supplies = dict.fromkeys(Reach, 0.0)
    horizon_s = _USABLE_SHARE * catalog.step_s * HORIZON_VERSION_COUNT
    supplies[Reach.OPEN_PORT] = operator_bytes_per_s * horizon_s
    for member in members:
        if member.upload_bytes_per_s:
            supplies[member.reach] += member.upload_bytes_per_s * horizon_s
    costs = {
        member: catalog.get_cost(member.index_digest or b"")
        or catalog.get_cost(newest.file.index_digest)
        for member in members
    }
    served: dict[Member, None] = {}
    for member in sorted(members, key=lambda member: costs[member] / max(member.value, 1e-9)):
        for reach in _USABLE_REACHES[member.reach]:
            if supplies[reach] > 0:
                supplies[reach] -= costs[member]
                served[member] = None
                break
    if all(member in served or member.reach is Reach.OUTBOUND_ONLY for member in members):
        return {}
    served_count = _RECEIVERS_PER_SOURCE * source_count // max(1, len(served))
    counts = {}
    for member in members:
        is_late = member.held_version < newest.version - 1
        count = count_usual_sources(member, len(members))
        if member in served:
            counts[member] = min(max(count, served_count) * (1 + is_late), MAX_SOURCE_COUNT)
        elif member.has_open_port:
            # It can use the sources that cannot punch, which are idle otherwise.
            counts[member] = _MAX_USUAL_SOURCE_COUNT
        elif is_late and len(members) * _MAX_USUAL_SOURCE_COUNT > _SMALL_MESH_LINK_COUNT:
            is_uploader = member.upload_bytes_per_s > 0
            counts[member] = _FORWARDER_SOURCE_COUNT if is_uploader else _STANDBY_SOURCE_COUNT
    return counts
