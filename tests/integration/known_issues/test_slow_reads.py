"""A learner of several cells whose link is slower than 2 MB/s."""

import asyncio
import contextlib
from types import SimpleNamespace

from msgspec.structs import replace

from rollex.learner.cell_link import CellLink
from tests.support.known_issues import mark_known_issue
from tests.support.volunteers import open_memory_cluster
from tests.unit.learner.test_group_comparison import create_sample

LINK_BYTES_PER_S = 125_000


@mark_known_issue("a read's deadline ignores its progress", is_deterministic=False)
async def test_read_from_a_healthy_cell_at_1_mbit_s_is_not_discarded():
    sample = create_sample(1)
    sample.record = replace(sample.record, payload_size=10**6)

    async def read_slowly(records):
        await asyncio.sleep(sum(record.payload_size for record in records) / LINK_BYTES_PER_S)
        return [sample]

    async def list_current_cells():
        return [0, 1]

    async with open_memory_cluster() as cluster:
        clients = SimpleNamespace(ledger=cluster.ledger, blobs=cluster.stores)
        epoch = cluster.ledger.exchange.state.root.epoch
        with contextlib.closing(CellLink(1, clients, None, epoch, list_current_cells)) as link:
            link.reader.read_claimed_samples = read_slowly
            assert len(await link.read_claimed_samples([sample.record])) == 1
