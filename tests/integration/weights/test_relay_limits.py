"""Requests for made-up files at a relay."""

import asyncio
import contextlib
from unittest.mock import Mock

import pytest

from rollex.gateway.weights import WeightServiceOptions
from rollex.weights.swarm.relay import RelayOptions, RelayService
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
