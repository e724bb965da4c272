"""A leader that alone refuses a client's handshake for a while, as with an expired certificate."""

import asyncio
import contextlib
import dataclasses
from unittest.mock import Mock

import msgspec
import pytest

from rollex.ledger.client.replica_protocol import DONE, Method, NodeStatus
from rollex.ledger.client.replicas import LedgerClient
from rollex.protocol.queries import ListInvites
from rollex.transport.server import RpcServer
from tests.support.stores import NODE_INDEXES, SECURITY
from tests.support.waiting import wait_until


def create_server(node_index):
    status = NodeStatus(node_index, "follower" if node_index else "leader")
    handlers = {
        Method.GET_NODE_STATUS: lambda request: request.reply(msgspec.msgpack.encode(status)),
        Method.QUERY: lambda request: request.reply(DONE, msgspec.msgpack.encode([])),
    }
    return RpcServer(SECURITY, handlers)


@pytest.mark.parametrize("knows_leader", [False, True])
async def test_client_outlasts_the_refusal_of_the_leader(knows_leader):
    async with contextlib.AsyncExitStack() as stack:
        servers = [stack.enter_context(contextlib.closing(create_server(i))) for i in NODE_INDEXES]
        client = LedgerClient([await server.listen("127.0.0.1:0") for server in servers], SECURITY)
        stack.push_async_callback(client.close)
        if knows_leader:
            await client.query(ListInvites())
        list_secrets = Mock(return_value=[b"other"])
        servers[0].security = dataclasses.replace(SECURITY, secret=list_secrets)
        for connection in list(servers[0].connections):
            connection.transport.abort()
        while 0 not in client.get_refusals():
            await client.get_node_statuses()

        query = asyncio.create_task(client.query(ListInvites(), timeout_s=30))
        list_secrets.reset_mock()
        # The server calls it once for each handshake.
        await wait_until(lambda: list_secrets.call_count >= 2 or query.done())
        servers[0].security = SECURITY
        assert await query == []
