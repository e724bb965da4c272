"""Reads payloads from one store, as ranges of their bundles."""

from collections.abc import Sequence

from rollex.ledger.client.store_connection import StoreConnection
from rollex.protocol.blobs import DIGEST_BYTES, StoredPayload, compute_digest
from rollex.protocol.errors import UnavailableError
from rollex.storage.blob_batch import MAX_READ_BYTES
from rollex.storage.blob_ranges import MAX_RANGES_PER_READ, BlobRange, RangeStatus


class PayloadReader:
    """Collects the payloads of `samples` in `found`, by index, each checked against its digest."""

    def __init__(self, samples: Sequence[StoredPayload]) -> None:
        self.found: dict[int, bytes] = {}
        self._samples = samples
        self._ranges = [(s.blob_digest, s.payload_offset, s.payload_size) for s in samples]

    def plan_batches(self) -> list[list[int]]:
        """Divide the indexes into requests. The payloads of one bundle are adjacent in them."""
        ranges, batches, free_bytes = self._ranges, [], -1
        batch: list[int] = []
        for index in sorted(range(len(ranges)), key=ranges.__getitem__):
            digest, _, size = ranges[index]
            if len(digest) != DIGEST_BYTES:
                continue
            if size > free_bytes or len(batch) == MAX_RANGES_PER_READ:
                batch, free_bytes = [], MAX_READ_BYTES
                batches.append(batch)
            batch.append(index)
            free_bytes -= size
        return batches

    async def read_store(self, store: StoreConnection, indexes: list[int]) -> None:
        """Raise RefusedError or UnavailableError unless `store` lacks those that are not found.

        A store has one checksum for a whole bundle, and does not test it for a range unless it is
        asked to. That second read makes it discard and repair a corrupt copy.
        """
        if damaged_indexes := await self._fetch_payloads(store, indexes, tests_checksums=False):
            await self._fetch_payloads(store, damaged_indexes, tests_checksums=True)

    async def _fetch_payloads(
        self, store: StoreConnection, indexes: list[int], *, tests_checksums: bool
    ) -> list[int]:
        """Return the indexes that the store failed to read, or whose bytes have another digest."""
        ranges, groups = self._merge_ranges(indexes)
        statuses, data = await store.fetch_ranges(ranges, tests_checksums=tests_checksums)
        samples, found, start, damaged_indexes = self._samples, self.found, 0, []
        for status, group in zip(statuses, groups, strict=True):
            if not status:
                for index in group:
                    sample = samples[index]
                    payload = data[start : (start := start + sample.payload_size)].tobytes()
                    if compute_digest(payload) == sample.payload_digest:
                        found[index] = payload
                    else:
                        damaged_indexes.append(index)
            elif status != RangeStatus.ABSENT:
                damaged_indexes += group
        if tests_checksums and RangeStatus.UNREADABLE in statuses:
            raise UnavailableError(f"{store.address}: the disk failed to read a bundle")
        return damaged_indexes

    def _merge_ranges(self, indexes: list[int]) -> tuple[list[BlobRange], list[list[int]]]:
        """Join adjacent payloads. Return the ranges, and the indexes of the payloads in each."""
        ranges: list[BlobRange] = []
        groups: list[list[int]] = []
        last_digest, start, end = b"", 0, 0
        for index in indexes:
            digest, offset, size = self._ranges[index]
            if offset == end and digest == last_digest:
                end += size
                ranges[-1] = digest, start, end - start
                groups[-1].append(index)
            else:
                last_digest, start, end = digest, offset, offset + size
                ranges.append((digest, offset, size))
                groups.append([index])
        return ranges, groups
