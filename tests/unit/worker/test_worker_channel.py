"""The delay of a pong measures the gateway, and not the worker's own process."""

import asyncio
import time
from types import SimpleNamespace
from unittest import mock

import msgspec
import pytest

from rollex.protocol.messages import Committed, Demand, Pong
from rollex.worker.channel import Channel, Requester
from rollex.worker.gateways import NORMAL_PONG_DELAY_S


async def measure_pong_delay(wait_for_pong):
    requester = mock.create_autospec(Requester, instance=True)
    requester.find_oldest_request_time.return_value = time.monotonic()
    requester.get_ping_factor.return_value = 1
    sent_frames, received_frames = asyncio.Queue(), asyncio.Queue()
    connection = SimpleNamespace(send=sent_frames.put_nowait, receive=received_frames.get)
    channel = Channel(connection, requester, asyncio.timeout(None))
    channel.send(Demand(None, 0, 0))
    sent_frames.get_nowait()
    await sent_frames.get()
    await wait_for_pong()
    for message in (Pong(True), Committed(1)):
        received_frames.put_nowait(msgspec.msgpack.encode(message))
    await channel.receive()
    channel.stop_watchdog()
    return requester.record_ping_time.call_args.args[0]


@pytest.mark.parametrize("stall_s", [0.17, 0.5])
@pytest.mark.parametrize("runs_timers_first", [False, True])
async def test_stall_of_the_worker_is_not_counted(stall_s, runs_timers_first):
    async def block_event_loop():
        time.sleep(stall_s)
        if runs_timers_first:
            await asyncio.sleep(0.001)

    assert await measure_pong_delay(block_event_loop) < 2 * NORMAL_PONG_DELAY_S


async def test_delay_of_the_gateway_is_counted():
    assert await measure_pong_delay(lambda: asyncio.sleep(0.5)) > 0.3
