"""Rewrites the archived pages that the ledger names: bundles their payloads or reduces them."""

import asyncio
import logging
from collections.abc import Iterator

from rollex.ledger.client.blobs import BlobClient
from rollex.ledger.client.replicas import LedgerClient
from rollex.ledger.client.samples import fetch_page, read_unmerged_payloads
from rollex.ledger.client.staging import Uploader, submit_with_uploads
from rollex.protocol.commands import BundlePayloads, ReducePage
from rollex.protocol.errors import RollexError
from rollex.protocol.pages import encode_bundle, encode_page, reduce_record
from rollex.protocol.queries import Compaction, GetCompaction
from rollex.protocol.samples import EXPORTABLE_STATES, Sample

BUNDLE_BYTES = 4 * 2**20

_POLL_S = 30.0
_RETRY_DELAY_S = 1.0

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
    samples = await fetch_page(ledger, blobs, compaction.page_index, compaction.digest)
    if compaction.is_reduction:
        data = encode_page(list(map(reduce_record, samples)))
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
        return BundlePayloads(compaction.page_index, samples[-1].leased_at_ms, uploads)

    await submit_with_uploads(ledger, blobs, upload_bundles)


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
