"""The pack files of one store: their creation, recycling and deletion, and the blob index."""

import asyncio
import errno
import itertools
import logging
import math
import os
import time
from collections import deque
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

from rollex.exchange.tables import DigestMap
from rollex.storage.blob_batch import BULK_FLAG
from rollex.storage.disk import Disk
from rollex.storage.missing_files import MissingFileError, check_same_directory
from rollex.storage.pack_file import Location, Pack, Scan, create_pack_name, find_pack_paths

# A pack that holds no blob is kept this long for reuse. Overwriting a file is up to four times
# faster than growing one, and does not raise peak disk use (journal/blob-disk-layout.md).
SPARE_LIFETIME_S = 60.0
# Space that packs leave to the Raft log, which must be able to commit deletions on a full disk.
MAX_RESERVED_BYTES = 512 * 2**20
MAX_RESERVED_SHARE = 0.04
# Garbage in a queue's open pack cannot be freed, so the open packs must not fill a small disk.
MAX_PACK_SHARE = 1 / 32
# Under `disk_limit_mb`, the open packs must fit in what the blobs and the log leave of it.
MAX_PACK_SHARE_OF_LIMIT = 1 / 128
MIN_LIMITED_PACK_BYTES = 2**20
# After a reboot, a scan mostly waits for small reads (journal/archive-volumes.md).
SCAN_THREAD_COUNT = 16
MAX_PACKS_PER_INTERVAL = 1000

_logger = logging.getLogger(__name__)


class Space(NamedTuple):
    free_bytes: int
    reserved_bytes: int

    def count_usable_bytes(self, reserve_share: float) -> int:
        """Return the free bytes less `reserve_share` of the reserved ones. May be negative."""
        return self.free_bytes - int(reserve_share * self.reserved_bytes)


class PackDirectory:
    """Belongs to one event loop, except for the constructor, which blocks while it scans."""

    def __init__(self, disk: Disk, path: Path) -> None:
        self.index: DigestMap[Location] = DigestMap()
        # The indexed blobs whose only flag is `BULK_FLAG`.
        self.private_bulk_digests: dict[bytes, None] = {}
        # A dict for its insertion order, oldest pack first.
        self.packs: dict[Pack, None] = {}
        # The packs whose records a read error may hide. Each counts as in use.
        self.scan_errors: dict[Pack, OSError] = {}
        # It blocks, and gets the keys of packs whose files are about to be renamed or deleted.
        self.unlist_packs: Callable[[set[int]], None] = lambda _keys: None
        self._disk = disk
        self._path = path
        # (Time of release, pack), oldest first.
        self._spares: deque[tuple[float, Pack]] = deque()
        disk.create_directory(path)
        self._directory_status = path.stat()
        pack_paths = find_pack_paths(path)
        self._sequence_numbers = itertools.count(pack_paths[-1][0] + 1 if pack_paths else 0)
        try:
            self._unlimited_pack_bytes = int(MAX_PACK_SHARE * disk.get_space(path)[0])
            self.max_pack_bytes = self._unlimited_pack_bytes
            self._load_packs([pack_path for _, pack_path in pack_paths])
            disk.sync_directory(path)
        except OSError:
            self.close()
            raise

    def set_disk_limit(self, limit_mb: float | None) -> None:
        share_bytes = (limit_mb or math.inf) * 1e6 * MAX_PACK_SHARE_OF_LIMIT
        limited_bytes = max(MIN_LIMITED_PACK_BYTES, share_bytes)
        self.max_pack_bytes = int(min(self._unlimited_pack_bytes, limited_bytes))

    def scale_interval(self, interval_s: float) -> float:
        """Lengthen the interval of a task that visits every pack, to bound its CPU time."""
        return interval_s * max(1, len(self.packs) / MAX_PACKS_PER_INTERVAL)

    def list_open_packs(self) -> list[Pack]:
        return [*self.packs, *[pack for _, pack in list(self._spares)]]

    def count_file_bytes(self) -> int:
        return sum(pack.file_bytes for pack in self.list_open_packs())

    def list_durable_sizes(self) -> dict[int, int]:
        """Return the least size of each file with records, by key. Any thread may call it."""
        return {pack.key: size for pack in list(self.packs) if (size := pack.end_offset)}

    def find_location(self, digest: bytes) -> Location | None:
        return self.index.get_shard(digest).get(digest)

    def add_blob(self, digest: bytes, location: Location) -> None:
        """Index a durable copy in place of any earlier one, whose flags it inherits."""
        shard = self.index.get_shard(digest)
        previous = shard.get(digest)
        if previous is not None:
            location.flags |= previous.flags
            self.remove_blobs([digest])
        shard[digest] = location
        if location.flags == BULK_FLAG:
            self.private_bulk_digests[digest] = None
        pack = location.pack
        pack.digests[digest] = None
        pack.indexed_count += 1
        pack.indexed_bytes += location.size

    def remove_blobs(self, digests: Iterable[bytes]) -> None:
        for digest in digests:
            location = self.index.get_shard(digest).pop(digest, None)
            if location is not None:
                location.pack.indexed_count -= 1
                location.pack.indexed_bytes -= location.size
                if location.flags == BULK_FLAG:
                    del self.private_bulk_digests[digest]

    def list_digests(self, pack: Pack) -> list[bytes]:
        """Return the digests of the blobs whose indexed copy is in `pack`."""
        return [
            digest
            for digest in pack.digests
            if (location := self.find_location(digest)) is not None and location.pack is pack
        ]

    async def rescan_pack(self, pack: Pack, is_needed: Callable[[bytes], bool]) -> list[bytes]:
        """Index the needed blobs that an error hid in `pack`, and return their digests."""
        if pack not in self.scan_errors:
            return []
        pack.user_count += 1
        try:
            scan = await asyncio.to_thread(
                lambda: self._select_new_copies(pack.scan_records(), is_needed)
            )
        finally:
            pack.user_count -= 1
        copies = {digest: location for digest, location in scan.copies if is_needed(digest)}
        for digest, location in copies.items():
            self.add_blob(digest, location)
        if scan.error is None:
            self.clear_scan_error(pack)
        return list(copies)

    def clear_scan_error(self, pack: Pack) -> None:
        """Let `pack` be compacted and recycled, which destroys any record that is still hidden."""
        if self.scan_errors.pop(pack, None):
            pack.user_count -= 1

    async def open_pack(self, reserve_share: float) -> Pack:
        """Return a pack without records that has one user, the caller. Raises OSError.

        A new file is created only while `reserve_share` of the reserved space is free.
        """
        path = self._path / create_pack_name(next(self._sequence_numbers))
        if self._spares:
            spare = self._spares.pop()[1]
            try:
                await asyncio.to_thread(self._disk.rename_file, spare.path, path)
            except OSError:
                self._spares.appendleft((0.0, spare))
                raise
            self._disk.close_file(spare.descriptor)
        else:
            await asyncio.to_thread(self.check_free_space, reserve_share, 0)
        pack = await asyncio.to_thread(Pack, self._disk, path)
        self.packs[pack] = None
        pack.user_count += 1
        try:
            await asyncio.to_thread(self._disk.sync_directory, self._path)
        except OSError:
            pack.user_count -= 1
            raise
        return pack

    async def release_packs(self, missing_bytes: int = 0) -> None:
        """Turn packs without blobs into spares. Delete old spares, and `missing_bytes` more."""
        packs = await self._unlist_empty_packs()
        now = time.monotonic()
        for pack in packs:
            del self.packs[pack]
            if pack.digests:
                pack.digests.clear()
                self._spares.append((now, pack))
            else:
                # It may be too small for a write on a full disk, and must not hide larger spares.
                self._spares.appendleft((-math.inf, pack))
        while self._spares and (now - self._spares[0][0] > SPARE_LIFETIME_S or missing_bytes > 0):
            pack = self._spares.popleft()[1]
            missing_bytes -= pack.file_bytes
            await asyncio.to_thread(self._delete_pack, pack)

    async def check_files(self) -> None:
        """Raise `MissingFileError` if a pack's file is gone, and OSError if that is unknown."""
        packs = list(self.packs)
        await asyncio.to_thread(self.check_path)
        names = set(await asyncio.to_thread(os.listdir, self._path))
        for pack in packs:
            # A pack that was released meanwhile may have been renamed or deleted.
            if pack.path.name not in names and pack in self.packs:
                raise MissingFileError(pack.path)

    def check_path(self) -> None:
        """Raise `MissingFileError` if another directory has taken this one's path. It blocks."""
        check_same_directory(self._path, self._directory_status)

    async def measure_space(self) -> Space:
        return await asyncio.to_thread(self._read_space)

    def check_free_space(self, reserve_share: float, byte_count: int) -> None:
        """Raise OSError unless `byte_count` more bytes leave `reserve_share` of the reserve free.

        It blocks, and any thread may call it.
        """
        missing_bytes = byte_count - self._read_space().count_usable_bytes(reserve_share)
        if missing_bytes > 0:
            raise OSError(
                errno.ENOSPC, f"free space is {missing_bytes} bytes below the log's reserve"
            )

    def close(self) -> None:
        for pack in self.list_open_packs():
            self._disk.close_file(pack.descriptor)

    async def _unlist_empty_packs(self) -> list[Pack]:
        packs = [pack for pack in self.packs if pack.indexed_count == 0 and pack.user_count == 0]
        for pack in packs:
            pack.end_offset = 0
        try:
            if packs:
                await asyncio.to_thread(self.unlist_packs, {pack.key for pack in packs})
        except OSError as error:
            _logger.debug("cannot release packs: %s", error)
            return []
        return packs

    def _load_packs(self, paths: list[Path]) -> None:
        for path in paths:
            self.packs[Pack(self._disk, path)] = None
        with ThreadPoolExecutor(SCAN_THREAD_COUNT) as pool:
            for pack, found in zip(self.packs, pool.map(self._scan_pack, self.packs), strict=True):
                pack.end_offset = pack.file_bytes
                scan = self._select_new_copies(found, lambda _: True)
                for digest, location in scan.copies:
                    self.add_blob(digest, location)
                if scan.error is not None:
                    self.scan_errors[pack] = scan.error
                    pack.user_count += 1

    def _scan_pack(self, pack: Pack) -> Scan:
        # A killed process leaves unsynced records in the page cache, where the scan sees them.
        self._disk.sync_file(pack.descriptor)
        return pack.scan_records()

    def _select_new_copies(self, scan: Scan, is_needed: Callable[[bytes], bool]) -> Scan:
        """Return the copies in `scan` that should be indexed. Blocks, and changes nothing."""
        selected = Scan(error=scan.error)
        selected_digests = set()
        for digest, location in scan.copies:
            # The later of two copies may be torn, and must not hide the earlier one.
            is_duplicate = digest in selected_digests or digest in self.index
            try:
                if is_needed(digest) and not (is_duplicate and location.read_blob(digest) is None):
                    selected.copies.append((digest, location))
                    selected_digests.add(digest)
            except OSError as error:
                selected.error = error.with_traceback(None)
        return selected

    def _delete_pack(self, pack: Pack) -> None:
        try:
            self._disk.close_file(pack.descriptor)
            self._disk.delete_file(pack.path)
        except OSError as error:
            _logger.warning("cannot delete %s: %s", pack.path, error)

    def _read_space(self) -> Space:
        total_bytes, free_bytes = self._disk.get_space(self._path)
        return Space(free_bytes, int(min(MAX_RESERVED_BYTES, MAX_RESERVED_SHARE * total_bytes)))
