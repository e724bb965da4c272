"""Weight storage that keeps one copy of each version for all machines of a process."""

from collections.abc import Callable, Sequence
from functools import partial

from rollex.protocol.manifests import Artifact, Weights
from rollex.weights.cache.download import Download
from rollex.weights.cache.memory import SharedBuffer
from rollex.weights.cache.saved_versions import SavedVersion
from rollex.weights.cache.storage import MemoryStorage
from rollex.weights.format.delta import Delta, iterate_base_blocks
from rollex.weights.format.index import FileIndex

# More than the largest `max_lag`.
MAX_INTERNED_VERSIONS = 40


class VersionPool:
    """Every machine downloads and hash-checks every chunk; only the first applies the file."""

    def __init__(self) -> None:
        self._versions: dict[tuple[int, bytes], Weights] = {}

    def intern_weights(self, artifact: Artifact, build_weights: Callable[[], Weights]) -> Weights:
        key = artifact.version, artifact.weights_hash
        if (weights := self._versions.get(key)) is None:
            weights = self._versions[key] = build_weights()
            if len(self._versions) > MAX_INTERNED_VERSIONS:
                self._versions.pop(next(iter(self._versions)), None)
        return weights


class SimulatedStorage(MemoryStorage):
    """One machine's. As `SavedVersions` it stands for a disk that has a base and no deltas."""

    def __init__(self, pool: VersionPool, base: Weights | None) -> None:
        self.saved = self
        self._pool = pool
        self._base = base

    def install_snapshot(
        self, artifact: Artifact, download: Download, reused: SharedBuffer | None = None
    ) -> Weights:
        install = partial(super().install_snapshot, artifact, download)
        return self._pool.intern_weights(artifact, install)

    def apply_delta(self, artifact: Artifact, base: Weights, delta: Delta) -> Weights:
        apply = partial(super().apply_delta, artifact, base, delta)
        return self._pool.intern_weights(artifact, apply)

    def list_versions(self) -> list[SavedVersion]:
        base = self._base
        return [SavedVersion(base.version, base.weights_hash, len(base.buffer))] if base else []

    def load_weights(self, version: int, reused: SharedBuffer | None) -> Weights | None:
        return self._base

    def append_version(
        self, weights: Weights, base: Weights | None, download: Download, free_bytes: float
    ) -> None:
        if base is None:
            self._base = weights

    def replace_base(
        self,
        base: Artifact,
        weights: Weights,
        route: Sequence[tuple[Artifact, Download]],
        free_bytes: float,
    ) -> None:
        def revert_route() -> Weights:
            deltas = [Delta(download.buffer) for _, download in route]
            blocks = iterate_base_blocks(weights.buffer, deltas)
            return Weights(base.version, base.weights_hash, b"".join(blocks))

        self._base = self._pool.intern_weights(base, revert_route) if route else weights

    def has_base(self, weights_hash: bytes) -> bool:
        return self._base is not None and self._base.weights_hash == weights_hash

    def open_base(self, index_digest: bytes, index: FileIndex) -> Download:
        assert self._base is not None
        return Download(index_digest, index, self._base.buffer).mark_complete()

    async def wait_for_writes(self) -> None:
        """Nothing is written."""

    def clear(self) -> None:
        self._base = None
