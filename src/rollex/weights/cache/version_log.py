"""A rare snapshot and the deltas since it, from which a restarted process rebuilds its weights."""

import asyncio
import logging
import os
import re
import shutil
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

from rollex.protocol.errors import CorruptDataError
from rollex.protocol.manifests import Weights
from rollex.weights.cache.directory import CacheDirectory
from rollex.weights.cache.download import DiskDownload, map_file
from rollex.weights.cache.memory import SharedBuffer, copy_to_shared_buffer, create_shared_buffer
from rollex.weights.format.delta import Delta
from rollex.weights.parallel import Buffer, compute_weights_hash

logger = logging.getLogger(__name__)

# A snapshot per version would wear out a home SSD in months.
VERSIONS_PER_SNAPSHOT = 100
# The log does not grow into this free space, which the outbox and the next download need.
DISK_RESERVE_BYTES = 64 * 10**6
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
        # The snapshot, and then each delta on the entry before it.
        self._entries: list[_Entry] = []
        self._next_snapshot_version = 0
        self._executor = ThreadPoolExecutor(1, "rollex-version-log")
        self._last_write: Future[None] | None = None

    def count_bytes(self) -> int:
        return sum(entry.size for entry in self._entries)

    def count_free_disk_bytes(self) -> int:
        return shutil.disk_usage(self._directory.create_path("")).free

    def count_used_disk_bytes(self) -> int:
        """Including the downloads in the log's directory."""
        return self._directory.count_used_bytes()

    def load_weights(self) -> Weights | None:
        """Rebuild the newest intact version, and delete the files that do not lead to it."""
        files = sorted(
            _Entry(int(match[1]), bytes.fromhex(match[2]), path, path.stat().st_size)
            for path, match in self._directory.list_files(_FILE_NAME)
        )
        snapshots = [file for file in files if file.path.suffix == _SNAPSHOT_SUFFIX and file.size]
        deltas = [file for file in files if file.path.suffix == _DELTA_SUFFIX]
        weights = None
        while snapshots and weights is None:
            chain = [snapshots.pop()]
            chain += [delta for delta in deltas if delta.version > chain[0].version]
            # Hashing is most of the time, so each step is hashed only to locate damage.
            weights, intact_count = _rebuild_weights(chain, checks_each_step=False)
            while weights is None and chain:
                weights, intact_count = _rebuild_weights(chain, checks_each_step=True)
                del chain[intact_count:]
            self._entries = chain
        for file in set(files) - set(self._entries):
            self._directory.delete_file(file.path)
        if self._entries:
            self._next_snapshot_version = self._entries[0].version + VERSIONS_PER_SNAPSHOT
        return weights

    def append_version(
        self, weights: Weights, base_hash: bytes | None, download: DiskDownload, free_bytes: float
    ) -> None:
        """Record that `download` yielded `weights`, which must not change until `wait_for_writes`.

        With no `base_hash`, the download is a snapshot.
        """
        entries, size = self._entries, download.index.size
        if entries and not entries[0].path.exists():
            self._truncate_log(0)
            self._next_snapshot_version = 0
        free_bytes = min(free_bytes, max(0, self.count_free_disk_bytes() - DISK_RESERVE_BYTES))
        if base_hash is None:
            self._truncate_log(0)
            self._link_download(self._add_entry(weights, _SNAPSHOT_SUFFIX, size), download)
        elif weights.version >= self._next_snapshot_version:
            self._write_snapshot(weights, free_bytes)
        elif entries and entries[-1].weights_hash == base_hash:
            # Deltas that outweigh the snapshot would take longer to apply than a new download.
            is_worthwhile = self.count_bytes() + size <= 2 * entries[0].size
            if weights.version > entries[-1].version and is_worthwhile and size <= free_bytes:
                self._link_download(self._add_entry(weights, _DELTA_SUFFIX, size), download)

    async def wait_for_writes(self) -> None:
        if self._last_write is not None and not self._last_write.done():
            await asyncio.shield(asyncio.wrap_future(self._last_write))

    def delete_newest_file(self) -> None:
        self._truncate_log(len(self._entries) - 1)

    def _write_snapshot(self, weights: Weights, free_bytes: float) -> None:
        size = len(weights.buffer)
        if size > free_bytes + self.count_bytes():
            return
        if size > free_bytes:
            self._truncate_log(0)
        replaced, self._entries = self._entries, []
        path = self._add_entry(weights, _SNAPSHOT_SUFFIX, size)
        self._last_write = self._executor.submit(self._write_file, path, weights.buffer, replaced)

    def _link_download(self, path: Path, download: DiskDownload) -> None:
        # A link, because Windows cannot rename a file that is mapped, and peers still read it.
        try:
            path.hardlink_to(download.path)
        except OSError:
            self._last_write = self._executor.submit(self._write_file, path, download.buffer, [])

    def _write_file(self, path: Path, data: Buffer, replaced: list[_Entry]) -> None:
        try:
            with path.open("xb") as file:
                file.write(data)
                file.flush()
                os.fsync(file.fileno())
        except OSError as error:
            logger.warning("cannot write %s, so the next start may download it: %s", path, error)
        for entry in replaced:
            self._directory.delete_file(entry.path)

    def _add_entry(self, weights: Weights, suffix: str, size: int) -> Path:
        name = f"rollex-{weights.version}-{weights.weights_hash.hex()}{suffix}"
        path = self._directory.create_path(name)
        self._entries.append(_Entry(weights.version, weights.weights_hash, path, size))
        if suffix == _SNAPSHOT_SUFFIX:
            self._next_snapshot_version = weights.version + VERSIONS_PER_SNAPSHOT
        return path

    def _truncate_log(self, entry_count: int) -> None:
        while len(self._entries) > entry_count:
            self._directory.delete_file(self._entries.pop().path)


def _rebuild_weights(chain: list[_Entry], *, checks_each_step: bool) -> tuple[Weights | None, int]:
    """Return the result of `chain`, or None and the index of the entry at which it failed."""
    buffer = copy_to_shared_buffer(map_file(chain[0].path))
    for index, entry in enumerate(chain):
        try:
            if index:
                buffer = _apply_delta(Delta(map_file(entry.path)), buffer)
            is_checked = checks_each_step or entry is chain[-1]
            if is_checked and compute_weights_hash(buffer) != entry.weights_hash:
                raise CorruptDataError("the result does not match its hash")
        except CorruptDataError as error:
            logger.warning("cannot rebuild weights up to %s: %s", entry.path, error)
            return None, index
    return Weights(chain[-1].version, chain[-1].weights_hash, buffer), len(chain)


def _apply_delta(delta: Delta, base: SharedBuffer) -> SharedBuffer:
    target = base if delta.keeps_layout(base) else create_shared_buffer(delta.target_size)
    delta.apply(base, target)
    return target
