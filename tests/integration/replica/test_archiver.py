"""The archiver against the real state machine."""

import asyncio
from unittest import mock

from msgspec.structs import replace

from rollex.ledger.client.samples import read_samples
from rollex.ledger.replica.archiver import archive_every_run, run_archiver
from rollex.protocol.commands import EndRun
from rollex.protocol.limits import SAMPLES_PER_ARCHIVE_PAGE
from tests.support.exchange import Harness
from tests.support.volunteers import MemoryLedger, MemoryStores, cancel_task
from tests.support.waiting import wait_until


def finish_two_pages():
    harness, ledger, stores = Harness(max_batch_samples=10**6), MemoryLedger(), MemoryStores()
    ledger.exchange = harness.exchange
    for _ in range(2):
        harness.add_volunteer().submit_samples(SAMPLES_PER_ARCHIVE_PAGE)
        harness.verify_all()
        harness.consume()
    harness.publish()
    harness.advance_time()
    return harness, ledger, stores


async def test_concurrent_archivers_keep_every_field_but_shorten_the_commitment():
    harness, ledger, stores = finish_two_pages()
    expected = [
        replace(sample, commitment=sample.commitment[:4]) for sample in harness.state.samples
    ]

    archivers = []
    # The later ones are still reading a page when the first has archived it.
    for _ in range(6):
        archivers.append(asyncio.create_task(run_archiver(ledger, stores)))
        await asyncio.sleep(0)
    await wait_until(lambda: len(harness.state.samples) == 0)

    assert await read_samples(ledger, stores, [s.sample_id for s in expected]) == expected
    assert not any(archiver.done() for archiver in archivers)
    await asyncio.gather(*map(cancel_task, archivers))


async def test_each_run_is_archived_with_new_clients():
    first, ledger, stores = finish_two_pages()
    connect = mock.Mock(return_value=mock.AsyncMock(ledger=ledger, blobs=stores))
    archiver = asyncio.create_task(archive_every_run(connect))
    await wait_until(lambda: len(first.state.samples) == 0)
    first.apply(EndRun(first.state.run_id, None))
    await wait_until(lambda: connect.call_count == 2)

    second = finish_two_pages()[0]
    ledger.exchange = second.exchange
    await wait_until(lambda: len(second.state.samples) == 0)
    await cancel_task(archiver)
