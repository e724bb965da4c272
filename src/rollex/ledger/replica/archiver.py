"""Writes finished pages of samples to the blob stores, which frees the replicas' memory."""

import asyncio
import logging
from collections.abc import Callable

from rollex.ledger.client.blobs import BlobClient
from rollex.ledger.client.cells import CellClients
from rollex.ledger.client.replicas import LedgerClient
from rollex.ledger.client.run_watcher import watch_run
from rollex.ledger.replica.compactor import run_compactor
from rollex.protocol.commands import ArchivePage
from rollex.protocol.errors import RefusedError
from rollex.protocol.limits import SAMPLES_PER_ARCHIVE_PAGE
from rollex.protocol.pages import COMMITMENT_PREFIX_BYTES, encode_page
from rollex.protocol.queries import ListFinishedPages, ReadSamples
from rollex.protocol.samples import Sample

logger = logging.getLogger(__name__)

_POLL_S = 30.0
# A read blocks the state machine, and then the leader's event loop, for under a millisecond.
SAMPLES_PER_READ = SAMPLES_PER_ARCHIVE_PAGE // 4
# With one page at a time, a busy ledger's latency would keep the archiver behind the intake.
_MAX_CONCURRENT_PAGES = 8
# A checkpoint finishes a step's pages at once, and encoding each blocks the leader's event loop.
# So the waiting pages start evenly over this time, and at most the second time apart.
_BACKLOG_DURATION_S = 10.0
_MAX_PAGE_INTERVAL_S = 0.2
# While every listed page is being archived.
_LIST_INTERVAL_S = 0.1
_RETRY_DELAY_S = 1.0


async def archive_every_run(connect: Callable[[], CellClients]) -> None:
    """Run an archiver for each run in turn. A client belongs to one run, so each gets its own."""
    while True:
        cell = connect()
        try:
            views = watch_run(cell.ledger)
            await anext(views)
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(run_archiver(cell.ledger, cell.blobs))
                async for _ in views:
                    pass
        except* RefusedError as errors:
            logger.info("the archiver starts again: %s", errors.exceptions[0])
            await asyncio.sleep(_RETRY_DELAY_S)
        finally:
            await cell.close()


async def run_archiver(ledger: LedgerClient, blobs: BlobClient) -> None:
    """Archive pages until cancelled. One archiver is enough, and several do no harm."""
    running_indexes: set[int] = set()
    slots = asyncio.Semaphore(_MAX_CONCURRENT_PAGES)

    async def archive_and_release(page_index: int) -> None:
        await _archive_page(ledger, blobs, page_index)
        running_indexes.remove(page_index)
        slots.release()

    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(run_compactor(ledger, blobs))
        while True:
            listed_indexes = await ledger.query(ListFinishedPages(), wait_s=_POLL_S)
            page_indexes = [index for index in listed_indexes if index not in running_indexes]
            if not page_indexes:
                await asyncio.sleep(_LIST_INTERVAL_S)
            for page_index in page_indexes:
                await slots.acquire()
                running_indexes.add(page_index)
                tasks.create_task(archive_and_release(page_index))
                await asyncio.sleep(
                    min(_BACKLOG_DURATION_S / len(page_indexes), _MAX_PAGE_INTERVAL_S)
                )


async def _archive_page(ledger: LedgerClient, blobs: BlobClient, page_index: int) -> None:
    first_id = page_index * SAMPLES_PER_ARCHIVE_PAGE + 1
    samples = []
    for start_id in range(first_id, first_id + SAMPLES_PER_ARCHIVE_PAGE, SAMPLES_PER_READ):
        query = ReadSamples(list(range(start_id, start_id + SAMPLES_PER_READ)))
        for sample in await ledger.query(query):
            if not isinstance(sample, Sample):
                # Another archiver has archived the page.
                return
            sample.commitment = sample.commitment[:COMMITMENT_PREFIX_BYTES]
            samples.append(sample)
    try:
        upload = await blobs.put_blobs([encode_page(samples)], is_bulk=True)
        await ledger.submit(ArchivePage(page_index, upload))
    except RefusedError as error:
        logger.warning("archiving page %d again: %s", page_index, error)
        await asyncio.sleep(_RETRY_DELAY_S)
