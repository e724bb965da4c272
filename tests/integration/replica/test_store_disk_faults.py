"""A node's status when only its store's disk hangs or fails."""

import asyncio
import contextlib

import pytest

from rollex.ledger.blobstore.server import run_store
from rollex.ledger.client.blobs import BlobClient
from tests.support.replicas import TIMEOUT_S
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
