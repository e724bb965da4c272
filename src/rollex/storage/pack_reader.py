"""Verified reads of indexed blobs."""

import asyncio
from collections.abc import Callable, Sequence

from msgspec import Struct

from rollex.storage.blob_batch import MAX_READ_BYTES, Blob
from rollex.storage.blob_ranges import BlobRange, RangeStatus
from rollex.storage.pack_directory import PackDirectory
from rollex.storage.pack_file import Location
from rollex.storage.page_cache import PageCacheReader
from rollex.transport.frames import allocate_buffer


class ReadResult(Struct):
    """The intact blobs among the first `answered_count` requested digests."""

    answered_count: int
    blobs: list[Blob] = []
    # The disk failed to read these. They may be intact, so they must not be taken for absent.
    unreadable_digests: list[bytes] = []


class PackReader:
    """Reports each corrupt or unreadable copy to `on_corrupt`, and drops a corrupt one.

    While the index is incomplete, a blob that it lacks is unreadable if `is_needed` is true of it.
    """

    def __init__(
        self,
        directory: PackDirectory,
        on_corrupt: Callable[[bytes, str], None],
        is_needed: Callable[[bytes], bool],
    ) -> None:
        self._directory = directory
        self._on_corrupt = on_corrupt
        self._is_needed = is_needed
        self._cache = PageCacheReader()
        self._chunk_read_lock = asyncio.Lock()

    async def read_blobs(self, digests: Sequence[bytes], required_flags: int = 0) -> ReadResult:
        """Read a prefix of `digests`: at least one, and about MAX_READ_BYTES at most."""
        # Cached reads do not suspend, and gateways ask for hundreds of chunks together, so those
        # take one iteration of the event loop each. Other reads free disk, and never yield to puts.
        if required_flags:
            async with self._chunk_read_lock:
                await asyncio.sleep(0)
        result = ReadResult(0)
        uncached: list[tuple[bytes, Location]] = []
        byte_count = 0
        for digest in digests:
            result.answered_count += 1
            location = self._directory.find_location(digest)
            if location is None or location.flags & required_flags != required_flags:
                if self._may_be_unlisted(digest):
                    result.unreadable_digests.append(digest)
                continue
            blob = location.read_cached_blob(digest, self._cache)
            if blob is None:
                uncached.append((digest, location))
            else:
                result.blobs.append(blob)
            byte_count += location.size
            if byte_count >= MAX_READ_BYTES:
                break
        if uncached:
            await self._read_from_disk(uncached, result)
        return result

    async def read_ranges(self, ranges: list[BlobRange], *, tests_checksums: bool) -> memoryview:
        """Return the reply that `blob_ranges` describes. A range outside its blob is absent.

        The whole blob is read and tested only with `tests_checksums`, or if it is small and a range
        is not cached.
        """
        reply = allocate_buffer(len(ranges) + sum([size for _, _, size in ranges]))
        reply[: len(ranges)] = bytes([RangeStatus.FOUND]) * len(ranges)
        end, whole_digest, whole = len(ranges), b"", ReadResult(0)
        for index, (digest, offset, size) in enumerate(ranges):
            target = reply[end : end + size]
            if tests_checksums or not await self._read_untested(digest, offset, target):
                if digest != whole_digest:
                    whole_digest, whole = digest, await self.read_blobs([digest])
                if not whole.blobs or offset + size > len(whole.blobs[0].data):
                    is_unreadable = bool(whole.unreadable_digests)
                    reply[index] = RangeStatus.UNREADABLE if is_unreadable else RangeStatus.ABSENT
                    continue
                target[:] = memoryview(whole.blobs[0].data)[offset : offset + size]
            end += size
        return reply[:end]

    async def _read_untested(self, digest: bytes, offset: int, target: memoryview) -> bool:
        """Return whether `target` is filled. Reading a small blob whole caches its other ranges."""
        location = self._directory.find_location(digest)
        if location is None or offset + len(target) > location.size:
            return False
        if self._cache.read_into(location.pack.descriptor, target, location.offset + offset):
            return True
        return location.size > MAX_READ_BYTES and await _read_range(location, offset, target)

    async def _read_from_disk(
        self, requests: list[tuple[bytes, Location]], result: ReadResult
    ) -> None:
        packs = {location.pack for _, location in requests}
        for pack in packs:
            pack.user_count += 1
        try:
            blobs = await asyncio.to_thread(
                lambda: [_attempt_read(digest, location) for digest, location in requests]
            )
        finally:
            # After a cancellation the thread may read a recycled file; its result is discarded.
            for pack in packs:
                pack.user_count -= 1
        for (digest, location), blob in zip(requests, blobs, strict=True):
            if isinstance(blob, Blob):
                result.blobs.append(blob)
                continue
            if self._directory.find_location(digest) is location:
                if blob is None:
                    self._directory.remove_blobs([digest])
                self._on_corrupt(digest, f"{location.pack.path}: {blob or 'checksum mismatch'}")
            if digest in self._directory.index or self._may_be_unlisted(digest):
                result.unreadable_digests.append(digest)

    def _may_be_unlisted(self, digest: bytes) -> bool:
        return bool(self._directory.scan_errors) and self._is_needed(digest)


async def _read_range(location: Location, offset: int, target: memoryview) -> bool:
    """Fill `target` from `offset` in the blob, unverified. Return False if the read fails."""
    pack = location.pack
    pack.user_count += 1
    try:
        data = await asyncio.to_thread(pack.read_range, len(target), location.offset + offset)
    except OSError:
        return False
    finally:
        pack.user_count -= 1
    target[: len(data)] = data
    return len(data) == len(target)


def _attempt_read(digest: bytes, location: Location) -> Blob | OSError | None:
    try:
        return location.read_blob(digest)
    except OSError as error:
        return error.with_traceback(None)
