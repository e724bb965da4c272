"""A verifier that falls behind on weights says so, so that lost audits erase no trust."""

import asyncio
from contextlib import asynccontextmanager
from unittest.mock import Mock

from rollex.verifier.weights import VerifierWeights
from tests.support.known_issues import mark_known_issue
from tests.support.volunteers import cancel_task
from tests.support.waiting import wait_until

INDEX_DIGEST = bytes(32)
READ_COUNT = 20


def create_manifest(version):
    return Mock(version=version, artifacts=[Mock(file=Mock(index_digest=INDEX_DIGEST))])


@mark_known_issue("each successful read clears is_download_stalled")
async def test_download_of_many_slow_reads_is_stalled():
    published_versions = []

    async def fetch_index_during_publication(_index_digest):
        published_versions.append(len(published_versions) + 1)
        await weights.update_manifest(create_manifest(published_versions[-1]))

    @asynccontextmanager
    async def use_version(_manifest, _version):
        for _ in range(READ_COUNT):
            await weights.fetch_index(INDEX_DIGEST)
        yield await asyncio.Event().wait()

    view = Mock(manifest=create_manifest(0), settings=Mock(context_lag_limit=4))
    weights = VerifierWeights(Mock(), view, None)
    weights._source = Mock(fetch_index=fetch_index_during_publication)
    weights._store = Mock(use_version=use_version)
    prefetch_task = asyncio.create_task(weights.prefetch_versions())
    try:
        await wait_until(lambda: len(published_versions) == READ_COUNT)
        assert weights.is_download_stalled
    finally:
        await cancel_task(prefetch_task)
