"""The versions that a machine can rebuild without a download: a base, and the deltas after it."""

from collections.abc import Sequence
from typing import NamedTuple, Protocol

from rollex.protocol.manifests import Artifact, Manifest, Weights, list_snapshots
from rollex.weights.cache.download import Download
from rollex.weights.cache.memory import SharedBuffer
from rollex.weights.cache.routes import estimate_install_cost
from rollex.weights.format.index import FileIndex


class SavedVersion(NamedTuple):
    version: int
    weights_hash: bytes
    # Of the file that yields it.
    size: int


class SavedVersions(Protocol):
    """Weights that are passed to it must not change until `wait_for_writes` returns."""

    def list_versions(self) -> Sequence[SavedVersion]:
        """Return the base, and then each version that builds on the one before it."""

    def load_weights(self, version: int, reused: SharedBuffer | None) -> Weights | None:
        """Rebuild the newest intact version up to `version`, over `reused`. It blocks."""

    def append_version(
        self, weights: Weights, base: Weights | None, download: Download, free_bytes: float
    ) -> None:
        """Record that `download` yielded `weights`. With no `base`, it is a snapshot."""

    def replace_base(
        self,
        base: Artifact,
        weights: Weights,
        route: Sequence[tuple[Artifact, Download]],
        free_bytes: float,
    ) -> None:
        """Save `base`, from which the deltas of `route` have led to `weights`."""

    def has_base(self, weights_hash: bytes) -> bool:
        """Return whether the base is complete and was checked against `weights_hash`."""

    def open_base(self, index_digest: bytes, index: FileIndex) -> Download:
        """Return the base as a complete download. `has_base` must hold."""

    async def wait_for_writes(self) -> None: ...

    def clear(self) -> None: ...


def list_usable_versions(
    saved: Sequence[SavedVersion], manifest: Manifest
) -> dict[int, tuple[SavedVersion, int]]:
    """Return, by version of `manifest`, the saved one and the download that takes as long.

    A run that starts from another's checkpoint gives the same weights a new number.
    """
    hashes = {artifact.version: artifact.weights_hash for artifact in manifest.artifacts}
    snapshot_versions = {
        each.weights_hash: each.version for each in list_snapshots(manifest.artifacts)
    }
    usable: dict[int, tuple[SavedVersion, int]] = {}
    cost, is_same_lineage = 0, True
    for index, each in enumerate(saved):
        version, weights_hash, size = each
        cost += estimate_install_cost(size, is_snapshot=index == 0)
        is_same_lineage &= hashes.get(version, weights_hash) == weights_hash
        if is_same_lineage and version <= manifest.version:
            usable.setdefault(version, (each, cost))
        if weights_hash in snapshot_versions:
            usable.setdefault(snapshot_versions[weights_hash], (each, cost))
    return usable
