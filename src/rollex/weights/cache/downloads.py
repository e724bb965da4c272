"""The files that a `WeightStore` has downloaded, within its cap."""

import errno
import math
from collections.abc import Container

from rollex.protocol.errors import RollexError
from rollex.weights.cache.download import Download
from rollex.weights.cache.sources import FileSource
from rollex.weights.cache.storage import MemoryStorage


class CacheFullError(RollexError):
    """A file is larger than the cap, or than the free disk space."""


class DownloadCache:
    """`max_bytes` covers the downloads and the storage's log."""

    def __init__(self, source: FileSource, storage: MemoryStorage, max_bytes: int | None) -> None:
        self._source = source
        self._storage = storage
        self._max_bytes = math.inf if max_bytes is None else max_bytes
        # By index digest, oldest first. `_sizes` also has those of an earlier process.
        self._downloads: dict[bytes, Download] = {}
        self._sizes = storage.list_downloads()
        self._is_disk_full = False

    def get_download(self, index_digest: bytes) -> Download | None:
        return self._downloads.get(index_digest)

    def count_downloaded_bytes(self) -> dict[bytes, int]:
        """A download that an earlier process left counts as complete until it is opened."""
        byte_counts = dict(self._sizes)
        for index_digest, download in self._downloads.items():
            byte_counts[index_digest] = int(download.present_share * download.index.size)
        return byte_counts

    def count_free_bytes(self) -> float:
        log_bytes = self._storage.log.count_bytes() if self._storage.log else 0
        return self._max_bytes - log_bytes - sum(self._sizes.values())

    def has_room(self, byte_count: int) -> bool:
        """Return whether `byte_count` more bytes fit within the cap and on the disk."""
        log = self._storage.log
        disk_bytes = log.count_free_disk_bytes() if log else math.inf
        return byte_count <= min(self.count_free_bytes(), disk_bytes)

    def is_unmeasured(self, index_digest: bytes) -> bool:
        """Return whether an earlier process left the download, and it has not been opened."""
        return index_digest in self._sizes and index_digest not in self._downloads

    async def open_download(self, index_digest: bytes) -> Download:
        download = self._downloads.get(index_digest)
        if download is None:
            index = await self._source.fetch_index(index_digest)
            is_resumed = self._sizes.pop(index_digest, None) is not None
            await self._evict_bytes(index.size)
            if not is_resumed:
                self._check_disk_space(await self._free_disk_space(index.size, index_digest))
            download = await self._storage.open_download(index_digest, index)
            self._downloads[index_digest] = download
            self._sizes[index_digest] = index.size
        return download

    async def download_file(self, index_digest: bytes) -> Download:
        download = await self.open_download(index_digest)
        # The file is sparse, so another program may have taken its space since an earlier attempt.
        lacking_bytes = await self._free_disk_space(download.count_missing_bytes(), index_digest)
        # Only a failed write proves that, since some file systems have no sparse files.
        if self._is_disk_full:
            self._check_disk_space(lacking_bytes)
        self._is_disk_full = False
        try:
            await self._source.complete_download(download)
        except OSError as error:
            self._is_disk_full = error.errno == errno.ENOSPC
            raise
        return download

    def evict_downloads(self, retained_count: int, kept_digests: Container[bytes]) -> None:
        digests = [digest for digest in self._sizes if digest not in kept_digests]
        for index_digest in digests[: max(0, len(digests) - retained_count)]:
            self.delete_download(index_digest)

    def make_room_for_log(self, byte_count: int, kept_digests: Container[bytes]) -> None:
        """Delete other downloads until a log of `byte_count` bytes fits, unless it never would."""
        kept_bytes = sum(size for digest, size in self._sizes.items() if digest in kept_digests)
        for index_digest in [digest for digest in self._sizes if digest not in kept_digests]:
            if kept_bytes <= self._max_bytes - byte_count < sum(self._sizes.values()):
                self.delete_download(index_digest)

    def delete_download(self, index_digest: bytes) -> None:
        self._downloads.pop(index_digest, None)
        self._sizes.pop(index_digest, None)
        self._storage.delete_download(index_digest)

    async def _free_disk_space(self, byte_count: int, kept_digest: bytes) -> int:
        """Delete files other than `kept_digest` until the disk has `byte_count` bytes free.

        If that cannot be reached, delete nothing and return how many bytes are lacking.
        """
        if (log := self._storage.log) is None or log.count_free_disk_bytes() >= byte_count:
            return 0
        # A pending snapshot replaces older files, and must not be deleted before it exists.
        await log.wait_for_writes()
        # The space of a file is free only once no peer reads it, and on some file systems later.
        target_bytes = log.count_used_disk_bytes() + log.count_free_disk_bytes() - byte_count
        kept_bytes = self._sizes.get(kept_digest, byte_count) - byte_count
        if target_bytes < kept_bytes:
            return kept_bytes - target_bytes
        evictable_digests = [digest for digest in self._sizes if digest != kept_digest]
        while evictable_digests and log.count_used_disk_bytes() > target_bytes:
            self.delete_download(evictable_digests.pop(0))
        while log.count_bytes() and log.count_used_disk_bytes() > target_bytes:
            log.delete_newest_file()
        return 0

    def _check_disk_space(self, lacking_bytes: int) -> None:
        log = self._storage.log
        if lacking_bytes and log and lacking_bytes > log.count_unreported_disk_bytes():
            raise CacheFullError(
                f"the disk lacks {lacking_bytes} bytes for the next file of weights"
            )

    async def _evict_bytes(self, byte_count: int) -> None:
        if byte_count > self._max_bytes:
            raise CacheFullError(
                f"the weight cache is capped at {self._max_bytes} bytes, but the next file "
                f"needs {byte_count}"
            )
        if (log := self._storage.log) and self.count_free_bytes() < byte_count + log.count_bytes():
            # A pending base may have no file to delete yet, and the one that it replaces has one.
            await log.wait_for_writes()
        while self._sizes and self.count_free_bytes() < byte_count:
            self.delete_download(next(iter(self._sizes)))
        while log and self.count_free_bytes() < byte_count:
            log.delete_newest_file()
