"""Finds the records of a range of steps by binary search, since sample IDs follow lease order."""

import logging
from collections.abc import Callable

from rollex.admin.backup_losses import describe_lost_pages
from rollex.cluster.clients import ADMIN_TIMEOUT_S
from rollex.ledger.client.cells import CellClients
from rollex.ledger.client.samples import fetch_page, read_samples
from rollex.protocol.cells import SAMPLE_IDS_PER_CELL
from rollex.protocol.limits import MAX_LAG, SAMPLES_PER_ARCHIVE_PAGE
from rollex.protocol.queries import GetStatus, ReadSamples, Status
from rollex.protocol.samples import Sample, get_page_index

_logger = logging.getLogger(__name__)


async def read_page(cell: CellClients, page_index: int) -> list[Sample]:
    """Warn if a recovery has lost the page, since the caller's result then lacks its records."""
    if (samples := await _fetch_records(cell, page_index)) is None:
        _logger.warning("%s", describe_lost_pages(range(page_index, page_index + 1)))
    return samples or []


async def _fetch_records(cell: CellClients, page_index: int) -> list[Sample] | None:
    first_id = page_index * SAMPLES_PER_ARCHIVE_PAGE + 1
    [entry] = await cell.ledger.query(ReadSamples([first_id]), timeout_s=ADMIN_TIMEOUT_S)
    if isinstance(entry, bytes):
        return await fetch_page(cell.ledger, cell.blobs, page_index, entry) or None
    sample_ids = range(first_id, first_id + SAMPLES_PER_ARCHIVE_PAGE)
    return list(filter(None, await read_samples(cell.ledger, cell.blobs, sample_ids)))


async def find_pages(cell: CellClients, steps: range) -> range:
    """Return pages that include every sample that was leased or consumed during `steps`."""
    status = await cell.ledger.query(GetStatus(), timeout_s=ADMIN_TIMEOUT_S)
    pages, totals = _list_pages(status), status.totals
    max_lag = max(totals.max_observed_lag, totals.max_observed_context_lag)
    first_lease_step = steps.start - max_lag - totals.max_start_delay

    def may_be_in_range(samples: list[Sample]) -> bool:
        return all(_get_latest_lease_step(sample) >= first_lease_step for sample in samples)

    def is_after_range(samples: list[Sample]) -> bool:
        return any(sample.version - totals.max_start_delay >= steps.stop for sample in samples)

    start = await _find_first_page(cell, pages, may_be_in_range)
    stop = await _find_first_page(cell, pages, is_after_range)
    return range(max(pages.start, start - 1), min(stop + 1, pages.stop))


async def find_version_pages(cell: CellClients, versions: range | None) -> range:
    """Return pages that include every sample whose first version is in `versions`, or all pages."""
    if versions is None:
        return _list_pages(await cell.ledger.query(GetStatus(), timeout_s=ADMIN_TIMEOUT_S))
    return await find_pages(cell, range(versions.start, versions.stop + MAX_LAG))


def _list_pages(status: Status) -> range:
    first_id = status.cell_index * SAMPLE_IDS_PER_CELL + 1
    return range(get_page_index(first_id), get_page_index(status.last_sample_id) + 1)


def _get_latest_lease_step(sample: Sample) -> int:
    return sample.version + MAX_LAG if sample.step is None else sample.step


async def _find_first_page(
    cell: CellClients, pages: range, predicate: Callable[[list[Sample]], bool]
) -> int:
    """Return a page that meets `predicate` while the page before it does not, or an end."""
    low, high = pages.start, pages.stop
    while low < high:
        middle = (low + high) // 2
        if predicate(await _fetch_records(cell, middle) or []):
            high = middle
        else:
            low = middle + 1
    return low
