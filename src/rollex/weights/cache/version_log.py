"""A base and the deltas since it, on a disk. See `SavedVersions`."""

import asyncio
import logging
import math
import os
import re
import shutil
from collections.abc import Iterable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

from blake3 import blake3

from rollex.protocol.errors import CorruptDataError
from rollex.protocol.manifests import Artifact, Weights
from rollex.weights.cache.directory import CacheDirectory, detect_unreadable_file
from rollex.weights.cache.download import DiskDownload, Download, map_file
from rollex.weights.cache.memory import SharedBuffer, create_shared_buffer, read_to_shared_buffer
from rollex.weights.cache.saved_versions import SavedVersion
from rollex.weights.format.delta import Delta, can_revert, iterate_base_blocks
from rollex.weights.format.index import FileIndex
from rollex.weights.parallel import Buffer, compute_weights_hash

logger = logging.getLogger(__name__)

# After a failed write. An attempt with every version could wear out a home SSD.
_RETRY_VERSION_COUNT = 100
# The log does not grow into this free space, which the outbox and the next download need.
DISK_RESERVE_BYTES = 64 * 10**6
_READ_BYTES = 2**20
_SNAPSHOT_SUFFIX, _DELTA_SUFFIX = ".safetensors", ".delta"
# A file's name has the version and the hash of the weights that it yields.
_FILE_NAME = re.compile(r"rollex-(\d+)-([0-9a-f]{64})\.(safetensors|delta)")


class _Entry(NamedTuple):
    version: int
    weights_hash: bytes
    path: Path
    size: int


class VersionLog:
    """`load_weights` checks the hash of its result, so a crash may leave any file torn."""

    def __init__(self, directory: CacheDirectory) -> None:
        self._directory = directory
        # The base, and then each delta on the entry before it.
        self._entries = _find_chain(directory)
        self._intact_base: _Entry | None = None
        self._retry_version = 0
        self._executor = ThreadPoolExecutor(1, "rollex-version-log")
        self._last_write: Future[None] | None = None

    def count_bytes(self) -> int:
        return sum(entry.size for entry in self._entries)

    def count_free_disk_bytes(self) -> int:
        return shutil.disk_usage(self._directory.create_path("")).free

    def count_unreported_disk_bytes(self) -> float:
        """Return the usable space that `count_free_disk_bytes` leaves out."""
        usage = shutil.disk_usage(self._directory.create_path(""))
        if not usage.total:
            return math.inf
        is_root = hasattr(os, "geteuid") and os.geteuid() == 0
        return usage.total - usage.used - usage.free if is_root else 0

    def count_used_disk_bytes(self) -> int:
        """Including the downloads in the log's directory."""
        return self._directory.count_used_bytes()

    def list_versions(self) -> list[SavedVersion]:
        return [SavedVersion(each.version, each.weights_hash, each.size) for each in self._entries]

    def load_weights(self, version: int, reused: SharedBuffer | None) -> Weights | None:
        """A damaged file is deleted, with those after it."""
        checks_each_step = False
        while chain := [entry for entry in self._entries if entry.version <= version]:
            weights, intact_count, reused = _rebuild_weights(chain, reused, checks_each_step)
            if weights is not None:
                self._intact_base = chain[0]
                return weights
            # Hashing is most of the time, so each step is hashed only to locate damage.
            if checks_each_step:
                self._truncate_log(intact_count)
            checks_each_step = True
        return None

    def append_version(
        self, weights: Weights, base: Weights | None, download: Download, free_bytes: float
    ) -> None:
        entries, size = self._entries, download.index.size
        if base is None or (entries and not entries[0].path.exists()):
            free_bytes += self.count_bytes()
            self.clear()
        keys = [entry[:2] for entry in entries]
        if base is None:
            can_copy = size <= self._limit_free_bytes(free_bytes)
            self._add_download(weights, _SNAPSHOT_SUFFIX, download, can_copy=can_copy)
        elif not entries:
            self._write_base(weights, [weights.buffer], len(weights.buffer), free_bytes)
        elif (base.version, base.weights_hash) in keys and weights.version > base.version:
            if (weights.version, weights.weights_hash) in keys:
                return
            self._truncate_log(keys.index((base.version, base.weights_hash)) + 1)
            # Deltas that outweigh the base would take longer to apply than a new download.
            is_worthwhile = self.count_bytes() + size <= 2 * entries[0].size
            if is_worthwhile and size <= self._limit_free_bytes(free_bytes):
                self._add_download(weights, _DELTA_SUFFIX, download)

    def replace_base(
        self,
        base: Artifact,
        weights: Weights,
        route: Sequence[tuple[Artifact, Download]],
        free_bytes: float,
    ) -> None:
        blocks: Iterable[Buffer] = [weights.buffer]
        if deltas := [Delta(download.buffer) for _, download in route]:
            if not can_revert(weights.buffer, deltas):
                return
            blocks = iterate_base_blocks(weights.buffer, deltas)
        delta_bytes = sum(download.index.size for _, download in route)
        if self._write_base(base, blocks, base.file.size, free_bytes - delta_bytes):
            for artifact, download in route:
                self._add_download(artifact, _DELTA_SUFFIX, download)

    def has_base(self, weights_hash: bytes) -> bool:
        base = self._intact_base
        return (
            base is not None and base.weights_hash == weights_hash and [base] == self._entries[:1]
        )

    def open_base(self, index_digest: bytes, index: FileIndex) -> Download:
        # Unlike a download, the base must not be created if its owner has deleted it.
        path = self._entries[0].path.resolve(strict=True)
        return DiskDownload(index_digest, index, path).mark_complete()

    async def wait_for_writes(self) -> None:
        if self._last_write is not None and not self._last_write.done():
            await asyncio.shield(asyncio.wrap_future(self._last_write))

    def clear(self) -> None:
        self._truncate_log(0)

    def delete_newest_file(self) -> None:
        self._truncate_log(len(self._entries) - 1)

    def _limit_free_bytes(self, free_bytes: float) -> float:
        return min(free_bytes, max(0, self.count_free_disk_bytes() - DISK_RESERVE_BYTES))

    def _write_base(
        self, base: Artifact | Weights, blocks: Iterable[Buffer], size: int, free_bytes: float
    ) -> bool:
        """Start the write, if it fits. The old base stays until its end, if both fit."""
        free_bytes = self._limit_free_bytes(free_bytes) + self.count_bytes()
        if size > free_bytes or 0 < self._retry_version - base.version <= _RETRY_VERSION_COUNT:
            return False
        fits_both = self._entries and size + self._entries[0].size <= free_bytes
        self._truncate_log(1 if fits_both else 0)
        replaced, self._entries = self._entries, []
        entry = self._add_entry(base, _SNAPSHOT_SUFFIX, size)
        self._last_write = self._executor.submit(self._write_file, entry, blocks, replaced)
        return True

    def _add_download(
        self, result: Artifact | Weights, suffix: str, download: Download, *, can_copy: bool = True
    ) -> None:
        assert isinstance(download, DiskDownload)
        entry = self._add_entry(result, suffix, download.index.size)
        # A link, because Windows cannot rename a file that is mapped, and peers still read it.
        try:
            entry.path.hardlink_to(download.path)
        except OSError:
            if not can_copy:
                self._entries.pop()
                return
            self._last_write = self._executor.submit(self._write_file, entry, [download.buffer], [])
        else:
            if suffix == _SNAPSHOT_SUFFIX:
                self._intact_base = entry

    def _write_file(self, entry: _Entry, blocks: Iterable[Buffer], replaced: list[_Entry]) -> None:
        is_base, hasher = entry.path.suffix == _SNAPSHOT_SUFFIX, blake3()
        try:
            with entry.path.open("xb") as file:
                for block in blocks:
                    file.write(block)
                    hasher.update(block)
                file.flush()
                os.fsync(file.fileno())
            if is_base:
                _check_hash(entry, hasher.digest())
                self._intact_base = entry
        except (OSError, CorruptDataError) as error:
            logger.warning(
                "cannot write %s, so the next start may download it: %s", entry.path, error
            )
            # Nothing was written into a directory that its owner has deleted.
            if not isinstance(error, FileNotFoundError):
                self._retry_version = entry.version + _RETRY_VERSION_COUNT
            replaced = [*replaced, entry]
        for each in replaced:
            self._directory.delete_file(each.path)

    def _add_entry(self, result: Artifact | Weights, suffix: str, size: int) -> _Entry:
        name = f"rollex-{result.version}-{result.weights_hash.hex()}{suffix}"
        path = self._directory.create_path(name)
        self._entries.append(_Entry(result.version, result.weights_hash, path, size))
        return self._entries[-1]

    def _truncate_log(self, entry_count: int) -> None:
        while len(self._entries) > entry_count:
            self._directory.delete_file(self._entries.pop().path)


def _find_chain(directory: CacheDirectory) -> list[_Entry]:
    """Return the base and the deltas after it, and delete the other files.

    Of two bases, the newer is the one whose write a crash may have cut short.
    """
    files = sorted(
        _Entry(int(match[1]), bytes.fromhex(match[2]), path, path.stat().st_size)
        for path, match in directory.list_files(_FILE_NAME)
    )
    bases = [file for file in files if file.path.suffix == _SNAPSHOT_SUFFIX and file.size]
    chain = sorted(bases, key=lambda base: base.size)[-1:]
    if chain:
        deltas = (file for file in files if file.path.suffix == _DELTA_SUFFIX)
        chain += [delta for delta in deltas if delta.version > chain[0].version]
    for file in set(files) - set(chain):
        directory.delete_file(file.path)
    return chain


def _rebuild_weights(
    chain: list[_Entry], buffer: SharedBuffer | None, checks_each_step: bool
) -> tuple[Weights | None, int, SharedBuffer | None]:
    """Return the result of `chain` or None, the count of intact entries, and the buffer."""
    for index, entry in enumerate(chain):
        try:
            with detect_unreadable_file(entry.path), entry.path.open("rb") as file:
                if index and buffer is not None:
                    # Through the mapping, a read error would be a SIGBUS.
                    while file.read(_READ_BYTES):
                        pass
                    buffer = _apply_delta(Delta(map_file(entry.path)), buffer)
                else:
                    buffer = read_to_shared_buffer(file, entry.size, buffer)
            if checks_each_step or entry is chain[-1]:
                _check_hash(entry, compute_weights_hash(buffer))
        except (CorruptDataError, FileNotFoundError) as error:
            logger.warning("cannot rebuild weights up to %s: %s", entry.path, error)
            return None, index, buffer
    assert buffer is not None
    return Weights(chain[-1].version, chain[-1].weights_hash, buffer), len(chain), buffer


def _check_hash(entry: _Entry, weights_hash: bytes) -> None:
    if weights_hash != entry.weights_hash:
        raise CorruptDataError("the result does not match its hash")


def _apply_delta(delta: Delta, base: SharedBuffer) -> SharedBuffer:
    target = base if delta.keeps_layout(base) else create_shared_buffer(delta.target_size)
    delta.apply(base, target)
    return target
