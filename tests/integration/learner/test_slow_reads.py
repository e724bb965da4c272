"""A learner of several cells whose link to one of them is slower than 2 MB/s."""

import contextlib
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from rollex.learner.cells import MultiCellSupply
from rollex.ledger.client.blobs import BlobClient
from tests.support.slow_link import SlowLink
from tests.support.stores import SECURITY, StoreCluster, create_blobs, store_everywhere
from tests.support.volunteers import open_memory_cluster
from tests.unit.learner.test_group_comparison import create_sample

LINK_BYTES_PER_S = 125_000


@pytest.mark.parametrize(
    ("is_stalled", "other_ready_count", "other_bytes_per_s", "is_discarded"),
    [
        (False, 0, 10**8, False),
        (False, 1, LINK_BYTES_PER_S, False),
        (False, 1, 10**8, True),
        (True, 0, 10**8, True),
    ],
)
async def test_read_at_1_mbit_s_is_discarded_only_if_it_stalls_or_another_cell_is_faster(
    tmp_path, is_stalled, other_ready_count, other_bytes_per_s, is_discarded
):
    sample = create_sample(1)
    sample.record = replace(sample.record, payload_size=10**6)

    async def read_payload(_records):
        await blobs.get_blobs(digests)
        return [sample]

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
        supply = MultiCellSupply([clients] * 2, None, cluster.ledger.exchange.state.root.epoch, 0)
        stack.callback(supply.close)
        slow_link, other_link = supply._links
        slow_link.reader.read_claimed_samples = read_payload
        other_link.count_ready_samples = AsyncMock(return_value=other_ready_count)
        other_link.read_bytes_per_s = other_bytes_per_s

        samples = await supply.read_claimed_samples([sample.record])

    assert len(samples) == (0 if is_discarded else 1)
