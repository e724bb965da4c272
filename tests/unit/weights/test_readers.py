"""One worker's share of a server's streams and bytes."""

import asyncio
import contextlib
from unittest.mock import Mock

import pytest

from rollex.protocol.errors import RefusedError
from rollex.protocol.swarm import Priority
from rollex.weights.cache.chunks import ChunkCache
from rollex.weights.cache.fetch_slots import MAX_FETCHES_PER_WORKER
from rollex.weights.swarm.readers import MAX_STREAMS_PER_WORKER, Readers
from tests.support.waiting import wait_until
from tests.support.weights import VersionChain


def test_one_worker_cannot_take_every_stream():
    readers = Readers(MAX_STREAMS_PER_WORKER + 1)
    with contextlib.ExitStack() as streams:
        for _ in range(MAX_STREAMS_PER_WORKER):
            streams.enter_context(readers.open_stream(0))
        with pytest.raises(RefusedError):
            streams.enter_context(readers.open_stream(0))
        streams.enter_context(readers.open_stream(1))


async def test_third_copy_of_a_file_exceeds_the_share_of_that_worker_only():
    readers, results = Readers(10), []
    for worker_id, index_digest in [(0, b"a"), (0, b"a"), (0, b"a"), (1, b"a"), (0, b"b")]:
        with readers.open_stream(worker_id):
            async with readers.charge_bytes(worker_id, index_digest, 100, 100) as is_excess:
                results.append(is_excess)
    assert results == [False, False, True, False, False]


@pytest.mark.parametrize("file_count", [66, 250])
async def test_rotation_through_the_listed_files_exceeds_the_share(file_count):
    readers, results = Readers(10), []
    for file_index in [*range(file_count)] * 4:
        with readers.open_stream(0):
            async with readers.charge_bytes(0, bytes([file_index]), 100, 100) as is_excess:
                results.append(is_excess)
    assert results[3 * file_count - 1]
    assert all(results[-file_count:])


async def test_stalled_fetches_of_one_reader_leave_a_slot_for_another_file():
    chain = VersionChain()
    await chain.publish_versions(2)
    stalled, other = (artifact.file.index_digest for artifact in chain.artifacts[:2])
    stream_chunks = chain.source.stream_chunks

    async def stall_first_file(index_digest, *arguments):
        if index_digest == stalled:
            await asyncio.Event().wait()
        async for data in stream_chunks(index_digest, *arguments):
            yield data

    async def read_chunk(index_digest, chunk_index):
        index, chunks = await cache.fetch_index(index_digest), range(chunk_index, chunk_index + 1)
        async for _ in cache.stream_chunks(index_digest, index, chunks, Priority.NEWEST):
            pass

    cache = ChunkCache(Mock(wraps=chain.source, stream_chunks=stall_first_file), 10**6)
    for index_digest in (stalled, other):
        await cache.fetch_index(index_digest)
    tasks = [asyncio.create_task(read_chunk(stalled, index)) for index in range(40)]
    tasks.append(asyncio.create_task(read_chunk(other, 0)))
    await wait_until(tasks[-1].done)
    assert tasks[-1].exception() is None
    await cache.close()
    await asyncio.gather(*tasks, return_exceptions=True)


async def test_stalled_fetches_of_one_worker_do_not_delay_another_worker_in_the_same_file():
    chain = VersionChain()
    await chain.publish_versions()
    digest, started_chunks = chain.artifacts[0].file.index_digest, []

    async def stall_first_fetches(index_digest, index, chunks, priority):
        started_chunks.append(chunks.start)
        if len(started_chunks) <= MAX_FETCHES_PER_WORKER:
            await asyncio.Event().wait()
        async for data in chain.source.stream_chunks(index_digest, index, chunks, priority):
            yield data

    async def read_chunk(chunk_index, worker_id):
        chunks = range(chunk_index, chunk_index + 1)
        stream = cache.stream_chunks(digest, index, chunks, Priority.NEWEST, worker_id)
        return b"".join([data async for data in stream])

    cache = ChunkCache(Mock(wraps=chain.source, stream_chunks=stall_first_fetches), 10**6)
    index = await cache.fetch_index(digest)
    tasks = [asyncio.create_task(read_chunk(chunk_index, 0)) for chunk_index in range(40)]
    await wait_until(lambda: len(started_chunks) >= MAX_FETCHES_PER_WORKER)
    # The first worker has asked for this chunk too.
    assert await read_chunk(39, 1) == chain.blobs[index.get_digest(39)]
    assert started_chunks == [*range(MAX_FETCHES_PER_WORKER), 39]
    for task in tasks:
        task.cancel()
    await cache.close()
