"""Writes finished pages of samples to the blob stores, which frees the replicas' memory."""

import logging

import msgspec

from rollex.ledger.blob_client import BlobClient
from rollex.ledger.client import LedgerClient
from rollex.protocol.commands import ArchivePage
from rollex.protocol.errors import CorruptDataError, RefusedError
from rollex.protocol.queries import GetFinishedPage
from rollex.protocol.samples import Sample
from rollex.transport.backoff import Backoff

logger = logging.getLogger(__name__)

PAGE_FORMAT = 1
_POLL_S = 30.0


def encode_page(samples: list[Sample]) -> bytes:
    """Encode a page without the commitments, which matter only until a sample is terminal."""
    records = [msgspec.structs.replace(sample, commitment=b"") for sample in samples]
    return bytes([PAGE_FORMAT]) + msgspec.msgpack.encode(records)


def decode_page(data: bytes) -> list[Sample]:
    if data[:1] != bytes([PAGE_FORMAT]):
        raise CorruptDataError(f"archive page format is {data[:1].hex()}, not {PAGE_FORMAT:02x}")
    try:
        return msgspec.msgpack.decode(data[1:], type=list[Sample])
    except (msgspec.DecodeError, ValueError) as error:
        raise CorruptDataError(f"an archive page does not parse: {error}") from error


async def run_archiver(ledger: LedgerClient, blobs: BlobClient) -> None:
    """Archive pages until cancelled. One archiver is enough, and several do no harm."""
    backoff = Backoff()
    while True:
        page = await ledger.query(GetFinishedPage(), wait_s=_POLL_S)
        if page is None:
            continue
        try:
            upload = await blobs.put_blobs([encode_page(page.samples)], is_bulk=True)
            await ledger.submit(ArchivePage(page.page_index, upload))
            backoff.reset()
        except RefusedError as error:
            logger.warning("archiving page %d again: %s", page.page_index, error)
            await backoff.sleep()
