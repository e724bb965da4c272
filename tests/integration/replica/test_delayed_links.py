"""A node whose messages all arrive late, but never stop for an election timeout."""

import asyncio
import contextlib
import dataclasses
import itertools
import time

from rollex.ledger.replica.server import ReplicaOptions
from tests.support.slow_link import SlowLink
from tests.support.stores import NODE_INDEXES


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
