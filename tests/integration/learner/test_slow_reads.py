"""A learner of several cells whose link is slower than 2 MB/s."""

import contextlib
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from rollex.learner.cell_link import CellLink
from rollex.ledger.client.blobs import BlobClient
from tests.support.slow_link import SlowLink
from tests.support.stores import SECURITY, StoreCluster, create_blobs, store_everywhere
from tests.support.volunteers import open_memory_cluster
from tests.unit.learner.test_group_comparison import create_sample

LINK_BYTES_PER_S = 125_000


@pytest.mark.parametrize("is_stalled", [False, True])
async def test_read_at_1_mbit_s_is_discarded_only_if_it_stalls(tmp_path, is_stalled):
    sample = create_sample(1)
    sample.record = replace(sample.record, payload_size=10**6)

    async def read_payload(_records):
        await blobs.get_blobs(digests)
        return [sample]

    async def list_current_cells():
        return [0, 1]

    async def report_unreachable_cell(_cell_index):
        pass

    async with contextlib.AsyncExitStack() as stack:
        stores, link = StoreCluster(tmp_path), SlowLink(LINK_BYTES_PER_S)
        await stores.start()
        stack.push_async_callback(stores.stop)
        stack.push_async_callback(link.aclose)
        digests = await store_everywhere(stores, create_blobs(1, sample.record.payload_size))
        if is_stalled:
            # The other two stores keep answering that they lack the blob.
            digests = [bytes(32)]
            await stores.stop_store(0)
        blobs = BlobClient([await link.open_proxy(a) for a in stores.addresses], SECURITY)
        stack.callback(blobs.close)
        cluster = await stack.enter_async_context(open_memory_cluster())
        clients = SimpleNamespace(ledger=cluster.ledger, blobs=blobs)
        epoch = cluster.ledger.exchange.state.root.epoch
        cell_link = CellLink(1, clients, None, epoch, list_current_cells, report_unreachable_cell)
        stack.callback(cell_link.close)
        cell_link.reader.read_claimed_samples = read_payload

        samples = await cell_link.read_claimed_samples([sample.record])

    assert len(samples) == (0 if is_stalled else 1)
