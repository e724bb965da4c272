"""`LedgerClient.trust_disks` with a node that is slow to answer."""

import asyncio
import contextlib
from collections import Counter
from functools import partial
from unittest.mock import Mock

import msgspec
import pytest

from rollex.cluster.local.ports import PortReservations
from rollex.ledger.client.replica_protocol import Method, NodeStatus
from rollex.ledger.client.replicas import LedgerClient
from rollex.transport.server import RpcServer
from tests.support.stores import SECURITY

METHODS = (Method.GET_NODE_STATUS, Method.TRUST_DISK)


@pytest.mark.parametrize("dropped_count", [0, 2])
async def test_recover_waits_for_a_busy_node(dropped_count):
    request_counts = Counter()

    def answer_late(method, request):
        request_counts[method] += 1
        if request_counts[method] <= dropped_count:
            request.connection.transport.abort()
            return
        status = msgspec.msgpack.encode(NodeStatus(0, "recovering"))
        asyncio.get_running_loop().call_later(1.8, request.reply, status)

    handlers = {method: partial(answer_late, method) for method in METHODS}
    with contextlib.closing(RpcServer(SECURITY, handlers)) as server:
        client = LedgerClient([await server.listen("127.0.0.1:0")], SECURITY)
        async with contextlib.AsyncExitStack() as stack:
            stack.push_async_callback(client.close)
            assert await client.trust_disks() == [NodeStatus(0, "recovering")]
    assert request_counts[Method.TRUST_DISK] == dropped_count + 1


async def test_recover_waits_for_a_node_that_does_not_listen_yet():
    status = NodeStatus(0, "recovering")
    reply = msgspec.msgpack.encode(status)
    handlers = {
        method: Mock(side_effect=lambda request: request.reply(reply)) for method in METHODS
    }
    with (
        contextlib.closing(PortReservations()) as ports,
        contextlib.closing(RpcServer(SECURITY, handlers)) as server,
    ):
        address = f"127.0.0.1:{ports.reserve_port()}"
        async with contextlib.AsyncExitStack() as stack:
            client = LedgerClient([address], SECURITY)
            stack.push_async_callback(client.close)
            recovery = asyncio.create_task(client.trust_disks())
            await asyncio.wait([recovery], timeout=1)
            await server.listen(address)
            assert await recovery == [status]
    handlers[Method.TRUST_DISK].assert_called_once()
