"""Where a `WeightStore` keeps its bytes: versions in memory, and files in memory or on a disk."""

import logging
import re
from pathlib import Path

from rollex.protocol.errors import CorruptDataError
from rollex.protocol.manifests import Artifact, Weights
from rollex.weights.cache.directory import CacheDirectory
from rollex.weights.cache.download import DiskDownload, Download
from rollex.weights.cache.memory import SharedBuffer, create_shared_buffer
from rollex.weights.cache.saved_versions import SavedVersions
from rollex.weights.cache.version_log import VersionLog
from rollex.weights.format.delta import Delta
from rollex.weights.format.index import FileIndex
from rollex.weights.parallel import compute_weights_hash

logger = logging.getLogger(__name__)

_DOWNLOAD_NAME = re.compile(r"rollex-([0-9a-f]{64})\.download")
# Release 0.4.0 leaves these behind.
_TEMPORARY_NAME = re.compile(r"rollex-[0-9a-f]{64}\.tmp")


class MemoryStorage:
    """Keeps immutable versions, and nothing across restarts.

    `install_snapshot` and `apply_delta` block, and raise `CorruptDataError` on a wrong hash.
    """

    # On a disk, both are the same object.
    log: VersionLog | None = None
    saved: SavedVersions | None = None

    def list_downloads(self) -> dict[bytes, int]:
        """Return the sizes of the downloads that an earlier process left, by index digest."""
        return {}

    async def open_download(self, index_digest: bytes, index: FileIndex) -> Download:
        return Download(index_digest, index)

    def delete_download(self, index_digest: bytes) -> None:
        """Dropping the last reference frees the memory."""

    def install_snapshot(
        self, artifact: Artifact, download: Download, reused: SharedBuffer | None = None
    ) -> Weights:
        check_hash(artifact, compute_weights_hash(download.buffer))
        download.buffer = bytes(download.buffer)
        return Weights(artifact.version, artifact.weights_hash, download.buffer)

    def apply_delta(self, artifact: Artifact, base: Weights, delta: Delta) -> Weights:
        """Return a new copy."""
        buffer = bytearray(delta.target_size)
        delta.apply(base.buffer, buffer)
        check_hash(artifact, compute_weights_hash(buffer))
        return Weights(artifact.version, artifact.weights_hash, bytes(buffer))


class SharedMemoryStorage(MemoryStorage):
    """Its versions can be read by child processes, and updated in place."""

    def install_snapshot(
        self, artifact: Artifact, download: Download, reused: SharedBuffer | None = None
    ) -> Weights:
        buffer = download.copy_to_memory(reused)
        check_hash(artifact, compute_weights_hash(buffer))
        return Weights(artifact.version, artifact.weights_hash, buffer)

    def apply_delta(self, artifact: Artifact, base: Weights, delta: Delta) -> Weights:
        buffer = create_shared_buffer(delta.target_size)
        delta.apply(base.buffer, buffer)
        check_hash(artifact, compute_weights_hash(buffer))
        return Weights(artifact.version, artifact.weights_hash, buffer)


class DiskStorage(SharedMemoryStorage):
    """Keeps its downloads and its `log` in `directory`."""

    def __init__(self, directory: Path) -> None:
        self._directory = CacheDirectory(directory)
        self.saved = self.log = VersionLog(self._directory)
        for path, _ in self._directory.list_files(_TEMPORARY_NAME):
            self._directory.delete_file(path)

    def list_downloads(self) -> dict[bytes, int]:
        return {
            bytes.fromhex(match[1]): path.stat().st_size
            for path, match in self._directory.list_files(_DOWNLOAD_NAME)
        }

    async def open_download(self, index_digest: bytes, index: FileIndex) -> Download:
        path = self._create_download_path(index_digest)
        if path.exists():
            download = DiskDownload(index_digest, index, path)
            try:
                await download.find_resumable_chunks()
                return download
            except CorruptDataError as error:
                logger.warning("downloading the file again: %s", error)
                self._directory.delete_file(path)
        return DiskDownload(index_digest, index, self._create_download_path(index_digest))

    def delete_download(self, index_digest: bytes) -> None:
        self._directory.delete_file(self._create_download_path(index_digest))

    def _create_download_path(self, index_digest: bytes) -> Path:
        return self._directory.create_path(f"rollex-{index_digest.hex()}.download")


def check_hash(artifact: Artifact, weights_hash: bytes) -> None:
    if weights_hash != artifact.weights_hash:
        raise CorruptDataError(
            f"version {artifact.version} hashes to {weights_hash.hex()}; "
            f"expected {artifact.weights_hash.hex()}"
        )
