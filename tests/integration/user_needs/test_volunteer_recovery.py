"""Failures that volunteers met in similar systems, against real gateways. Each names its need."""

import asyncio
import time

import pytest
from aiohttp import web

from rollex.protocol.errors import Reason, UnavailableError
from rollex.protocol.limits import SESSION_TIMEOUT_S
from rollex.protocol.messages import SESSION_PATH, Acknowledged, Commit, Committed, Refusal, Reveal
from rollex.transport.http import serve_http
from rollex.weights.cache.storage import DiskStorage
from rollex.weights.swarm.transport import HttpTransport
from rollex.worker import gateways
from rollex.worker.directory import DirectoryDisk
from rollex.worker.events import IdleReason, LeaseEnd
from rollex.worker.link import RetryAfterError, WebSocketLink
from tests.support.volunteers import open_memory_cluster
from tests.support.weights import LOOPBACK

MONTH_S = 31 * 86_400


@pytest.fixture
async def cluster():
    async with open_memory_cluster() as opened:
        yield opened


class FaultyTransport(HttpTransport):
    """Downloads wait while `is_open` is cleared; the first `truncation_count` are cut short."""

    def __init__(self, truncation_count=0):
        super().__init__()
        self.truncation_count = truncation_count
        self.is_open = asyncio.Event()
        self.is_open.set()

    async def stream_body(self, url, token, priority):
        await self.is_open.wait()
        body = b"".join([data async for data in super().stream_body(url, token, priority)])
        if len(body) > 10_000 and self.truncation_count:
            self.truncation_count -= 1
            body = body[: len(body) // 2]
        yield body


def list_installed_versions(volunteer):
    return [weights.version for (weights,) in volunteer.events["weights_installed"]]


async def test_worker_that_is_behind_says_so_and_jumps_to_the_newest_version(cluster):
    transport = FaultyTransport()
    volunteer = cluster.add_volunteer(transport=transport)
    await volunteer.wait_for_running()
    transport.is_open.clear()
    await cluster.publish_versions(8)
    await volunteer.wait_until(lambda: volunteer.recorder.get_status().newest_version == 8)
    await volunteer.wait_until(lambda: volunteer.events["waiting"][-1] == (IdleReason.NO_WEIGHTS,))
    status = volunteer.recorder.get_status()
    assert (status.activity, status.installed_version) == ("waiting for the weights", 0)
    transport.is_open.set()
    await volunteer.wait_until(lambda: list_installed_versions(volunteer)[-1] == 8)
    await volunteer.submit_samples(2)
    assert volunteer.events["acknowledged"][-1][0].commit.version == 8


async def test_moving_the_date_by_a_month_changes_nothing(cluster, monkeypatch):
    volunteer = cluster.add_volunteer()
    await volunteer.wait_for_running()
    real_time = time.time
    for offset_s in (MONTH_S, -MONTH_S, 0):
        monkeypatch.setattr(time, "time", lambda offset_s=offset_s: real_time() + offset_s)
        await volunteer.submit_samples(2)
    assert not volunteer.events["lease_ended"]
    assert not volunteer.events["disconnected"]


async def test_after_sleep_it_reconnects_and_drops_dead_leases_without_penalty(
    cluster, monkeypatch
):
    monkeypatch.setattr("rollex.worker.demand.HEARTBEAT_INTERVAL_S", 0.2)
    monkeypatch.setattr(gateways, "GRACE_PERIOD_S", 0.5)
    sleeper = cluster.add_volunteer()
    [dead_id] = await sleeper.wait_for_running()
    sleeper.link.silent_urls.update(cluster.urls)
    sleeper.link.is_offline = True
    await sleeper.wait_until(lambda: sleeper.events["disconnected"])
    await cluster.ledger.advance_time(2 * SESSION_TIMEOUT_S)
    # The lost task is offered to a worker without deliveries after at most 10 s.
    await cluster.ledger.advance_time(10)
    await cluster.add_volunteer().submit_samples()

    sleeper.link.silent_urls.clear()
    sleeper.link.is_offline = False
    await sleeper.wait_until(lambda: sleeper.runner.running_ids - {dead_id})
    await sleeper.submit_samples()
    [(lease, cause, _)] = sleeper.events["lease_ended"]
    assert (lease.sample_id, cause) == (dead_id, LeaseEnd.LOST)
    assert not cluster.state.bans
    assert cluster.state.workers[0].throttle_level == 0


@pytest.mark.parametrize("lost_type", [Commit, Reveal, Acknowledged])
async def test_restart_resends_and_gets_the_original_receipt(cluster, tmp_path, lost_type):
    first = cluster.add_volunteer(disk=DirectoryDisk(tmp_path), slot_count=2)
    lost = []

    def lose_message(message):
        return lost.append(message) if isinstance(message, lost_type) else message

    first.link.filter_sent = first.link.filter_received = lose_message
    await first.wait_for_running(2)
    first.permit_batches(2)
    await first.wait_until(lambda: len(lost) >= 2 and len(list(tmp_path.glob("outbox/*"))) == 2)
    await first.kill()
    intact_path, torn_path = sorted((tmp_path / "outbox").iterdir())
    torn_path.write_bytes(torn_path.read_bytes()[:100])

    restarted = cluster.add_volunteer(key=first.key, disk=DirectoryDisk(tmp_path))
    await restarted.wait_for_acknowledged(1)
    assert restarted.events["acknowledged"] == first.events["sample_finished"][:1]
    assert cluster.state.totals.acknowledged_count == (2 if lost_type is Acknowledged else 1)
    assert not intact_path.exists()
    assert not torn_path.exists()


async def test_truncated_weights_are_discarded_now_and_at_the_next_start(cluster, tmp_path):
    transport = FaultyTransport(truncation_count=2)
    first = cluster.add_volunteer(storage=DiskStorage(tmp_path), transport=transport)
    await first.submit_samples()
    assert transport.truncation_count == 0
    expected = first.events["weights_installed"][0][0].buffer[:]
    await first.kill()
    [path] = tmp_path.glob("*.safetensors")
    path.unlink()
    path.write_bytes(expected[:1000])

    restarted = cluster.add_volunteer(storage=DiskStorage(tmp_path))
    await restarted.submit_samples()
    assert path.read_bytes() == expected


async def test_generation_continues_on_the_old_version_during_a_download(cluster):
    transport = FaultyTransport()
    volunteer = cluster.add_volunteer(transport=transport)
    await volunteer.wait_for_running()
    transport.is_open.clear()
    await cluster.publish_versions()
    await volunteer.wait_until(lambda: volunteer.disk.highest_version == 1)
    await volunteer.submit_samples(3)
    assert list_installed_versions(volunteer) == [0]
    transport.is_open.set()
    await volunteer.wait_until(lambda: list_installed_versions(volunteer) == [0, 1])


async def test_refused_worker_probes_with_one_sample_and_recovers_unaided(cluster):
    volunteer = cluster.add_volunteer(batch_size=20)
    await volunteer.wait_for_running(20)
    volunteer.link.filter_received = lambda message: (
        Refusal(Reason.UNAVAILABLE, "planted", message.sample_id, retry_after_s=0.05)
        if isinstance(message, Committed)
        else message
    )
    volunteer.permit_batches()
    await volunteer.wait_until(lambda: len(volunteer.events["refused"]) >= 23)
    assert len(volunteer.link.list_sent(Commit)) < 2 * 20
    assert not volunteer.link.list_sent(Reveal)
    volunteer.link.filter_received = lambda message: message
    await volunteer.wait_for_acknowledged(20)


async def test_reconnection_honours_retry_after_with_jitter(cluster):
    async def refuse_connection(gateway_url):
        raise RetryAfterError("planted", 60)

    volunteers = [cluster.add_volunteer() for _ in range(5)]
    for volunteer in volunteers:
        volunteer.link.connect = refuse_connection
    for volunteer in volunteers:
        await volunteer.wait_until(lambda worker=volunteer: worker.events["disconnected"])
    delays_s = {volunteer.events["disconnected"][0][2] for volunteer in volunteers}
    assert len(delays_s) == 5
    assert min(delays_s) >= 60


async def answer_with_error_page(request):
    return web.Response(status=503, text="<h1>Maintenance</h1>", headers={"Retry-After": "0"})


async def answer_with_portal_page(request):
    return web.Response(text="<h1>Log in</h1>", content_type="text/html")


async def answer_with_foreign_frames(request):
    socket = web.WebSocketResponse()
    await socket.prepare(request)
    await socket.send_bytes(b"\xc1 not MessagePack")
    await socket.receive()
    return socket


@pytest.mark.parametrize(
    ("handler", "detail"),
    [
        (answer_with_error_page, "answered 503"),
        (answer_with_portal_page, "answered 200"),
        (answer_with_foreign_frames, "does not parse"),
    ],
)
async def test_workers_outlast_maintenance_and_error_pages(cluster, handler, detail):
    [url] = cluster.urls
    volunteer = cluster.add_volunteer()
    await volunteer.wait_for_running()
    await cluster.stop_gateway(url)
    app = web.Application()
    app.router.add_get(SESSION_PATH, handler)
    async with serve_http(app, LOOPBACK, int(url.rpartition(":")[2])):
        volunteer.permit_batches()
        await volunteer.wait_until(lambda: detail in volunteer.recorder.get_status().activity)
    await cluster.ledger.advance_time(7 * 60)
    await cluster.start_gateway(url)
    await volunteer.wait_for_acknowledged(1)
    await volunteer.submit_samples()


async def test_reply_that_is_not_http_is_a_connection_error():
    async def send_garbage(reader, writer):
        writer.write(b"\x00\xff garbage\r\n\r\n")
        writer.close()

    link = WebSocketLink()
    async with await asyncio.start_server(send_garbage, LOOPBACK) as server:
        with pytest.raises(UnavailableError, match="HTTP"):
            await link.connect(f"http://{LOOPBACK}:{server.sockets[0].getsockname()[1]}")
    await link.close()
