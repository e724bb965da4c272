"""Requests for files that do not exist, while a store is down and so never answers them."""

import asyncio
import os
from unittest.mock import Mock

import aiohttp
import pytest
from aiohttp import web

from rollex.gateway.weights import WeightService, WeightServiceOptions
from rollex.transport.http import serve_http
from rollex.weights.cache.chunks import MAX_PENDING_INDEXES, MAX_PENDING_INDEXES_PER_WORKER
from rollex.weights.files import store_file
from rollex.weights.swarm.http_source import PATH_PREFIX
from tests.support.waiting import wait_until
from tests.support.weights import CountingBlobs

REQUEST_COUNT = 48


@pytest.mark.parametrize(("key_count", "is_listed"), [(1, False), (REQUEST_COUNT, True)])
async def test_other_worker_gets_an_index_that_is_not_cached(key_count, is_listed):
    blobs, blocked_digests, is_store_up = CountingBlobs(), [], asyncio.Event()
    file, _ = await store_file(blobs.put_blobs, b"problems")

    async def get_blobs(digests, **_options):
        if [*digests] != [file.index_digest]:
            blocked_digests.extend(digests)
            await is_store_up.wait()
            return [None] * len(digests)
        return await blobs.get_blobs(digests)

    service, app = WeightService(get_blobs, WeightServiceOptions()), web.Application()
    if is_listed:
        service.list_files(Mock(list_files=lambda: [file]), Mock(added_problems=(), artifacts=[]))
    app.add_routes(service.create_routes())
    async with serve_http(app, "127.0.0.1", 0) as port, aiohttp.ClientSession() as http:

        async def request_index(worker_id, digest):
            url = f"http://127.0.0.1:{port}{PATH_PREFIX}/{digest.hex()}/index"
            headers = {"Authorization": f"Bearer {service.create_token(worker_id)}"}
            async with http.get(url, headers=headers) as response:
                return response.status

        requests = [
            asyncio.create_task(request_index(1 + index % key_count, os.urandom(32)))
            for index in range(REQUEST_COUNT)
        ]
        try:
            await wait_until(
                lambda: len(blocked_digests) + sum(r.done() for r in requests) == REQUEST_COUNT
            )
            assert await request_index(0, file.index_digest) == 200
            limit = min(MAX_PENDING_INDEXES, key_count * MAX_PENDING_INDEXES_PER_WORKER)
            assert len(blocked_digests) == limit
        finally:
            is_store_up.set()
            await asyncio.gather(*requests)
            await service.close()
