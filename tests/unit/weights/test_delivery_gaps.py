"""What a dishonest or banned worker can still get of the weights' delivery."""

import asyncio
import contextlib

import aiohttp

from rollex.cluster.local.ports import PortReservations
from rollex.gateway.weights import WeightServiceOptions
from rollex.weights.swarm import server
from rollex.weights.swarm.http_source import PATH_PREFIX
from tests.integration.weights.test_relay import build_command, run_server
from tests.support.known_issues import mark_known_issue
from tests.support.waiting import wait_until
from tests.support.weights import LOOPBACK, VersionChain, open_swarm
from tests.unit.weights.test_tracker import Gateway


@mark_known_issue("a join that has delivered nothing is ranked by its reported slots")
async def test_stalled_join_with_false_slots_is_expedited_for_one_turn_at_most():
    gateway = Gateway()
    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback(gateway.tracker.close)
        await gateway.publish_versions(30)
        sources = [gateway.add_member(1, 1000, upload_bytes_per_s=1e6) for _ in range(90)]
        honest, dishonest = (gateway.add_member(count, upload_bytes_per_s=0) for count in (2, 16))
        await wait_until(lambda: all(each.sources for each in [*sources, honest, dishonest]))
        for member in (honest, dishonest):
            gateway.request_version(member, 0)
        for _ in range(32):
            for source in sources:
                source.token_count, source.held_version = 1000, gateway.chain.manifest.version
            await gateway.publish_versions()
    assert honest.expedited_count >= 16, dishonest.expedited_count


@mark_known_issue("nginx checks a token only at the start of a request", is_deterministic=False)
async def test_ban_ends_a_stream_in_progress_at_nginx(tmp_path, monkeypatch):
    monkeypatch.setitem(server._ACCESS_GRANTED, "Cache-Control", "max-age=1")
    chain = VersionChain()
    await chain.publish_versions()
    file = chain.artifacts[0].file
    index = await chain.source.fetch_index(file.index_digest)
    async with contextlib.AsyncExitStack() as stack:
        port = stack.enter_context(contextlib.closing(PortReservations())).reserve_port()
        swarm = await stack.enter_async_context(open_swarm(chain, WeightServiceOptions()))
        command = build_command("nginx", port, swarm.url, tmp_path)
        # A download then takes 4 s, which outlasts the cached answer.
        config_path = tmp_path / "nginx.conf"
        rate_directive = f"http {{ limit_rate {file.size // 4};"
        config_path.write_text(config_path.read_text().replace("http {", rate_directive, 1))
        await stack.enter_async_context(run_server(command, port))
        path = f"{PATH_PREFIX}/{file.index_digest.hex()}/chunks/0-{index.chunk_count}"
        headers = {"Authorization": f"Bearer {swarm.service.create_token(1)}"}
        url = f"http://{LOOPBACK}:{port}{path}"
        async with aiohttp.request("GET", url, headers=headers, raise_for_status=True) as response:
            await response.content.readany()
            swarm.service.banned_worker_ids.add(1)
            [result] = await asyncio.gather(response.read(), return_exceptions=True)
    assert type(result) is aiohttp.ClientPayloadError
