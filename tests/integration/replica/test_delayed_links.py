"""A node whose messages all arrive late, but never stop for an election timeout."""

import asyncio
import contextlib
import dataclasses
import itertools
import time

import msgspec
import pytest

from rollex.ledger.client import node_timeouts, replicas
from rollex.ledger.client.replica_protocol import DONE, Method, NodeStatus
from rollex.ledger.replica.server import ReplicaOptions
from rollex.protocol.queries import GetStatus, ListInvites
from rollex.protocol.roles import Role
from rollex.transport.server import RpcServer
from tests.support.slow_link import SlowLink
from tests.support.stores import NODE_INDEXES, SECURITY, listen_silently


class DelayedLink(SlowLink):
    """Adds `delay_s` in each direction, and has no limit on bandwidth."""

    delay_s = 0.0

    async def _forward_bytes(self, reader, writer):
        queue = asyncio.Queue()

        async def deliver_bytes():
            while (item := await queue.get()) is not None:
                await asyncio.sleep(item[0] - time.monotonic())
                if not writer.is_closing():
                    writer.write(item[1])

        with contextlib.closing(writer):
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(deliver_bytes())
                with contextlib.suppress(ConnectionError):
                    while data := await reader.read(2**16):
                        queue.put_nowait((time.monotonic() + self.delay_s, data))
                queue.put_nowait(None)


async def test_leader_with_a_slow_network_is_replaced(ledger, monkeypatch):
    monkeypatch.setattr(ReplicaOptions, "has_several_hosts", True)
    await ledger.stop(*NODE_INDEXES)
    links = {pair: DelayedLink(None) for pair in itertools.product(NODE_INDEXES, repeat=2)}
    async with contextlib.AsyncExitStack() as stack:
        for link in links.values():
            stack.push_async_callback(link.aclose)
        for index in NODE_INDEXES:
            addresses = [
                await links[index, peer_index].open_proxy(address)
                for peer_index, address in enumerate(ledger.addresses)
            ]
            options = ledger.options[index]
            ledger.options[index] = dataclasses.replace(options, replica_addresses=addresses)
        ledger.start(*NODE_INDEXES)
        leader_index, follower_index, _ = await ledger.list_nodes()
        await ledger.write_invites(10)

        # In steps, so that the round trip passes the election timeout without any such silence.
        for _ in range(7):
            for pair, link in links.items():
                link.delay_s += 0.1 * (leader_index in pair)
            await asyncio.sleep(0.2)
        await ledger.wait_for_status(
            follower_index, lambda status: status.leader_index not in (None, leader_index)
        )
        await ledger.write_invites(10)
        await ledger.check_invites()


@pytest.mark.parametrize("round_trip_s", [0.3, 0.7])
async def test_client_finds_the_leader_over_a_slow_link(monkeypatch, round_trip_s):
    """The round trips exceed the status timeout and the silence timeout, which are scaled down."""
    monkeypatch.setattr(node_timeouts, "STATUS_TIMEOUT_S", 0.25)
    for module in (node_timeouts, replicas):
        monkeypatch.setattr(module, "SILENCE_TIMEOUT_S", 0.5)
    status, link = msgspec.msgpack.encode(NodeStatus(0, "leader")), DelayedLink(None)
    link.delay_s = round_trip_s / 2
    handlers = {
        Method.GET_NODE_STATUS: lambda request: request.reply(status),
        Method.QUERY: lambda request: request.reply(DONE, msgspec.msgpack.encode([])),
    }
    async with contextlib.AsyncExitStack() as stack:
        server = stack.enter_context(contextlib.closing(RpcServer(SECURITY, handlers)))
        stack.push_async_callback(link.aclose)
        address = await link.open_proxy(await server.listen("127.0.0.1:0"))
        client = replicas.LedgerClient([address], SECURITY)
        stack.push_async_callback(client.close)
        assert await client.query(ListInvites(), timeout_s=60) == []


async def test_leader_that_a_role_cannot_reach_is_replaced(ledger):
    leader_index, *_ = await ledger.list_nodes()
    addresses = [*ledger.addresses]
    with listen_silently() as addresses[leader_index]:
        client = replicas.LedgerClient(addresses, dataclasses.replace(SECURITY, role=Role.LEARNER))
        try:
            await client.query(GetStatus(), timeout_s=60)
        finally:
            await client.close()
