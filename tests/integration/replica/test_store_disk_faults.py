"""A node's status when its store's or its log's disk hangs, fails or is full."""

import asyncio
import contextlib

import pytest

from rollex.admin.replica_copy import copy_replica
from rollex.admin.status import get_cell_status
from rollex.ledger.blobstore.server import run_store
from rollex.ledger.client.blobs import BlobClient
from tests.support.replicas import TIMEOUT_S
from tests.support.scenario import poll_until
from tests.support.stores import NODE_INDEXES, SECURITY, FaultyDisk


@pytest.fixture
def store_disks(monkeypatch):
    disks = [FaultyDisk() for _ in NODE_INDEXES]
    monkeypatch.setattr(
        "tests.support.replicas.run_store",
        lambda options: run_store(options, disks[options.node_index]),
    )
    return disks


@pytest.mark.parametrize("is_hung", [True, False])
async def test_node_reports_a_fault_of_its_store_disk(store_disks, ledger, is_hung):
    await ledger.list_nodes()
    disk = store_disks[0]
    with contextlib.closing(BlobClient(ledger._store_addresses, SECURITY)) as blobs:
        try:
            if is_hung:
                disk.is_running.clear()
            else:
                disk.failing_operation = "sync"
            put = asyncio.create_task(blobs.put_blobs([b"payload"], spare_wait_s=TIMEOUT_S))
            await ledger.wait_for_status(0, lambda s: "store's disk" in (s.waiting_reason or ""))
        finally:
            put.cancel()
            disk.failing_operation = None
            disk.is_running.set()
    await ledger.wait_for_status(0, lambda status: status.waiting_reason is None)


async def wait_for_quorum_problem(ledger, expected):
    async def has_expected_problem():
        return (await get_cell_status(ledger.client)).quorum_problem == expected

    await poll_until(has_expected_problem)


async def test_full_stores_are_the_stated_cause_and_can_be_backed_up(store_disks, ledger):
    await ledger.list_nodes()
    with contextlib.closing(BlobClient(ledger._store_addresses, SECURITY)) as blobs:
        for disk in store_disks:
            disk.failing_operation = "write"
        put = asyncio.create_task(blobs.put_blobs([b"payload"]))
        try:
            await wait_for_quorum_problem(
                ledger, "fewer than two blob stores can write to their disks"
            )
            for index in NODE_INDEXES:
                await ledger.wait_for_status(index, lambda s: "full" in (s.waiting_reason or ""))
            await copy_replica(ledger.client, SECURITY.cluster_id, None)
        finally:
            put.cancel()
            for disk in store_disks:
                disk.failing_operation = None
    await ledger.list_nodes()
    await wait_for_quorum_problem(ledger, None)


async def test_logs_that_cannot_be_written_are_no_quorum(ledger):
    await ledger.list_nodes()
    for disk in ledger.disks:
        disk.failing_operation = "sync"
    try:
        await wait_for_quorum_problem(
            ledger, "fewer than two ledger replicas can write to their disks"
        )
    finally:
        for disk in ledger.disks:
            disk.failing_operation = None
    await wait_for_quorum_problem(ledger, None)
