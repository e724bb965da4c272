"""A verifier polls only while its probe of the stores gets an answer."""

import pytest

from rollex.ledger.client.store_probe import StoreProbe
from rollex.transport.client import RpcClient
from tests.simulation.world import World
from tests.support.virtual_time import VirtualLoop


@pytest.mark.parametrize(("loss_duration_s", "latency_s"), [(1, 0.01), (0, 4)])
def test_probe_outlasts_lost_replies_and_a_slow_link(monkeypatch, loss_duration_s, latency_s):
    world = World(seed=0)
    world.ms_per_tick = 1
    loop = VirtualLoop(world)

    def start_call(*_):
        reply = loop.create_future()
        if loop.time() >= loss_duration_s:
            loop.call_later(latency_s, lambda: reply.done() or reply.set_result(b""))
        return reply

    monkeypatch.setattr(RpcClient, "start_call", start_call)
    task = loop.create_task(StoreProbe(["store:1"], security=None).wait_for_answer())

    world.run_for(60_000)

    assert task.done()
    loop.close()
