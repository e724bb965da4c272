"""A worker adds little to the load of a gateway that is already overloaded."""

import asyncio

import pytest

from rollex.gateway.channel import Channel
from rollex.protocol.messages import Commit, Committed, Ping, Pong
from rollex.worker import gateways, submitter
from tests.support.volunteers import open_memory_cluster


@pytest.fixture
async def cluster():
    async with open_memory_cluster(gateway_count=2) as opened:
        yield opened


async def test_slow_pong_makes_pings_rarer_and_the_silence_timeout_longer(cluster, monkeypatch):
    send_message = Channel.send_message
    delays_s = iter([0.6 * gateways.SILENCE_TIMEOUT_S])

    def send_with_slow_pongs(channel, message):
        if isinstance(message, Pong):
            delay_s = next(delays_s, 2 * gateways.SILENCE_TIMEOUT_S)
            asyncio.get_running_loop().call_later(delay_s, send_message, channel, message)
        elif not isinstance(message, Committed):
            send_message(channel, message)

    volunteer = cluster.add_volunteer()
    await volunteer.wait_for_running()
    monkeypatch.setattr(Channel, "send_message", send_with_slow_pongs)
    volunteer.link.sent.clear()
    volunteer.permit_batches()
    await asyncio.sleep(4)
    assert 1 <= len(volunteer.link.list_sent(Ping)) <= 4
    assert not volunteer.events["disconnected"]


async def test_backlog_of_a_long_disconnection_is_delayed_but_a_new_sample_is_not(
    cluster, monkeypatch
):
    monkeypatch.setattr(submitter, "LONG_DISCONNECTION_S", 0)
    monkeypatch.setattr(submitter, "MAX_BACKLOG_DELAY_S", 1e6)
    volunteer = await reconnect_with_backlog(cluster)
    await volunteer.wait_for_running()
    assert not volunteer.link.list_sent(Commit)
    volunteer.permit_batches()
    await volunteer.wait_for_acknowledged(2)
    assert volunteer.acknowledged_ids == [2, 1]


async def test_delayed_backlog_is_submitted_without_a_new_sample(cluster, monkeypatch):
    monkeypatch.setattr(submitter, "LONG_DISCONNECTION_S", 0)
    monkeypatch.setattr(submitter, "MAX_BACKLOG_DELAY_S", 0.2)
    volunteer = await reconnect_with_backlog(cluster)
    await volunteer.wait_for_acknowledged(1)


async def reconnect_with_backlog(cluster):
    volunteer = cluster.add_volunteer()
    await volunteer.wait_for_running()
    volunteer.link.is_offline = True
    await cluster.stop_gateway(volunteer.gateway_url)
    await volunteer.wait_until(lambda: volunteer.events["disconnected"])
    volunteer.permit_batches()
    await volunteer.wait_until(lambda: volunteer.disk.submissions)
    volunteer.link.is_offline = False
    return volunteer
