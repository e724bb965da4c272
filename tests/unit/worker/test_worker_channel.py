"""The channel's pings, in simulated time."""

import asyncio
import contextlib
import math
from types import SimpleNamespace
from unittest import mock

import msgspec
import pytest

from rollex.protocol.errors import Reason
from rollex.protocol.messages import Demand, Pong, Refusal
from rollex.worker import channel
from rollex.worker.gateways import NORMAL_PONG_DELAY_S
from tests.simulation.world import World
from tests.support.virtual_time import VirtualLoop

OTHER = Refusal(Reason.UNAVAILABLE, "")


def measure_pong_delays(
    *, gateway_delay_s=0.001, worker_stall_ms=0, ping_factor=1, answered_at_s=math.inf
):
    """Leave a request unanswered for 10 s, and return the measured delay of each pong."""
    world = World(seed=0)
    world.ms_per_tick = 1
    loop, received_frames = VirtualLoop(world), asyncio.Queue()
    requester = mock.create_autospec(channel.Requester, instance=True)
    requester.find_oldest_request_time = lambda: 0 if loop.time() < answered_at_s else math.inf
    requester.get_ping_factor.return_value = ping_factor

    def send_frame(frame):
        if msgspec.msgpack.decode(frame) == ["ping"]:
            loop.paused_until = world.now + worker_stall_ms
            pong = msgspec.msgpack.encode(Pong(True))
            loop.call_later(gateway_delay_s, received_frames.put_nowait, pong)
            if answered_at_s < math.inf:
                # The reply to an earlier request, which ends the silence and so allows a ping.
                loop.call_later(0.1, received_frames.put_nowait, msgspec.msgpack.encode(OTHER))

    async def run_channel():
        connection = SimpleNamespace(send=send_frame, receive=received_frames.get)
        opened = channel.Channel(connection, requester, asyncio.timeout(None))
        opened.send(Demand(None, 0, 0))
        while True:
            await opened.receive()

    clock = SimpleNamespace(monotonic=loop.time)
    with contextlib.closing(loop), mock.patch.object(channel, "time", clock):
        loop.call_soon(loop.create_task, run_channel())
        world.run_for(10_000)
    return [call.args[0] for call in requester.record_ping_time.call_args_list]


@pytest.mark.parametrize("worker_stall_ms", [170, 500])
@pytest.mark.parametrize("gateway_delay_s", [0.001, 0.1], ids=["pong first", "timer first"])
def test_stall_of_the_worker_is_not_counted(worker_stall_ms, gateway_delay_s):
    delays_s = measure_pong_delays(gateway_delay_s=gateway_delay_s, worker_stall_ms=worker_stall_ms)
    assert max(delays_s) < NORMAL_PONG_DELAY_S


def test_delay_of_the_gateway_is_counted():
    assert min(measure_pong_delays(gateway_delay_s=0.5)) == pytest.approx(0.5, abs=0.02)


def test_ping_factor_makes_pings_rarer():
    assert len(measure_pong_delays()) > 20
    assert 1 <= len(measure_pong_delays(ping_factor=8)) <= 4


def test_each_of_several_pings_in_flight_measures_the_whole_delay():
    delays_s = measure_pong_delays(gateway_delay_s=1.6, answered_at_s=5)
    assert len(delays_s) > 8
    # Each simulated timer is up to 1 ms late, which counts as a stall.
    assert delays_s == pytest.approx([1.6] * len(delays_s), abs=0.05)
