"""Followers and a gateway's weight service, exchanging chunks over real sockets."""

import asyncio
from collections.abc import AsyncIterator
from pathlib import Path

import pytest
from aiohttp import web

from rollex.gateway.weights import WeightServiceOptions
from rollex.protocol.errors import UnavailableError
from rollex.weights.cache.storage import DiskStorage
from rollex.weights.cache.store import WeightStore
from rollex.weights.swarm import links, prober, tracker
from rollex.weights.swarm.member import Reach
from rollex.weights.swarm.mesh import MAX_IDLE_COUNT
from rollex.weights.swarm.network import PeerNetwork
from rollex.weights.swarm.transport import READ_TIMEOUT_S, HttpTransport
from tests.support.waiting import wait_until
from tests.support.weights import LOOPBACK, Swarm, VersionChain, open_swarm, serve_routes

EGRESS_BYTES_PER_S = 1e6
# A delta has about 6,000 bytes.
SCARCE_BYTES_PER_S = 6000


class Peer(PeerNetwork):
    def __init__(self, upload_bytes_per_s=1e6):
        super().__init__(upload_bytes_per_s, local_host=LOOPBACK)
        self.sent_bytes = 0

    async def send_piece(self, write, data):
        self.sent_bytes += len(data)
        await super().send_piece(write, await self.alter_piece(write, data))

    async def alter_piece(self, write, data):
        return data


class CorruptingPeer(Peer):
    async def alter_piece(self, write, data):
        return bytes(data[:-1]) + bytes([data[-1] ^ 1])


class OverlongPeer(Peer):
    async def alter_piece(self, write, data):
        return bytes(data) + b"!"


class StallingPeer(Peer):
    async def alter_piece(self, write, data):
        return b""


class TricklingPeer(Peer):
    async def alter_piece(self, write, data):
        for offset in range(len(data)):
            await asyncio.sleep(0.2)
            await write(data[offset : offset + 1])
        return b""


class OutboundOnlyPeer(Peer):
    """Its router drops every inbound connection, and prevents hole punching."""

    async def listen(self, create_protocol):
        await super().listen(asyncio.Protocol)

    async def connect(self, address, is_punched, create_protocol):
        if not is_punched:
            await super().connect(address, is_punched, create_protocol)


class PunchablePeer(Peer):
    """Its router drops inbound connections until the worker has begun to punch."""

    has_punched = False

    async def listen(self, create_protocol):
        await super().listen(lambda: create_protocol() if self.has_punched else asyncio.Protocol())

    async def connect(self, address, is_punched, create_protocol):
        self.has_punched |= is_punched
        await asyncio.sleep(0.01)
        await super().connect(address, False, create_protocol)


@pytest.fixture
async def swarm(request) -> AsyncIterator[Swarm]:
    chain = VersionChain()
    await chain.publish_versions()
    rate = getattr(request, "param", EGRESS_BYTES_PER_S)
    options = WeightServiceOptions(egress_bytes_per_s=rate, allow_private_peers=True)
    async with open_swarm(chain, options) as swarm:
        yield swarm


with_scarce_egress = pytest.mark.parametrize("swarm", [SCARCE_BYTES_PER_S], indirect=True)


def is_linked(worker):
    sources = worker.member.sources.values()
    return sources and all(edge.is_open for edge in sources)


async def add_fleet(swarm, peers, directory=None):
    held = swarm.chain.versions[0]
    storages = [directory and DiskStorage(directory / str(index)) for index in range(len(peers))]
    workers = [
        swarm.add_worker(peer, storage=storage, held=held)
        for peer, storage in zip(peers, storages, strict=True)
    ]
    await swarm.wait_for_newest()
    await wait_until(lambda: all(map(is_linked, workers)))
    return workers


async def deliver_versions(swarm, count):
    """Return the bytes of the new deltas."""
    for _ in range(count):
        await swarm.publish_version()
        await swarm.wait_for_newest()
    return sum(artifact.file.size for artifact in swarm.chain.artifacts[-count:])


@with_scarce_egress
async def test_peers_carry_most_of_each_version_over_the_same_links(swarm):
    peers = [Peer(rate) for rate in [1e6] * 5 + [0] * 15]
    workers = await add_fleet(swarm, peers)
    link_ids = {link_id for worker in workers for link_id in worker.member.sources}
    delta_bytes = await deliver_versions(swarm, 2)
    assert sum(peer.sent_bytes for peer in peers[:5]) > 10 * delta_bytes
    assert not any(peer.sent_bytes for peer in peers[5:])
    assert link_ids <= {link_id for worker in workers for link_id in worker.member.sources}
    assert set(swarm.chain.read_counts.values()) == {1}


@with_scarce_egress
async def test_worker_that_cannot_be_dialed_uploads_over_a_reversed_connection(swarm):
    peers = [OutboundOnlyPeer(), *(Peer(0) for _ in range(8))]
    _, *receivers = [swarm.add_worker(peer, held=swarm.chain.versions[0]) for peer in peers]
    await wait_until(lambda: all(map(is_linked, receivers)))
    delta_bytes = await deliver_versions(swarm, 1)
    assert peers[0].sent_bytes > delta_bytes


@with_scarce_egress
async def test_routers_are_punched_or_else_served_by_open_ports(swarm, monkeypatch):
    monkeypatch.setattr(links, "OPEN_TIMEOUT_S", prober.PROBE_TIMEOUT_S)
    # Otherwise a version makes the outbound-only worker punchable again in one run of 16.
    monkeypatch.setattr("rollex.weights.swarm.mesh._PUNCH_RETRY_PROBABILITY", 0)
    peers = [Peer(), OutboundOnlyPeer(), *(PunchablePeer() for _ in range(6))]
    open_port, outbound_only, *punchable = await add_fleet(swarm, peers)
    await deliver_versions(swarm, 1)
    assert outbound_only.member.reach is Reach.OUTBOUND_ONLY
    assert [edge.source for edge in outbound_only.member.sources.values()] == [open_port.member]
    assert all(worker.member.punch_success_count for worker in punchable)
    assert sum(peer.sent_bytes for peer in peers[2:]) > 0


@with_scarce_egress
@pytest.mark.parametrize("fault", [CorruptingPeer, OverlongPeer, StallingPeer, TricklingPeer])
async def test_faulty_peer_with_an_inflated_offer_loses_its_receivers(swarm, fault):
    peers = [fault(1e12), Peer(), Peer(), *(Peer(0) for _ in range(6))]
    faulty, *_ = await add_fleet(swarm, peers)
    await deliver_versions(swarm, MAX_IDLE_COUNT + 1)
    assert peers[0].sent_bytes > 0
    assert faulty.member.receivers == {}


async def test_version_is_announced_while_its_index_cannot_be_read(
    swarm: Swarm, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(tracker, "INDEX_TIMEOUT_S", 0.01)
    swarm.add_worker(held=swarm.chain.versions[0])
    await swarm.wait_for_newest()
    swarm.chain.is_readable.clear()
    await swarm.publish_version()
    swarm.chain.is_readable.set()
    await swarm.wait_for_newest()


async def test_worker_that_the_gateway_drops_as_after_a_ban_gets_nothing_from_peers(swarm):
    banned, *_ = await add_fleet(swarm, [Peer(0), Peer(), Peer()])
    banned.member.send = lambda notice: None
    swarm.tracker.remove_worker(banned.member)
    link_table = banned.follower._source._links
    await wait_until(lambda: all(link.is_closed for link in link_table.list_links()))
    await swarm.publish_version()
    await wait_until(lambda: all(len(worker.installed) == 2 for worker in swarm.workers[1:]))
    assert len(banned.installed) == 1


async def test_worker_that_declines_peers_uses_the_gateway(swarm):
    worker = swarm.add_worker(held=swarm.chain.versions[0])
    await add_fleet(swarm, [Peer(), Peer()])
    await deliver_versions(swarm, 1)
    assert worker.member.address is None


async def test_cold_join_converges_while_versions_keep_coming(swarm: Swarm, tmp_path: Path) -> None:
    await add_fleet(swarm, [Peer(), Peer()])
    worker = swarm.add_worker(Peer(), storage=DiskStorage(tmp_path))
    for _ in range(12):
        await swarm.publish_version()
        await asyncio.sleep(0.01)
    await swarm.wait_for_newest()
    versions = [weights.version for weights in worker.installed]
    assert versions == sorted(set(versions))


@with_scarce_egress
async def test_cold_join_gets_a_snapshot_that_peers_built_from_deltas(swarm, tmp_path):
    peers = [Peer(), Peer()]
    await add_fleet(swarm, peers, tmp_path)
    await swarm.publish_version()
    await swarm.chain.add_snapshot()
    snapshot = swarm.chain.artifacts[-1]
    for _ in range(4):
        await swarm.publish_version(changed_share=0.0)
        await swarm.wait_for_newest()
    swarm.add_worker(Peer(0))
    await swarm.wait_for_newest()
    assert sum(peer.sent_bytes for peer in peers) > snapshot.file.size / 2
    assert swarm.workers[0].follower.store.pin_version(0) is None


@with_scarce_egress
async def test_peer_that_lacks_the_newest_version_serves_its_base(swarm, tmp_path):
    chain, storage = swarm.chain, DiskStorage(tmp_path)
    await WeightStore(chain.source, storage).advance_toward(chain.manifest, 0)
    await swarm.publish_version()
    snapshot, newest_delta = chain.artifacts[0], chain.artifacts[-1]

    class WithholdingTransport(HttpTransport):
        def stream_body(self, url, token, priority):
            if newest_delta.file.index_digest.hex() in url:
                raise UnavailableError("the newest delta is withheld")
            return super().stream_body(url, token, priority)

    peer = Peer()
    swarm.add_worker(peer, transport=WithholdingTransport(), storage=DiskStorage(tmp_path))
    cold_worker = swarm.add_worker(Peer(0))
    await wait_until(lambda: cold_worker.installed)
    assert peer.sent_bytes > snapshot.file.size / 2


@with_scarce_egress
async def test_download_of_a_file_that_leaves_the_manifest_is_abandoned(swarm):
    worker = swarm.add_worker()
    await wait_until(lambda: worker.grants)
    await swarm.chain.publish_versions()
    await swarm.chain.add_snapshot()
    del swarm.chain.artifacts[0]
    digest = swarm.chain.artifacts[-1].file.index_digest
    await swarm.publish_version()
    await wait_until(lambda: worker.grants[-1].index_digest == digest)


async def test_follower_that_is_cancelled_while_its_download_fails_stops(swarm: Swarm) -> None:
    class FailingTransport(HttpTransport):
        def stream_body(self, url, token, priority):
            if not worker.task.cancelling():
                worker.task.cancel()
            raise UnavailableError("the link is down")

    worker = swarm.add_worker(transport=FailingTransport())
    await wait_until(worker.task.cancelled)


async def test_identical_deltas_of_consecutive_versions_are_each_applied(swarm: Swarm) -> None:
    await add_fleet(swarm, [Peer(), Peer(), Peer(0)])
    for _ in range(3):
        await swarm.publish_version(changed_share=0.0)
        await swarm.wait_for_newest()


async def test_reconnecting_abandons_streams_that_died_silently(swarm: Swarm) -> None:
    requests = []

    async def never_answer(request: web.Request) -> web.Response:
        requests.append(request)
        return await asyncio.Future()

    gateway_url = swarm.url
    async with serve_routes([web.get("/{path:.*}", never_answer)]) as swarm.url:
        worker = swarm.add_worker()
        await wait_until(lambda: requests)
        swarm.connect_worker(worker, gateway_url)
        await wait_until(lambda: worker.installed, timeout_s=READ_TIMEOUT_S / 2)


async def test_older_manifest_is_ignored(swarm: Swarm) -> None:
    old_manifest = swarm.chain.manifest
    await swarm.publish_version()
    worker = swarm.add_worker()
    worker.follower.follow_manifest(old_manifest)
    await swarm.wait_for_newest()
    assert worker.installed[-1].version == 1


@pytest.mark.parametrize(
    ("host", "expected"),
    [("127.0.0.1", None), ("10.0.0.1", None), (None, None), ("::ffff:192.88.99.1", "192.88.99.1")],
)
def test_only_public_addresses_join_the_mesh_by_default(host, expected):
    assert prober.Prober(allow_private_peers=False).find_peer_host(host) == expected


async def test_downloads_go_through_the_configured_proxy(
    swarm: Swarm, monkeypatch: pytest.MonkeyPatch
) -> None:
    # A server answers requests in the proxy form, so the gateway can stand in for the proxy.
    async def refuse(request: web.Request) -> web.Response:
        raise web.HTTPForbidden

    for name in ("no_proxy", "NO_PROXY", "HTTP_PROXY"):
        monkeypatch.delenv(name, raising=False)
    monkeypatch.setenv("http_proxy", swarm.url)
    async with serve_routes([web.get("/{path:.*}", refuse)]) as blocked_url:
        swarm.url = blocked_url
        worker = swarm.add_worker(Peer())
        await swarm.wait_for_newest()
    assert worker.member.upload_bytes_per_s == 0


@with_scarce_egress
async def test_worker_without_weights_is_seeded_with_the_newest_delta(swarm):
    receivers = [swarm.add_worker(Peer(0), held=swarm.chain.versions[0]) for _ in range(4)]
    stale = swarm.add_worker(Peer())
    # Its snapshot never arrives.
    stale.follower._source._request_grant = lambda: None
    await wait_until(lambda: sum(edge.is_open for edge in stale.member.receivers.values()) == 4)
    # Nobody else uploads, so the operator's seeds are its only source.
    await swarm.publish_version()
    digest = swarm.chain.artifacts[-1].file.index_digest
    get_file = stale.follower._source._get_served_file
    await wait_until(lambda: (file := get_file(digest)) and file.present_mask)
    await wait_until(lambda: all(each.installed[-1].version == 1 for each in receivers))
    assert not stale.installed
