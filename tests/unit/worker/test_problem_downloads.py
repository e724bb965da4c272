"""A problem download continues after a change of the gateway."""

import contextlib
import os
from unittest.mock import Mock

from rollex.protocol.errors import UnavailableError
from rollex.weights.cache.sources import BlobSource
from rollex.weights.cache.storage import MemoryStorage
from rollex.weights.files import store_file
from rollex.weights.swarm.transport import HttpTransport
from rollex.worker.weights import FollowerOptions, WeightFollower
from tests.support.weights import CountingBlobs


class InterruptedSource(BlobSource):
    async def stream_chunks(self, index_digest, index, chunks, priority):
        async for data in super().stream_chunks(index_digest, index, chunks[:1], priority):
            yield data
        if chunks[1:]:
            raise UnavailableError("the connection was closed")


async def test_download_finishes_although_each_connection_delivers_one_chunk():
    blobs = CountingBlobs()
    source = InterruptedSource(blobs.get_blobs)
    follower = WeightFollower(MemoryStorage(), HttpTransport(), FollowerOptions(), Mock())
    follower._source.get_gateway_source = lambda: source
    for expected_data in (os.urandom(10**6), os.urandom(10**6)):
        file, _ = await store_file(blobs.put_blobs, expected_data)
        chunk_count, data = (await source.fetch_index(file.index_digest)).chunk_count, None
        assert chunk_count > 1
        for _ in range(chunk_count):
            with contextlib.suppress(UnavailableError):
                data = await follower.fetch_file(file)
        assert data == expected_data
