"""A worker that is banned after it has begun to download, at nginx and at its peers."""

import asyncio
import contextlib
import time

import pytest
from msgspec.structs import replace

from rollex.cluster.local.ports import PortReservations
from rollex.gateway.weights import WeightServiceOptions
from rollex.protocol.swarm import OpenLink
from rollex.weights.swarm import server
from tests.integration.weights.test_relay import build_command, run_server
from tests.integration.weights.test_swarm import Peer, add_fleet
from tests.support.waiting import wait_until
from tests.support.weights import LOOPBACK, AttachedWorker, VersionChain, fetch_status, open_swarm


@pytest.fixture
async def chain():
    chain = VersionChain()
    await chain.publish_versions()
    return chain


@pytest.mark.parametrize("is_gateway_up", [True, False])
async def test_nginx_refuses_a_banned_worker_once_its_cached_answer_expires(
    chain, is_gateway_up, tmp_path, monkeypatch
):
    assert server._ACCESS_GRANTED["Cache-Control"] == "max-age=10"
    monkeypatch.setitem(server._ACCESS_GRANTED, "Cache-Control", "max-age=1")
    digest = chain.artifacts[0].file.index_digest
    async with contextlib.AsyncExitStack() as stack, contextlib.AsyncExitStack() as gateway_stack:
        port = stack.enter_context(contextlib.closing(PortReservations())).reserve_port()
        swarm = await gateway_stack.enter_async_context(open_swarm(chain, WeightServiceOptions()))
        command = build_command("nginx", port, swarm.url, tmp_path)
        await stack.enter_async_context(run_server(command, port))
        url, tokens = f"http://{LOOPBACK}:{port}", [*map(swarm.service.create_token, (0, 1))]
        assert [await fetch_status(url, digest, token) for token in tokens] == [200, 200]
        swarm.service.banned_worker_ids.add(1)
        if not is_gateway_up:
            await gateway_stack.aclose()
        # nginx counts whole seconds. Requests in the meantime must not renew the answer.
        expired_at = time.monotonic() + 2
        while time.monotonic() < expired_at:
            await fetch_status(url, digest, tokens[1])
            await asyncio.sleep(0.1)
        statuses = [await fetch_status(url, digest, token) for token in tokens]
    assert statuses == ([200, 403] if is_gateway_up else [500, 500])


async def test_peers_refuse_a_banned_worker_that_dials_with_its_earlier_keys(chain, monkeypatch):
    notices, receive_notice = [], AttachedWorker.receive_notice

    def record_notice(worker, notice):
        notices.append((worker, notice))
        receive_notice(worker, notice)

    monkeypatch.setattr(AttachedWorker, "receive_notice", record_notice)
    monkeypatch.setattr("rollex.weights.swarm.links.OPEN_TIMEOUT_S", 2)
    async with open_swarm(chain, WeightServiceOptions(allow_private_peers=True)) as swarm:
        banned, *others = await add_fleet(swarm, [Peer(0), Peer(), Peer()])
        addresses = {key: edge.source.address for key, edge in banned.member.sources.items()}
        link_table = banned.follower._source._links
        # It ignores the notices that close its links.
        banned.member.send = lambda notice: None
        swarm.tracker.remove_worker(banned.member)
        await wait_until(lambda: all(link.is_closed for link in link_table.list_links()))
        for worker, notice in notices:
            if worker is banned and isinstance(notice, OpenLink) and notice.link_id in addresses:
                address = addresses[notice.link_id]
                banned.follower.handle_notice(replace(notice, address=address, is_punched=False))
        await wait_until(lambda: not all(link.is_closed for link in link_table.list_links()))
        await swarm.publish_version()
        await wait_until(lambda: all(len(worker.installed) == 2 for worker in others))
        await wait_until(lambda: all(link.is_closed for link in link_table.list_links()))
        assert len(banned.installed) == 1
