"""Reads of a blob that was just deleted, while one store is down."""

import asyncio
import os
from functools import partial
from unittest.mock import AsyncMock, Mock

import pytest

from rollex.admin import backup
from rollex.environments.stored import StoredProblems
from rollex.ledger.client.replica_protocol import NodeStatus
from rollex.ledger.client.samples import (
    fetch_page,
    read_check_payloads,
    read_deletable_blobs,
    read_retained_blobs,
)
from rollex.protocol.errors import Reason, RefusedError, UnavailableError
from rollex.protocol.manifests import StoredFile
from rollex.protocol.records import Run
from rollex.weights.cache.sources import BlobSource
from tests.support.stores import create_sample

HEALTHY = NodeStatus(0, "follower")


@pytest.fixture(autouse=True)
async def stop_last_store(cluster):
    await cluster.stop_store(2)


def create_ledger(*statuses):
    return Mock(get_node_statuses=AsyncMock(return_value=statuses))


async def test_backup_starts_again_after_a_deletion_while_a_store_is_down(cluster):
    cell = Mock(ledger=create_ledger(HEALTHY, HEALTHY, None), blobs=cluster.client)
    with pytest.raises(backup.SourceChangedError):
        await backup._copy_blobs(cell, [os.urandom(32)], set(), writer=None)


async def test_blob_is_not_taken_for_deleted_while_a_second_store_is_repaired(cluster):
    ledger = create_ledger(HEALTHY, NodeStatus(1, "follower", waiting_reason="repair"), None)
    with pytest.raises(UnavailableError):
        await read_deletable_blobs(ledger, cluster.client, [os.urandom(32)], timeout_s=1)


@pytest.mark.parametrize(
    "read_blobs", [read_retained_blobs, partial(read_deletable_blobs, timeout_s=6)]
)
async def test_read_succeeds_if_a_stopped_store_is_reported_only_after_it_began(
    cluster, monkeypatch, read_blobs
):
    monkeypatch.setattr("rollex.ledger.client.samples._RETAINED_READ_TIMEOUT_S", 3)
    digests = cluster.pin_upload(await cluster.client.put_blobs([b"stored"]))
    statuses = [[HEALTHY] * 3, [HEALTHY, HEALTHY, None]]
    ledger = Mock(get_node_statuses=AsyncMock(side_effect=statuses))
    assert await read_blobs(ledger, cluster.client, [*digests, bytes(32)]) == [b"stored", None]


async def test_reduced_page_is_read_under_its_new_digest(cluster):
    digests = cluster.pin_upload(await cluster.client.put_blobs([b"page"], is_bulk=True))
    ledger = Mock(query=AsyncMock(return_value=digests))
    async with asyncio.timeout(30):
        assert await fetch_page(ledger, cluster.client, 0, os.urandom(32), bytes) == b"page"


async def test_read_of_the_problems_ends_with_its_run(cluster):
    ledger = Mock(query=AsyncMock(return_value=Mock(run_id=b"next")))
    run = Run(Mock(run_id=b"ended"), StoredFile(os.urandom(32), 1), bytes(32), 1)
    source = BlobSource(partial(cluster.client.get_blobs, is_bulk=True))
    with pytest.raises(RefusedError) as raised:
        await asyncio.wait_for(StoredProblems.fetch_all(ledger, source, run), 30)
    assert raised.value.reason is Reason.OTHER_RUN


async def test_read_of_a_stored_and_a_deleted_blob_times_out(cluster):
    digests = cluster.pin_upload(await cluster.client.put_blobs([b"stored"]))
    with pytest.raises(UnavailableError):
        await asyncio.wait_for(cluster.client.get_blobs([*digests, bytes(32)], timeout_s=1), 20)


async def test_verifier_reads_the_payloads_beside_a_deleted_one(cluster):
    cluster.pin_upload(await cluster.client.put_blobs([b"stored"]))
    samples = [create_sample(b"stored", 1), create_sample(b"deleted", 2)]
    deleted = {samples[1].payload_digest}
    ledger = Mock(query=AsyncMock(side_effect=lambda query: [*deleted.intersection(query.digests)]))
    async with asyncio.timeout(30):
        assert await read_check_payloads(ledger, cluster.client, samples) == [b"stored", None]
