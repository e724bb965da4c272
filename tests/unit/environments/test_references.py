"""Large references are spooled, and read back within the cache's bounds."""

import asyncio

import pytest

from rollex.environments import reference_cache, references
from rollex.environments.reference_cache import ReferenceCache
from rollex.environments.references import expand_problem, get_location, spool_problems
from rollex.protocol.blobs import Upload, compute_digest
from rollex.protocol.errors import ConfigError
from rollex.protocol.run import Problem, decode_problems, encode_problems
from rollex.weights.cache.sources import BlobSource
from rollex.weights.files import store_file


def test_only_large_references_beyond_the_total_leave_the_list(monkeypatch):
    monkeypatch.setattr(references, "MAX_INLINE_TOTAL_BYTES", 1500)
    values = ["a" * 1000, {"b": ["b" * 1000]}, 7, None, ["c"] * 1000]
    problems = [Problem(str(index), value) for index, value in enumerate(values)]
    spooled = spool_problems(iter(problems))
    assert (list(spooled), list(spooled[1:])) == (problems, problems[1:])
    listed = decode_problems(encode_problems(spooled.listed))
    assert [bool(get_location(each)) for each in listed] == [False, True, False, False, True]
    with pytest.raises(ValueError, match="was not fetched"):
        expand_problem(listed[1])


def test_reference_above_the_limit_is_refused(monkeypatch):
    monkeypatch.setattr(references, "MAX_REFERENCE_BYTES", 1000)
    with pytest.raises(ConfigError, match="prompt 'p' has 1,003 bytes"):
        spool_problems([Problem("p", "x" * 1000)])


async def test_cache_reads_only_the_needed_chunks_and_evicts_the_oldest(monkeypatch):
    monkeypatch.setattr(reference_cache, "MAX_CACHED_BYTES", 40)
    data, blobs, read_digests = bytes(range(256)), {}, []

    async def put_blobs(chunks):
        blobs.update({compute_digest(chunk): chunk for chunk in chunks})
        return Upload([], [])

    async def get_blobs(digests, max_blob_bytes):
        read_digests.extend(digests)
        return [blobs[digest] for digest in digests]

    file, _ = await store_file(put_blobs, data, chunk_size=10)
    cache = ReferenceCache(BlobSource(get_blobs))
    # The first read includes the index.
    reads = [
        (5, 25, 4),
        (30, 50, 2),
        (5, 25, 0),
        (249, 256, 2),
        (5, 25, 0),
        (30, 50, 2),
        (0, 99, 10),
    ]
    for start, stop, read_count in reads:
        read_digests.clear()
        assert await cache.fetch_bytes(file, range(start, stop)) == data[start:stop]
        assert len(read_digests) == read_count


async def test_reservations_stay_within_the_limit_and_in_order(monkeypatch):
    monkeypatch.setattr(reference_cache, "MAX_RESERVED_BYTES", 10)
    cache, held, observed = ReferenceCache(None), [], []

    async def hold_bytes(byte_count):
        async with cache.reserve_bytes(byte_count):
            held.append(byte_count)
            observed.append(held.copy())
            await asyncio.sleep(0)
            held.remove(byte_count)

    await asyncio.gather(*map(hold_bytes, [4, 5, 30, 1]))
    assert observed == [[4], [4, 5], [30], [1]]
