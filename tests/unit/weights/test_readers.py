"""One worker's share of a server's streams and bytes."""

import asyncio
import contextlib
from unittest.mock import Mock

import pytest

from rollex.protocol.errors import RefusedError
from rollex.protocol.swarm import Priority
from rollex.weights.cache.chunks import ChunkCache
from rollex.weights.swarm.readers import MAX_STREAMS_PER_WORKER, Readers
from tests.support.known_issues import is_true_within, mark_known_issue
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


@mark_known_issue("the counts of 64 files are kept, and a manifest lists more")
async def test_rotation_through_the_listed_files_exceeds_the_share():
    readers, results = Readers(10), []
    for file_index in [*range(66)] * 3:
        with readers.open_stream(0):
            async with readers.charge_bytes(0, bytes([file_index]), 100, 100) as is_excess:
                results.append(is_excess)
    assert results[-1]


@mark_known_issue("a relay's fetch slots have no limit for each worker")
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
    is_served = await is_true_within(tasks[-1].done, 2)
    await cache.close()
    await asyncio.gather(*tasks, return_exceptions=True)
    assert is_served
