"""Whom a tracker links and in which order it grants the egress, with no sockets."""

import asyncio
import weakref

import pytest
from msgspec.structs import replace

from rollex.protocol import swarm
from rollex.protocol.manifests import StoredFile
from rollex.weights.cache.chunks import ChunkCache
from rollex.weights.swarm.grants import GrantQueue, Root
from rollex.weights.swarm.member import Edge, Member, Reach
from rollex.weights.swarm.pieces import Catalog, count_pieces
from rollex.weights.swarm.prober import Prober
from rollex.weights.swarm.tracker import Tracker
from tests.support.waiting import wait_until
from tests.support.weights import LOOPBACK, VersionChain


class OpenPortProber(Prober):
    async def probe_port(self, address, key):
        return True


class Gateway:
    """Its egress is so slow that a grant is issued only when the one before it ends."""

    def __init__(self):
        self.chain = VersionChain()
        cache = ChunkCache(self.chain.source, 10**6)
        self.tracker = Tracker(cache, [Root("", 1)], OpenPortProber(True))
        self.grants = []

    async def publish_versions(self, count=1):
        for _ in range(count):
            await self.chain.publish_versions()
            await self.tracker.update_manifest(self.chain.manifest)

    def add_member(self, slot_count=1, token_count=0, upload_bytes_per_s=None):
        def receive_notice(notice):
            if isinstance(notice, swarm.DownloadGrant):
                self.grants.append(member)

        member = Member(0, LOOPBACK, receive_notice, slot_count, token_count)
        self.tracker.add_worker(member)
        if upload_bytes_per_s is not None:
            self.tracker.handle_request(member, swarm.PeerOffer(5000, upload_bytes_per_s, b""))
        return member

    def request_version(self, member, version):
        digest = self.chain.artifacts[version].file.index_digest
        self.tracker.handle_request(member, swarm.GrantRequest(digest))

    def serve_requests(self, *requests):
        """Queue (member, version) pairs behind a grant, and return the members in their turns."""
        self.tracker.grants.start_version(3600, [])
        self.grants.clear()
        self.request_version(self.add_member(), -1)
        for request in requests:
            self.request_version(*request)
        for member in self.grants:
            self.tracker.handle_request(member, swarm.GrantEnded(0))
        return self.grants[1:]


@pytest.fixture
async def gateway():
    gateway = Gateway()
    await gateway.publish_versions(30)
    yield gateway
    await gateway.tracker.close()


async def test_delivered_tokens_outrank_reported_slots(gateway):
    idle, boaster = gateway.add_member(), gateway.add_member(slot_count=1024)
    laptop, server = (gateway.add_member(token_count=count) for count in (1000, 3000))
    await gateway.publish_versions()
    members = [idle, boaster, laptop, server]
    assert gateway.serve_requests(*((each, -1) for each in members)) == members[::-1]


async def test_machine_that_is_far_behind_waits_unless_it_is_worth_its_bytes(gateway):
    desktop, laptop, server = (gateway.add_member(token_count=each) for each in (2, 1, 16))
    await gateway.publish_versions()
    order = gateway.serve_requests((desktop, 1), (laptop, -1), (server, 1))
    assert order == [server, laptop, desktop]


async def test_worker_that_takes_many_copies_comes_last(gateway):
    greedy, idle = gateway.add_member(token_count=1000), gateway.add_member()
    await gateway.publish_versions()
    for _ in range(40):
        gateway.serve_requests((greedy, -1))
    assert gateway.serve_requests((greedy, -1), (idle, -1)) == [idle, greedy]


async def test_equal_workers_complete_a_file_one_after_another(gateway):
    members = [gateway.add_member() for _ in range(10)]
    for member in members:
        gateway.request_version(member, 0)
    for _ in range(20):
        member = gateway.grants[-1]
        gateway.tracker.handle_request(member, swarm.GrantEnded(0))
        gateway.request_version(member, 0)
    assert set(gateway.grants) == set(members[:2])


async def test_request_for_an_unlisted_file_gets_no_grant(gateway):
    gateway.tracker.handle_request(gateway.add_member(), swarm.GrantRequest(bytes(32)))
    assert gateway.grants == []


async def test_worker_that_leaves_frees_its_grant_and_its_connection(gateway):
    first, second = gateway.add_member(), gateway.add_member()
    gateway.request_version(first, -1)
    gateway.request_version(second, -1)
    connection = weakref.ref(first.send)
    gateway.tracker.remove_worker(first)
    assert (gateway.grants, connection()) == ([first, second], None)


async def test_sources_get_receivers_by_rate_whenever_they_join(gateway):
    receivers = [gateway.add_member(upload_bytes_per_s=0) for _ in range(200)]
    slow = [gateway.add_member(upload_bytes_per_s=1e6) for _ in range(20)]
    await wait_until(lambda: all(len(each.sources) == 4 for each in receivers + slow))
    fast = [gateway.add_member(upload_bytes_per_s=4e6) for _ in range(20)]

    def count_receivers(sources):
        return sum(len(source.receivers) for source in sources)

    await wait_until(lambda: count_receivers(fast) > count_receivers(slow))


async def test_valuable_worker_gets_more_sources_while_bandwidth_is_scarce(gateway):
    for _ in range(120):
        gateway.add_member(token_count=10, upload_bytes_per_s=1e4)
    server, laptop = (gateway.add_member(1, count, upload_bytes_per_s=0) for count in (1000, 1))
    await wait_until(lambda: len(server.sources) == len(laptop.sources) == 4)
    laptop.has_open_port = False
    await gateway.publish_versions(2)
    # A repair after the first version can link the server before the laptop counts as late.
    await wait_until(lambda: len(laptop.sources) <= 2)
    await wait_until(lambda: len(server.sources) == swarm.MAX_SOURCE_COUNT)
    assert len(laptop.sources) <= 2


async def test_worker_keeps_its_value_while_its_weights_are_stale(gateway):
    server, idle, laptop = (gateway.add_member(token_count=each) for each in (8000, 8000, 1000))
    await gateway.publish_versions()
    for _ in range(12):
        gateway.request_version(server, 1)
        for member in (idle, laptop):
            gateway.request_version(member, -1)
        laptop.token_count = 1000
        gateway.add_member(token_count=100_000)
        await gateway.publish_versions()
    assert server.value > laptop.value
    assert server.value > 10 * idle.value


async def test_reported_slots_count_once_and_only_after_probation(gateway):
    laptop = gateway.add_member(token_count=1000)
    await gateway.publish_versions()
    values = []
    for worker_id, is_on_probation in ((1, True), (2, False), (2, False)):
        member = Member(worker_id, LOOPBACK, lambda _: None, 1024, is_on_probation=is_on_probation)
        gateway.tracker.add_worker(member)
        gateway.request_version(member, 0)
        values.append(member.value)
        gateway.request_version(member, -1)
        for _ in range(3):
            laptop.token_count = 1000
            gateway.request_version(laptop, -1)
            await gateway.publish_versions()
        gateway.tracker.remove_worker(member)
    assert values[0] == 1
    assert values[1] >= 16
    assert values[2] < values[1] / 2


async def test_worker_that_needs_a_merged_delta_is_linked_to_one_that_has_it(gateway):
    members = [gateway.add_member(upload_bytes_per_s=1e6) for _ in range(200)]
    await wait_until(lambda: all(len(member.sources) == 4 for member in members))
    merged = replace(gateway.chain.artifacts[-1], base_version=0, file=StoredFile(bytes(32), 10**4))
    gateway.chain.artifacts.append(merged)
    await gateway.tracker.update_manifest(gateway.chain.manifest)
    for member in members[:2]:
        gateway.request_version(member, -1)
    assert members[0] in {edge.source for edge in members[1].sources.values()}


async def test_worker_whose_punches_failed_tries_again(gateway):
    member = gateway.add_member(upload_bytes_per_s=1e6)
    await wait_until(lambda: member.address)
    member.has_open_port, member.punch_failure_count = False, 50
    assert member.reach is Reach.OUTBOUND_ONLY
    for _ in range(400):
        gateway.tracker._mesh.start_version(1.0)
    assert member.reach is Reach.PUNCHABLE


async def test_repeated_reports_credit_one_copy(gateway):
    source, receiver = (gateway.add_member(upload_bytes_per_s=rate) for rate in (1e6, 0))
    await wait_until(lambda: receiver.sources)
    await gateway.publish_versions()
    digest = gateway.chain.artifacts[-1].file.index_digest
    for _ in range(3):
        report = swarm.FileReceived(digest, dict.fromkeys(receiver.sources, 10**12))
        gateway.tracker.handle_request(receiver, report)
    assert source.copy_count == 1


async def test_worker_that_rejects_every_source_learns_few_addresses(gateway):
    for _ in range(100):
        gateway.add_member(upload_bytes_per_s=1e6)
    member, seen = gateway.add_member(upload_bytes_per_s=0), set()
    await wait_until(lambda: member.sources)
    while member.sources or member.link_budget:
        for link_id, edge in list(member.sources.items()):
            seen.add(edge.source)
            gateway.tracker.handle_request(member, swarm.LinkChanged(link_id, False))
        await asyncio.sleep(0.01)
    assert len(seen) == 36


async def test_workers_beyond_the_supply_are_on_standby_until_it_grows(gateway):
    sources = [gateway.add_member(token_count=10, upload_bytes_per_s=1e4) for _ in range(120)]
    server, laptop = (gateway.add_member(1, count, upload_bytes_per_s=0) for count in (1000, 1))
    await wait_until(lambda: server.sources and laptop.sources)

    def list_standby_flags(receiver):
        flags = []
        for link_id, edge in receiver.sources.items():
            edge.source.send = (notices := []).append
            gateway.tracker.prepare_worker(edge.source)
            flags.append(link_id in notices[-1].standby_link_ids)
        return set(flags)

    await gateway.publish_versions()
    assert (list_standby_flags(server), list_standby_flags(laptop)) == ({False}, {True})
    for source in sources:
        source.upload_bytes_per_s = 1e9
    await gateway.publish_versions()
    assert list_standby_flags(laptop) == {False}


async def test_peers_concentrate_on_one_join_until_its_turn_ends(gateway):
    sources = [gateway.add_member(1, 1000, upload_bytes_per_s=1e6) for _ in range(90)]
    joins = [gateway.add_member(count, upload_bytes_per_s=0) for count in (1, 16, 16)]
    laptop, first_server, second_server = joins
    await wait_until(lambda: all(member.sources for member in sources + joins))
    for member in joins:
        gateway.request_version(member, 0)

    async def list_expedited_joins(version_count):
        for _ in range(version_count):
            for source in sources:
                source.token_count, source.held_version = 1000, gateway.chain.manifest.version
            await gateway.publish_versions()
        return [member for member in joins if member.link_value > member.value]

    assert await list_expedited_joins(1) == [first_server]
    await wait_until(lambda: len(first_server.sources) == swarm.MAX_SOURCE_COUNT)
    assert len(laptop.sources) < len(second_server.sources) < swarm.MAX_SOURCE_COUNT
    assert await list_expedited_joins(15) == [first_server]
    assert await list_expedited_joins(1) == [second_server]


async def test_worker_that_becomes_stale_while_it_waits_is_rated(gateway):
    laptop = gateway.add_member()
    arrival = gateway.add_member(slot_count=8)
    arrival.is_on_probation = False
    gateway.request_version(arrival, -1)
    for _ in range(12):
        laptop.token_count = 1000
        gateway.request_version(laptop, -1)
        await gateway.publish_versions()
    assert arrival.value > laptop.value


def list_seed_grants(gateway, rates):
    """Return the pieces, of 64, that each uploader is granted."""
    delta = gateway.chain.artifacts[-1]
    delta = replace(delta, file=replace(delta.file, size=64 * 1024), min_piece_count=64)
    catalog, grants = Catalog(), []
    catalog.set_manifest(replace(gateway.chain.manifest, artifacts=[delta]))
    assert count_pieces(delta) == 64
    queue = GrantQueue([Root("", 1)], catalog)
    uploaders = [Member(0, LOOPBACK, grants.append, 1, upload_bytes_per_s=rate) for rate in rates]
    for uploader in uploaders:
        uploader.receivers[1] = Edge(1, uploader, uploader)
    queue.start_version(30, uploaders)
    for uploader in uploaders:
        queue.add_forwarder(uploader, delta.file.index_digest)
        queue.end_grant(uploader, swarm.GrantEnded(0))
    queue.close()
    return [range(each.offset // 1024, (each.offset + each.byte_count) // 1024) for each in grants]


@pytest.mark.parametrize("rates", [[1e6] * 20, [1e12] + [1e6] * 19])
async def test_seed_grants_cover_the_delta_with_fewer_uploaders_than_pieces(gateway, rates):
    assert set().union(*list_seed_grants(gateway, rates)) == set(range(64))


async def test_seed_grants_follow_the_rates(gateway):
    fast, slow, *_ = list_seed_grants(gateway, [4e6] + [1e6] * 16)
    assert (len(fast), len(slow)) == (15, 4)
