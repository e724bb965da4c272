"""Gives each worker a few random sources, and each source receivers in proportion to its rate."""

import asyncio
import heapq
import itertools
import random
import secrets
import statistics
from collections.abc import Iterable

from prometheus_client import Counter, Gauge

from rollex.protocol.manifests import Artifact
from rollex.protocol.swarm import (
    MAX_RECEIVER_COUNT,
    MAX_SOURCE_COUNT,
    CloseLink,
    OpenLink,
    ReceiverValues,
)
from rollex.weights.swarm.demand import (
    choose_expedited_joins,
    count_usual_sources,
    find_standby_members,
    plan_source_counts,
)
from rollex.weights.swarm.member import MAX_RATE_RATIO, Edge, Member, Reach
from rollex.weights.swarm.pieces import Catalog

# A link is replaced once it has carried nothing of this many deltas in a row.
MAX_IDLE_COUNT = 4
_RETRY_VERSION_COUNT = 8
_HOLDER_COUNT = 6
# For each version. Punches also fail while a gateway or a worker is overloaded.
_PUNCH_RETRY_PROBABILITY = 1 / 16
# Only receivers with an open port can use a source that cannot punch, so they prefer it.
_OUTBOUND_ONLY_WEIGHT = 16.0
_RELIABILITY_SMOOTHING = 0.05
_MIN_RELIABILITY = 0.05
# A link moves to a source whose load would still be lower by this factor.
_MIN_LOAD_RATIO = 1.5
MAX_LINK_BUDGET = 36
_LINK_BUDGET_PER_VERSION = 4
# Few sources have an open port, and those that depend on them come first there.
_DEPENDENT_VALUE_FACTOR = 64.0
# Repairs are batched, and spread out so that they do not delay acknowledgements.
_REPAIR_DELAY_PER_MEMBER_S = 0.0005
_LINKS_PER_BURST = 32
_BURST_INTERVAL_S = 0.02

PEERS = Gauge("rollex_weight_peers", "Workers that offer to upload weights", ["reach"])
PUNCHES = Counter("rollex_weight_punches", "Attempts at hole punching", ["result"])


class _Pool:
    """The sources with one of some kinds of reach, as of one repair."""

    def __init__(self, capacities: dict[Member, float], reaches: Iterable[Reach]) -> None:
        reaches = tuple(reaches)
        self.members = [member for member in capacities if member.reach in reaches]
        self._sums = list(itertools.accumulate(map(capacities.__getitem__, self.members)))
        self.capacity = self._sums[-1] if self._sums else 0.0

    def draw_members(self, count: int) -> list[Member]:
        if len(self.members) <= 2 * count:
            return random.sample(self.members, len(self.members))
        return random.choices(self.members, cum_weights=self._sums, k=count)


class Mesh:
    """Keep `run` running."""

    def __init__(self, catalog: Catalog, operator_bytes_per_s: float) -> None:
        self._catalog = catalog
        self._members: dict[Member, None] = {}
        self._operator_bytes_per_s = operator_bytes_per_s
        # Empty unless bytes are scarce.
        self._source_counts: dict[Member, int] = {}
        # By index digest of a merged delta, the uploaders that have begun to download it.
        self._holders: dict[bytes, dict[Member, None]] = {}
        self._needs_repair = asyncio.Event()
        self._link_count = 0
        self._paused_at_link_count = 0

    async def run(self) -> None:
        while await self._needs_repair.wait():
            await asyncio.sleep(_REPAIR_DELAY_PER_MEMBER_S * len(self._members))
            self._needs_repair.clear()
            await self._repair_links()

    def add_member(self, member: Member, address: tuple[str, int]) -> None:
        member.address, member.link_budget = address, MAX_LINK_BUDGET
        self._members[member] = None
        self._needs_repair.set()

    def remove_member(self, member: Member) -> None:
        member.address = None
        self._members.pop(member, None)
        member.failed_sources.clear()
        for edge in [*member.sources.values(), *member.receivers.values()]:
            self._remove_edge(edge)

    def start_version(self, slot_value: float) -> None:
        """`slot_value` is what one reported slot is typically worth."""
        self._plan_service(slot_value)
        self._holders = {
            digest: {member: None for member in holders if member in self._members}
            for digest, holders in self._holders.items()
            if digest in self._catalog.artifacts
        }
        for member in self._members:
            budget = member.link_budget + _LINK_BUDGET_PER_VERSION
            member.link_budget = min(budget, MAX_LINK_BUDGET)
            if random.random() < _PUNCH_RETRY_PROBABILITY:
                member.forgive_punch_failure()
            failures = member.failed_sources.items()
            member.failed_sources = {source: count - 1 for source, count in failures if count > 1}
        self._needs_repair.set()

    def handle_request(self, member: Member, artifact: Artifact) -> None:
        """Few workers have a merged delta, so one that needs it is linked to some of them."""
        digest = artifact.file.index_digest
        if not artifact.is_merged_delta or member.address is None or member.linked_digest == digest:
            return
        member.linked_digest, holders = digest, self._holders.setdefault(digest, {})
        sources = [source for source in holders if _can_link(source, member)]
        count = min(_HOLDER_COUNT, member.link_budget, MAX_SOURCE_COUNT - len(member.sources))
        for source in heapq.nsmallest(count, sources, key=lambda source: len(source.receivers)):
            self._add_edge(source, member)
        if member.upload_bytes_per_s:
            holders[member] = None

    def handle_link_change(self, receiver: Member, link_id: int, is_open: bool) -> None:
        if (edge := receiver.sources.get(link_id)) is None:
            return
        if edge.is_punched and not edge.is_open:
            PUNCHES.labels("connected" if is_open else "failed").inc()
            for member in (edge.source, receiver):
                member.punch_success_count += is_open
                member.punch_failure_count += not is_open
        if is_open:
            edge.is_open = True
            return
        if edge.is_open or not edge.is_punched:
            _update_reliability(edge.source, False)
        self._reject_source(edge)

    def handle_delivery(self, receiver: Member, byte_counts: dict[int, int]) -> None:
        """Judge the sources of `receiver`, which has completed a delta."""
        for edge in [edge for edge in receiver.sources.values() if edge.is_open]:
            is_useful = byte_counts.get(edge.link_id, 0) > 0
            edge.idle_count = 0 if is_useful else edge.idle_count + 1
            _update_reliability(edge.source, is_useful)
            if edge.idle_count >= MAX_IDLE_COUNT:
                self._reject_source(edge)

    def _plan_service(self, slot_value: float) -> None:
        members, catalog = self._members, self._catalog
        join_values = choose_expedited_joins(members, catalog, slot_value)
        for member in members:
            member.join_value = join_values.get(member, 0.0)
            member.expedited_count += member in join_values
        standby_members = find_standby_members(members, catalog, self._operator_bytes_per_s)
        for member in members:
            member.is_standby = member in standby_members
        self._source_counts = plan_source_counts(members, standby_members, catalog)

    async def _repair_links(self) -> None:
        for receiver in list(self._source_counts):
            # The slack keeps the links to the holders of a merged delta, and avoids oscillation.
            excess_count = len(receiver.sources) - 2 * self._count_sources(receiver)
            for edge in list(receiver.sources.values())[: max(0, excess_count)]:
                self._remove_edge(edge)
        capacities = self._compute_capacities()
        # With thousands of members, each pass over them holds the event loop for milliseconds.
        await asyncio.sleep(0)
        weights = {
            member: capacity * (_OUTBOUND_ONLY_WEIGHT if member.reach is Reach.OUTBOUND_ONLY else 1)
            for member, capacity in capacities.items()
        }
        pools = {
            Reach.OPEN_PORT: _Pool(weights if self._source_counts else capacities, Reach),
            Reach.PUNCHABLE: _Pool(capacities, (Reach.OPEN_PORT, Reach.PUNCHABLE)),
            Reach.OUTBOUND_ONLY: _Pool(capacities, (Reach.OPEN_PORT,)),
        }
        await asyncio.sleep(0)
        receivers = [member for member in self._members if self._count_missing_sources(member) > 0]
        for receiver in random.sample(receivers, len(receivers)):
            if (count := self._count_missing_sources(receiver)) > 0:
                drawn = dict.fromkeys(pools[receiver.reach].draw_members(2 * count + 2))
                sources = [source for source in drawn if _can_link(source, receiver)]
                if receiver.join_value:
                    sources.sort(key=lambda source: -capacities[source])
                else:
                    sources.sort(key=lambda each: (len(each.receivers) + 1) / capacities[each])
                for source in sources[:count]:
                    self._add_edge(source, receiver)
                await self._pause_if_due()
        for reach in Reach:
            await asyncio.sleep(0)
            pool = _Pool(capacities, (reach,))
            PEERS.labels(reach.value).set(len(pool.members))
            await self._balance_pool(pool, capacities)

    async def _balance_pool(self, pool: _Pool, capacities: dict[Member, float]) -> None:
        """Move random links to the sources that have too few, such as those that joined last."""
        edges = [edge for source in pool.members for edge in source.receivers.values()]
        for source in pool.members:
            fair_count = len(edges) * capacities[source] / pool.capacity
            missing_count = int(fair_count / _MIN_LOAD_RATIO) - len(source.receivers)
            if missing_count <= 0:
                continue
            for edge in random.choices(edges, k=min(2 * missing_count, MAX_RECEIVER_COUNT)):
                new_load = (len(source.receivers) + 1) / capacities[source]
                load = len(edge.source.receivers) / capacities[edge.source]
                is_movable = edge.link_id in edge.source.receivers and edge.receiver.link_budget > 0
                is_better = load > _MIN_LOAD_RATIO * new_load
                if is_movable and is_better and _can_link(source, edge.receiver):
                    self._remove_edge(edge)
                    self._add_edge(source, edge.receiver)
                    await self._pause_if_due()

    def _compute_capacities(self) -> dict[Member, float]:
        rates = {
            member: member.upload_bytes_per_s
            for member in self._members
            if member.upload_bytes_per_s
        }
        median_rate = statistics.median_low(rates.values()) if rates else 0.0
        # A source that only forwards needs several receivers for each piece.
        min_rate = max(1.0, median_rate / 2 if self._source_counts else 0)
        return {
            member: max(min_rate, min(rate, MAX_RATE_RATIO * median_rate)) * member.reliability
            for member, rate in rates.items()
        }

    def _count_sources(self, member: Member) -> int:
        if member.join_value:
            return MAX_SOURCE_COUNT
        return self._source_counts.get(member) or count_usual_sources(member, len(self._members))

    def _count_missing_sources(self, member: Member) -> int:
        return min(self._count_sources(member) - len(member.sources), member.link_budget)

    async def _pause_if_due(self) -> None:
        if self._link_count >= self._paused_at_link_count + _LINKS_PER_BURST:
            self._paused_at_link_count = self._link_count
            await asyncio.sleep(_BURST_INTERVAL_S)

    def _add_edge(self, source: Member, receiver: Member) -> None:
        self._link_count += 1
        link_id, key = self._link_count, secrets.token_bytes(32)
        edge = Edge(link_id, source, receiver)
        source.receivers[link_id] = receiver.sources[link_id] = edge
        receiver.link_budget -= 1
        # The receiver dials an open port. Otherwise the source dials, and to punch, both do.
        address = None if source.has_open_port else receiver.address
        value, is_standby = _compute_value(edge), receiver.is_standby
        source.send(OpenLink(link_id, key, address, edge.is_punched, value, is_standby))
        address = source.address if source.has_open_port or edge.is_punched else None
        receiver.send(OpenLink(link_id, key, address, edge.is_punched, None))

    def _reject_source(self, edge: Edge) -> None:
        edge.receiver.failed_sources[edge.source] = _RETRY_VERSION_COUNT
        self._remove_edge(edge)

    def _remove_edge(self, edge: Edge) -> None:
        del edge.source.receivers[edge.link_id], edge.receiver.sources[edge.link_id]
        for member in (edge.source, edge.receiver):
            if member.address is not None:
                member.send(CloseLink(edge.link_id))
        self._needs_repair.set()


def send_receiver_values(source: Member) -> None:
    if source.receivers:
        edges = source.receivers.items()
        values = {link_id: _compute_value(edge) for link_id, edge in edges}
        standby_ids = tuple(link_id for link_id, edge in edges if edge.receiver.is_standby)
        source.send(ReceiverValues(values, standby_ids))


def _compute_value(edge: Edge) -> float:
    receiver = edge.receiver
    if edge.source.has_open_port and receiver.is_dependent:
        return _DEPENDENT_VALUE_FACTOR * receiver.link_value
    return receiver.link_value


def _can_link(source: Member, receiver: Member) -> bool:
    reaches = source.reach, receiver.reach
    return (
        source is not receiver
        and None not in (source.address, receiver.address)
        and (Reach.OPEN_PORT in reaches or Reach.OUTBOUND_ONLY not in reaches)
        and len(source.receivers) < MAX_RECEIVER_COUNT
        and source not in receiver.failed_sources
        and not _is_linked(source, receiver)
        # Both ports of a punched connection are fixed, so a pair can have only one.
        and (Reach.OPEN_PORT in reaches or not _is_linked(receiver, source))
    )


def _is_linked(source: Member, receiver: Member) -> bool:
    return any(edge.source is source for edge in receiver.sources.values())


def _update_reliability(source: Member, is_useful: bool) -> None:
    change = _RELIABILITY_SMOOTHING * (is_useful - source.reliability)
    source.reliability = max(_MIN_RELIABILITY, source.reliability + change)
