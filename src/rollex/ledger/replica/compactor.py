"""Rewrites the archived pages that the ledger names: bundles, reduces or merges them."""

import asyncio
import logging
import time
from collections.abc import Iterator

from rollex.ledger.client.blobs import BlobClient
from rollex.ledger.client.replicas import LedgerClient
from rollex.ledger.client.samples import fetch_page, read_deletable_blobs, read_unmerged_payloads
from rollex.ledger.client.staging import Uploader, submit_with_uploads
from rollex.protocol.commands import BundlePayloads, ReducePage, StoreVolume
from rollex.protocol.errors import CorruptDataError, RollexError
from rollex.protocol.pages import (
    drop_payload_locations,
    encode_bundle,
    encode_lost_page,
    encode_page,
    reduce_record,
)
from rollex.protocol.queries import Compaction, GetCompaction
from rollex.protocol.samples import EXPORTABLE_STATES, Sample
from rollex.protocol.volumes import decode_page_address, encode_volume

BUNDLE_BYTES = 4 * 2**20

_POLL_S = 30.0
_RETRY_DELAY_S = 1.0
_READ_TIMEOUT_S = 30.0
_TYPICAL_PAGE_BYTES = 128 * 2**10

_logger = logging.getLogger(__name__)


async def run_compactor(ledger: LedgerClient, blobs: BlobClient) -> None:
    while True:
        if compaction := await ledger.query(GetCompaction(), wait_s=_POLL_S):
            try:
                await compact_page(ledger, blobs, compaction)
            except RollexError as error:
                _logger.warning("compacting page %d again: %s", compaction.page_index, error)
                await asyncio.sleep(_RETRY_DELAY_S)


async def compact_page(ledger: LedgerClient, blobs: BlobClient, compaction: Compaction) -> None:
    if compaction.merged_digests or (
        compaction.is_reduction and decode_page_address(compaction.address)
    ):
        started_at = time.monotonic()
        await _write_volume(ledger, blobs, compaction)
        # A run from before volumes has a long backlog, which must leave time for its samples.
        await asyncio.sleep(time.monotonic() - started_at)
        return
    samples = await fetch_page(ledger, blobs, compaction.page_index, compaction.address)
    if compaction.is_reduction:
        data = _encode_reduced_page(compaction.page_index, samples)
        await ledger.submit(
            ReducePage(compaction.page_index, await blobs.put_blobs([data], is_bulk=True))
        )
        return

    async def upload_bundles(uploader: Uploader) -> BundlePayloads:
        uploads = []
        for group in _group_exportable_samples(samples):
            found = await read_unmerged_payloads(ledger, blobs, group)
            pairs = zip(group, found, strict=True)
            if payloads := {sample.sample_id: data for sample, data in pairs if data}:
                uploads.append(await uploader.put_private([encode_bundle(payloads)]))
        last_leased_at_ms = samples[-1].leased_at_ms if samples else 0
        return BundlePayloads(compaction.page_index, last_leased_at_ms, uploads)

    await submit_with_uploads(ledger, blobs, upload_bundles)


async def _write_volume(ledger: LedgerClient, blobs: BlobClient, compaction: Compaction) -> None:
    if (volume := decode_page_address(compaction.address)) is None:
        first_index = compaction.page_index
        found = await read_deletable_blobs(
            ledger,
            blobs,
            compaction.merged_digests,
            timeout_s=_READ_TIMEOUT_S,
            max_blob_bytes=_TYPICAL_PAGE_BYTES,
        )
        if len(pages := list(filter(None, found))) < len(found):
            raise CorruptDataError(
                f"no store holds {len(found) - len(pages)} of the pages to merge"
            )
        pages = await asyncio.to_thread(lambda: list(map(drop_payload_locations, pages)))
    else:
        first_index, pages = volume.first_page_index, []
        for index in range(first_index, volume.end_page_index):
            samples = await fetch_page(ledger, blobs, index, compaction.address)
            pages.append(_encode_reduced_page(index, samples))
    data, table_digest = await asyncio.to_thread(encode_volume, pages)
    upload = await blobs.put_blobs([data], is_bulk=True)
    fields = compaction.reduced_page_count, compaction.is_reduction, upload, table_digest
    await ledger.submit(StoreVolume(first_index, len(pages), *fields))


def _encode_reduced_page(page_index: int, samples: list[Sample]) -> bytes:
    if not samples:
        return encode_lost_page(page_index)
    return encode_page(list(map(reduce_record, samples)))


def _group_exportable_samples(samples: list[Sample]) -> Iterator[list[Sample]]:
    group: list[Sample] = []
    byte_count = 0
    for sample in samples:
        if sample.state in EXPORTABLE_STATES:
            group.append(sample)
            byte_count += sample.payload_size
        if byte_count >= BUNDLE_BYTES:
            yield group
            group, byte_count = [], 0
    yield group
