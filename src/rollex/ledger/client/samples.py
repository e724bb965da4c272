"""Reads sample records, from the ledger's memory or an archive page, and their payloads."""

import contextlib
from collections.abc import Awaitable, Callable, Sequence
from functools import partial

from rollex.ledger.client.blobs import BlobClient, read_while_needed
from rollex.ledger.client.replicas import LedgerClient
from rollex.protocol.batches import SampleRecord
from rollex.protocol.errors import CorruptDataError, UnavailableError
from rollex.protocol.limits import MAX_SAMPLES_PER_COMMAND, SAMPLES_PER_ARCHIVE_PAGE
from rollex.protocol.pages import decode_bundle, decode_page
from rollex.protocol.queries import ListBundles, ListDeletedBlobs, ReadLocalSamples, ReadSamples
from rollex.protocol.samples import EXPORTABLE_STATES, Sample, get_page_index
from rollex.protocol.volumes import decode_page_address
from rollex.storage.blob_batch import MAX_BLOB_BYTES

# Ticks expire samples some time after the publication that makes them stale.
_EXPIRY_WAIT_S = 30.0
_RETAINED_READ_TIMEOUT_S = 10.0
_ALL_STORES_TIMEOUT_S = 5.0


async def read_samples(
    ledger: LedgerClient,
    blobs: BlobClient,
    sample_ids: Sequence[int],
    decode: Callable[[bytes], list[Sample]] = decode_page,
    *,
    is_local: bool = False,
) -> list[Sample | None]:
    """Return the record of each ID, or None if it was never issued or its page is lost.

    Sorted IDs read fastest. `is_local` selects `ReadLocalSamples`, which a cell answers while it is
    cut off from the root.
    """
    samples: list[Sample | None] = []
    for start in range(0, len(sample_ids), MAX_SAMPLES_PER_COMMAND):
        batch_ids = list(sample_ids[start : start + MAX_SAMPLES_PER_COMMAND])
        query = ReadLocalSamples(batch_ids) if is_local else ReadSamples(batch_ids)
        entries = await ledger.query(query, wait_s=_EXPIRY_WAIT_S)
        archived: dict[int, Sample] = {}
        expected_ids = set(batch_ids)
        addresses = {
            get_page_index(sample_id): entry
            for sample_id, entry in zip(batch_ids, entries, strict=True)
            if isinstance(entry, bytes)
        }
        for page_index, address in addresses.items():
            page = await fetch_page(ledger, blobs, page_index, address, decode, is_local=is_local)
            archived.update((s.sample_id, s) for s in page if s.sample_id in expected_ids)
        samples += [
            archived.get(sample_id) if isinstance(entry, bytes) else entry
            for sample_id, entry in zip(batch_ids, entries, strict=True)
        ]
    return samples


async def read_live_payloads(
    ledger: LedgerClient,
    blobs: BlobClient,
    samples: Sequence[Sample | SampleRecord],
    *,
    is_local: bool = False,
) -> list[bytes | None]:
    """Return each payload, or None if it is lost or its sample ended while the read was stalled.

    A ban or an expiry deletes payloads. With a store down, a read of one would never return.
    """
    unread = samples

    async def are_all_live() -> bool:
        nonlocal unread
        sample_ids = [sample.sample_id for sample in unread]
        records = await read_samples(ledger, blobs, sample_ids, is_local=is_local)
        pairs = zip(unread, records, strict=True)
        unread = [sample for sample, record in pairs if record and not record.state.is_terminal]
        return len(unread) == len(sample_ids)

    while (found := await read_while_needed(blobs.get_payloads(unread), are_all_live)) is None:
        pass
    return _align_payloads(samples, unread, found)


async def read_check_payloads(
    ledger: LedgerClient, blobs: BlobClient, samples: Sequence[Sample]
) -> list[bytes | None]:
    """Like `read_live_payloads`, but a check may keep the payload of a sample that has ended."""
    unread = samples

    async def are_all_kept() -> bool:
        nonlocal unread
        query = ListDeletedBlobs([*{sample.blob_digest for sample in unread}])
        deleted_digests = set(await ledger.query(query))
        unread = [sample for sample in unread if sample.blob_digest not in deleted_digests]
        return not deleted_digests

    while (found := await read_while_needed(blobs.get_payloads(unread), are_all_kept)) is None:
        pass
    return _align_payloads(samples, unread, found)


async def read_retained_payloads(
    ledger: LedgerClient, blobs: BlobClient, samples: Sequence[Sample]
) -> list[bytes | None]:
    """Return each payload, from its own bundle or its page's, or None if it is deleted."""
    found = await read_unmerged_payloads(ledger, blobs, samples)
    pairs = list(zip(samples, found, strict=True))
    # A payload's own bundle is deleted only after those of its page are listed.
    absent = [s for s, data in pairs if data is None and s.state in EXPORTABLE_STATES]
    bundled: dict[int, bytes] = {}
    for page_index in {get_page_index(sample.sample_id) for sample in absent}:
        for digest in await ledger.query(ListBundles(page_index)):
            [data] = await read_retained_blobs(ledger, blobs, [digest], is_bulk=True)
            bundled |= {} if data is None else decode_bundle(data)
    return [data or bundled.get(sample.sample_id) for sample, data in pairs]


async def read_unmerged_payloads(
    ledger: LedgerClient, blobs: BlobClient, samples: Sequence[Sample]
) -> list[bytes | None]:
    """Return each payload from the bundle that its gateway wrote, or None if that is deleted."""

    async def read_payloads(client: BlobClient) -> list[bytes | None]:
        return await client.get_payloads(samples, timeout_s=_RETAINED_READ_TIMEOUT_S)

    return await _read_from_ready_stores(ledger, blobs, read_payloads)


async def read_retained_blobs(
    ledger: LedgerClient, blobs: BlobClient, digests: list[bytes], *, is_bulk: bool = False
) -> list[bytes | None]:
    async def read_blobs(client: BlobClient) -> list[bytes | None]:
        return await client.get_blobs(digests, is_bulk=is_bulk, timeout_s=_RETAINED_READ_TIMEOUT_S)

    return await _read_from_ready_stores(ledger, blobs, read_blobs)


async def read_deletable_blobs(
    ledger: LedgerClient,
    blobs: BlobClient,
    digests: Sequence[bytes],
    *,
    timeout_s: float,
    max_blob_bytes: int = MAX_BLOB_BYTES,
) -> list[bytes | None]:
    """Like `read_retained_blobs`, for blobs that are rarely deleted: it first asks all stores."""

    async def read_blobs(client: BlobClient, timeout_s: float) -> list[bytes | None]:
        return await client.get_blobs(
            digests, is_bulk=True, max_blob_bytes=max_blob_bytes, timeout_s=timeout_s
        )

    first_timeout_s = min(timeout_s / 2, _ALL_STORES_TIMEOUT_S)
    with contextlib.suppress(UnavailableError):
        return await read_blobs(blobs, first_timeout_s)
    return await _read_from_ready_stores(
        ledger, blobs, partial(read_blobs, timeout_s=timeout_s - first_timeout_s)
    )


async def fetch_page(
    ledger: LedgerClient,
    blobs: BlobClient,
    page_index: int,
    address: bytes,
    decode: Callable[[bytes], list[Sample]] = decode_page,
    *,
    is_local: bool = False,
) -> list[Sample]:
    # The page may have been reduced or merged since `address` was read.
    sample_ids = [page_index * SAMPLES_PER_ARCHIVE_PAGE + 1]
    query = ReadLocalSamples(sample_ids) if is_local else ReadSamples(sample_ids)

    async def is_page_current() -> bool:
        return await ledger.query(query) == [address]

    reading = _read_page(blobs, page_index, address)
    [data] = await read_while_needed(reading, is_page_current) or [None]
    if data is not None:
        return decode(data)
    [entry] = await ledger.query(query)
    if not isinstance(entry, bytes) or entry == address:
        raise CorruptDataError(f"no store holds archive page {page_index}")
    return await fetch_page(ledger, blobs, page_index, entry, decode, is_local=is_local)


def _align_payloads(
    samples: Sequence[Sample | SampleRecord],
    subset: Sequence[Sample | SampleRecord],
    payloads: list[bytes | None],
) -> list[bytes | None]:
    """`payloads` are those of `subset`, a subsequence of `samples`."""
    if len(payloads) == len(samples):
        return payloads
    by_id = {s.sample_id: payload for s, payload in zip(subset, payloads, strict=True)}
    return [by_id.get(sample.sample_id) for sample in samples]


async def _read_page(blobs: BlobClient, page_index: int, address: bytes) -> list[bytes | None]:
    """Return a list of one page, which is None if no store holds it."""
    if (volume := decode_page_address(address)) is None:
        return await blobs.get_blobs([address], is_bulk=True)
    [table] = await blobs.get_payloads([volume.locate_table()])
    if table is None:
        return [None]
    return await blobs.get_payloads(
        [volume.locate_pages(table)[page_index - volume.first_page_index]]
    )


async def _read_from_ready_stores(
    ledger: LedgerClient,
    blobs: BlobClient,
    read_blobs: Callable[[BlobClient], Awaitable[list[bytes | None]]],
) -> list[bytes | None]:
    """A live blob is on two stores, so one that two repaired stores lack is deleted.

    A node reports that its store has stopped only seconds later, so a read that times out is
    repeated if the statuses then name another store.
    """
    index, tried_indexes = await _find_sole_unready_store(ledger), set()
    while True:
        tried_indexes.add(index)
        try:
            return await read_blobs(blobs if index is None else blobs.exclude_store(index))
        except UnavailableError:
            if (index := await _find_sole_unready_store(ledger)) in tried_indexes:
                raise


async def _find_sole_unready_store(ledger: LedgerClient) -> int | None:
    nodes = await ledger.get_node_statuses()
    unready_indexes = [i for i, node in enumerate(nodes) if not (node and node.has_current_data)]
    return unready_indexes[0] if len(unready_indexes) == 1 else None
