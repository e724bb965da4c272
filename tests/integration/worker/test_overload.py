"""A worker adds little to the load of a gateway that is already overloaded."""

import asyncio

import pytest

from rollex.gateway.channel import Channel
from rollex.protocol.messages import Commit, Committed, Pong, Reveal
from rollex.worker import gateway_policy, gateways
from rollex.worker.session import Session
from tests.support.volunteers import open_memory_cluster


@pytest.fixture
async def cluster():
    async with open_memory_cluster(gateway_count=2) as opened:
        yield opened


async def test_slow_pongs_raise_the_ping_factor(cluster, monkeypatch):
    send_message, get_ping_factor, factors = Channel.send_message, Session.get_ping_factor, [1]

    def send_with_slow_pongs(channel, message):
        if isinstance(message, Pong):
            delay_s = 5 * gateways.NORMAL_PONG_DELAY_S
            asyncio.get_running_loop().call_later(delay_s, send_message, channel, message)
        elif not isinstance(message, Committed):
            send_message(channel, message)

    def record_ping_factor(session):
        factors.append(get_ping_factor(session))
        return factors[-1]

    # A timeout would raise the factor too.
    monkeypatch.setattr(gateways, "MAX_TIMEOUT_FACTOR", 1)
    monkeypatch.setattr(Session, "get_ping_factor", record_ping_factor)
    monkeypatch.setattr(Channel, "send_message", send_with_slow_pongs)
    volunteer = cluster.add_volunteer()
    volunteer.permit_batches()
    await volunteer.wait_until(lambda: max(factors) > 3)


async def test_stalled_gateway_is_kept_if_it_answers_before_another_one(cluster, monkeypatch):
    volunteer, stalled_channels = cluster.add_volunteer(), []
    await volunteer.wait_for_running()
    volunteer.link.silent_urls = set(cluster.urls) - {volunteer.gateway_url}
    with monkeypatch.context() as patch:
        patch.setattr(Channel, "flush_frames", lambda self: stalled_channels.extend([self]))
        volunteer.permit_batches()
        await volunteer.wait_until(lambda: len(volunteer.link.attempted_urls) == 2)
    for channel in stalled_channels:
        channel.flush_frames()
    await volunteer.wait_for_acknowledged(1)
    assert not volunteer.events["disconnected"]
    assert len(volunteer.events["connected"]) == 1


async def test_payload_is_uploaded_once_while_its_write_is_slow(cluster, monkeypatch):
    put_blobs, is_writable = cluster.stores.put_blobs, asyncio.Event()

    async def put_blobs_when_writable(blobs, **options):
        await is_writable.wait()
        return await put_blobs(blobs, **options)

    monkeypatch.setattr(cluster.stores, "put_blobs", put_blobs_when_writable)
    volunteer = cluster.add_volunteer()
    volunteer.permit_batches()
    await volunteer.wait_until(lambda: len(volunteer.link.list_sent(Commit)) >= 3)
    is_writable.set()
    await volunteer.wait_for_acknowledged(1)
    assert len(volunteer.link.list_sent(Reveal)) == 1


@pytest.mark.usefixtures("long_gateway_timeouts")
async def test_busy_worker_reconnects_only_when_it_has_a_sample(cluster, monkeypatch):
    monkeypatch.setattr(gateway_policy, "HEARTBEAT_INTERVAL_S", 1000)
    volunteer = cluster.add_volunteer()
    await volunteer.wait_for_running()
    await cluster.stop_gateway(volunteer.gateway_url)
    await volunteer.wait_until(lambda: volunteer.events["disconnected"])
    await asyncio.sleep(0.5)
    assert len(volunteer.link.attempted_urls) == 1
    await volunteer.submit_samples()


async def test_busy_worker_reconnects_when_its_heartbeat_is_due(cluster, monkeypatch):
    monkeypatch.setattr(gateway_policy, "HEARTBEAT_INTERVAL_S", 1)
    volunteer = cluster.add_volunteer()
    running_ids = await volunteer.wait_for_running()
    await cluster.stop_gateway(volunteer.gateway_url)
    await volunteer.wait_until(lambda: len(volunteer.events["connected"]) == 2)
    assert await volunteer.wait_for_running() == running_ids
