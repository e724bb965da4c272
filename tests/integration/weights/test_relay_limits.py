"""What one key, or a client without one, can take of a relay."""

import asyncio
import contextlib
from unittest.mock import Mock

import aiohttp
import pytest

from rollex.cluster.relay import serve_relay
from rollex.gateway import anonymous
from rollex.gateway.weights import WeightServiceOptions
from rollex.protocol.errors import UnavailableError
from rollex.protocol.swarm import Priority
from rollex.weights.cache import chunks
from rollex.weights.files import store_file
from rollex.weights.swarm.http_source import PATH_PREFIX, HttpSource
from rollex.weights.swarm.pacing import Pacer
from rollex.weights.swarm.relay import FailoverSource, RelayOptions, RelayService
from rollex.weights.swarm.transport import HttpTransport
from tests.support.waiting import wait_until
from tests.support.weights import VersionChain, fetch_status, open_swarm, serve_routes


@pytest.fixture
async def chain():
    chain = VersionChain()
    await chain.publish_versions()
    return chain


async def test_four_keys_cannot_block_a_relay_while_a_store_is_down(chain):
    get_blobs, blocked_digests, is_store_up = chain.get_blobs, [], asyncio.Event()

    async def wait_if_absent(digests, **options):
        if absent_digests := [digest for digest in digests if digest not in chain.blobs]:
            blocked_digests.extend(absent_digests)
            await is_store_up.wait()
        return await get_blobs(digests, **options)

    chain.get_blobs = wait_if_absent
    async with open_swarm(chain, WeightServiceOptions()) as swarm:
        swarm.service.list_files(Mock(list_files=list), chain.manifest)
        relay = RelayService(RelayOptions(upstream_urls=[swarm.url], cache_bytes=10**7))
        async with contextlib.aclosing(relay), serve_routes(relay.create_routes()) as url:
            tokens = [*map(swarm.service.create_token, range(5))]
            requests = [
                asyncio.create_task(fetch_status(url, bytes([index]) * 32, tokens[index % 4]))
                for index in range(16)
            ]
            try:
                await wait_until(
                    lambda: len(blocked_digests) + sum(r.done() for r in requests) == len(requests)
                )
                digest = chain.artifacts[0].file.index_digest
                assert await fetch_status(url, digest, tokens[4]) == 200
            finally:
                is_store_up.set()
                await asyncio.gather(*requests)


async def fetch_path(url, path, token):
    headers = {"Authorization": f"Bearer {token}"}
    async with aiohttp.request("GET", f"{url}{PATH_PREFIX}/{path}", headers=headers) as response:
        return await response.read() if response.ok else None


@pytest.mark.parametrize("content", ["index", "chunks/0-1"])
async def test_fetch_that_a_key_past_its_share_began_serves_the_other_readers(
    chain, monkeypatch, content
):
    digest = chain.artifacts[0].file.index_digest
    index = await chain.source.fetch_index(digest)
    path, is_second_waiting, waiting_ids = f"{digest.hex()}/{content}", asyncio.Event(), []
    used_tokens = []
    async with open_swarm(chain, WeightServiceOptions()) as swarm:
        tokens = [*map(swarm.service.create_token, range(2))]
        expected = await fetch_path(swarm.url, path, tokens[1])
        for _ in range(3):
            await fetch_path(swarm.url, f"{digest.hex()}/chunks/0-{index.chunk_count}", tokens[0])
        relay = RelayService(RelayOptions(upstream_urls=[swarm.url], cache_bytes=10**7))
        async with contextlib.aclosing(relay), serve_routes(relay.create_routes()) as url:
            if content != "index":
                await fetch_path(url, f"{digest.hex()}/index", tokens[1])
            share_fetch, stream_body = chunks._share_fetch, relay._transport.stream_body

            async def record_reader(wait, worker_id):
                if (wait.func.__name__ == "_wait_for_index") == (content == "index"):
                    waiting_ids.append(worker_id)
                    if worker_id == 1:
                        is_second_waiting.set()
                return await share_fetch(wait, worker_id)

            async def delay_fetch(fetch_url, token, priority):
                if fetch_url.endswith(content):
                    used_tokens.append(token)
                    await is_second_waiting.wait()
                async for data in stream_body(fetch_url, token, priority):
                    yield data

            monkeypatch.setattr(chunks, "_share_fetch", record_reader)
            monkeypatch.setattr(relay._transport, "stream_body", delay_fetch)
            first = asyncio.create_task(fetch_path(url, path, tokens[0]))
            await wait_until(lambda: waiting_ids)
            assert await fetch_path(url, path, tokens[1]) == expected
            await asyncio.gather(first, return_exceptions=True)
            assert used_tokens == tokens


async def test_repeated_index_is_paced_and_counts_towards_the_share(monkeypatch):
    chain, priorities, send_bytes = VersionChain(), [], Pacer.send_bytes

    async def record_priority(pacer, write, data, priority):
        priorities.append(priority)
        await send_bytes(pacer, write, data, priority)

    monkeypatch.setattr(Pacer, "send_bytes", record_priority)
    stored_file, _ = await store_file(chain.put_blobs, b"x")
    await chain.publish_versions()
    async with open_swarm(chain, WeightServiceOptions()) as swarm:
        transport = HttpTransport()
        async with contextlib.AsyncExitStack() as stack:
            stack.push_async_callback(transport.close)
            source = HttpSource(transport, swarm.url, lambda _: swarm.service.create_token(0))
            for _ in range(2):
                await source.fetch_index(stored_file.index_digest)
            assert not priorities, "a worker's first requests wait behind chunks"
            for _ in range(5):
                await source.fetch_index(stored_file.index_digest)
    assert (priorities[0], priorities[-1], len(priorities)) == (Priority.NEWEST, Priority.BULK, 5)


async def test_relay_bounds_its_idle_connections(monkeypatch, unused_tcp_port):
    monkeypatch.setattr(anonymous, "MAX_ANONYMOUS_CONNECTIONS", 2)
    options = RelayOptions(upstream_urls=["http://127.0.0.1:1"], cache_bytes=10**6)
    task = asyncio.create_task(serve_relay(options, f"127.0.0.1:{unused_tcp_port}", None, None))
    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback(asyncio.wait, [task])
        stack.callback(task.cancel)
        await asyncio.sleep(0)
        readers = []
        for _ in range(3):
            reader, writer = await asyncio.open_connection("127.0.0.1", unused_tcp_port)
            stack.callback(writer.close)
            writer.write(b"GET /")
            readers.append(reader)
        await wait_until(lambda: any(each.at_eof() or each.exception() for each in readers))


@pytest.mark.parametrize("cached_count", [None, 0, 1, 2], ids=str)
async def test_refusal_of_one_key_demotes_no_upstream(chain, cached_count):
    """With a count, the upstream is a relay that has that many of the index and the first chunk."""
    digest = chain.artifacts[0].file.index_digest
    index = await chain.source.fetch_index(digest)
    async with (
        open_swarm(chain, WeightServiceOptions()) as swarm,
        contextlib.AsyncExitStack() as stack,
    ):
        url, (token, other_token) = swarm.url, map(swarm.service.create_token, range(2))
        for _ in range(3):
            await fetch_path(url, f"{digest.hex()}/chunks/0-{index.chunk_count}", token)
        if cached_count is not None:
            relay = RelayService(RelayOptions(upstream_urls=[url], cache_bytes=10**7))
            stack.push_async_callback(relay.aclose)
            url = await stack.enter_async_context(serve_routes(relay.create_routes()))
            for content in ["index", "chunks/0-1"][:cached_count]:
                assert await fetch_path(url, f"{digest.hex()}/{content}", other_token)
        transport = HttpTransport(get_headers=lambda: {"Via": "1.1 rollex-nginx"})
        stack.push_async_callback(transport.close)
        fail = Mock(side_effect=AssertionError("the relay left a sound upstream"))
        other = Mock(fetch_index=fail, stream_chunks=fail)
        source = FailoverSource([HttpSource(transport, url, lambda _: token), other])
        if not cached_count:
            with pytest.raises(UnavailableError):
                await source.fetch_index(digest)
        with pytest.raises(UnavailableError):
            async for _ in source.stream_chunks(digest, index, range(2), Priority.FORWARDED):
                pass
