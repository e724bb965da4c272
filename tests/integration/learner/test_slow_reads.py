"""A learner of several cells whose link to one of them is slower than 2 MB/s."""

import asyncio
import contextlib
import math
import time
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from rollex.learner.cells import MultiCellSupply
from rollex.ledger.client.blobs import BlobClient
from tests.support.slow_link import SlowLink
from tests.support.stores import SECURITY, StoreCluster, create_blobs, store_everywhere
from tests.support.volunteers import open_memory_cluster
from tests.unit.learner.test_group_comparison import create_sample

LINK_BYTES_PER_S = 125_000
PAYLOAD_SIZE = 10**6


class OtherCellLink:
    """Its rate is `rate_ratio` times that of `slow_link`, however busy this machine is."""

    delivered_count = 0

    def __init__(self, slow_link, ready_count, rate_ratio):
        self._slow_link, self._ready_count, self._rate_ratio = slow_link, ready_count, rate_ratio

    @property
    def read_bytes_per_s(self):
        return self._rate_ratio * self._slow_link.read_bytes_per_s

    async def count_ready_samples(self):
        return self._ready_count

    def close(self):
        pass


async def read_from_slow_cell(
    tmp_path,
    other_ready_count,
    rate_ratio,
    payload_size,
    *,
    is_stalled=False,
    recorded_size=None,
    pause_s=0,
):
    """Return the number of samples read, and the rate that the learner measured for their cell."""
    sample = create_sample(1)
    sample.record = replace(sample.record, payload_size=recorded_size or payload_size)

    async def read_payload(_records):
        asyncio.get_running_loop().call_soon(time.sleep, pause_s)
        await blobs.get_blobs(digests)
        return [sample]

    async with contextlib.AsyncExitStack() as stack:
        stores, link = StoreCluster(tmp_path), SlowLink(LINK_BYTES_PER_S)
        await stores.start()
        stack.push_async_callback(stores.stop)
        stack.push_async_callback(link.aclose)
        digests = await store_everywhere(stores, create_blobs(1, payload_size))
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
        slow_link = supply._links[0]
        slow_link.reader.read_claimed_samples = read_payload
        supply._links[1] = OtherCellLink(slow_link, other_ready_count, rate_ratio)

        samples = await supply.read_claimed_samples([sample.record])

    return len(samples), slow_link.read_bytes_per_s


@pytest.mark.parametrize(
    ("is_stalled", "other_ready_count", "rate_ratio", "is_discarded"),
    [
        (False, 0, math.inf, False),
        (False, 1, 3.9, False),
        (False, 1, 4.1, True),
        (True, 0, math.inf, True),
    ],
)
async def test_read_at_1_mbit_s_is_discarded_only_if_it_stalls_or_another_cell_is_faster(
    tmp_path, is_stalled, other_ready_count, rate_ratio, is_discarded
):
    sample_count, bytes_per_s = await read_from_slow_cell(
        tmp_path, other_ready_count, rate_ratio, PAYLOAD_SIZE, is_stalled=is_stalled
    )
    assert sample_count == (0 if is_discarded else 1)
    # A discarded read has taken over 4 s, and so gives only an upper bound.
    assert bytes_per_s <= (PAYLOAD_SIZE / 4 if is_discarded else 1.01 * LINK_BYTES_PER_S)


async def test_read_that_is_not_overdue_continues_beside_a_faster_cell(tmp_path):
    sample_count, _ = await read_from_slow_cell(
        tmp_path, 1, math.inf, LINK_BYTES_PER_S, recorded_size=10**9
    )
    assert sample_count == 1


async def test_pause_of_the_learner_is_no_stall_of_its_read(tmp_path):
    sample_count, _ = await read_from_slow_cell(tmp_path, 0, math.inf, LINK_BYTES_PER_S, pause_s=5)
    assert sample_count == 1
