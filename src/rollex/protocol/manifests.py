"""Policy versions: the stored files that make them up and the manifest that lists them."""

import math
import mmap
from collections.abc import Iterable
from pathlib import Path

from msgspec import Struct

from rollex.protocol.limits import MAX_LAG, Digest
from rollex.protocol.releases import ReleaseNotice

# Bounds the versions for which a file is kept, and so the manifest, if weights hardly change.
_MAX_STEPS_PER_SNAPSHOT = 8192


class StoredFile(Struct, frozen=True, array_like=True):
    """A file of any size, stored as chunks that the blob named `index_digest` lists."""

    index_digest: Digest
    size: int


class Artifact(Struct, frozen=True, array_like=True):
    """A file that yields `version`: a snapshot if `base_version` is None, else a delta."""

    version: int
    base_version: int | None
    weights_hash: Digest
    file: StoredFile
    # Peers exchange the file in at least this many pieces, if it has that many chunks.
    min_piece_count: int = 1

    @property
    def is_step_delta(self) -> bool:
        return self.base_version == self.version - 1

    @property
    def is_merged_delta(self) -> bool:
        """Whether it spans several versions. The learner starts such a delta at a snapshot."""
        return self.base_version is not None and not self.is_step_delta


class Manifest(Struct, frozen=True):
    """The newest version and every artifact that can be downloaded.

    Tokens generated on a version below `min_version` are stale. `step_duration_s` is the ledger's
    estimate of the time between versions.
    """

    run_id: bytes
    version: int
    min_version: int
    weights_hash: Digest
    artifacts: list[Artifact]
    step_duration_s: float = math.inf
    # How many versions below `min_version` a sample's first tokens may be from, as context.
    context_version_count: int = 0
    # The files of problems that follow `RunDescription.problems`. It only grows.
    added_problems: tuple[StoredFile, ...] = ()
    releases: ReleaseNotice | None = None
    # The first problem index of each held-out set, and the index after its last.
    held_out_ranges: tuple[tuple[int, int], ...] = ()

    @property
    def min_context_version(self) -> int:
        return self.min_version - self.context_version_count

    def is_fresh_held_out(self, problem_index: int, version: int) -> bool:
        """No held-out sample is trained on, so only `MAX_LAG` limits its first token's lag."""
        return version >= self.version - MAX_LAG and any(
            start <= problem_index < stop for start, stop in self.held_out_ranges
        )


class AppliedDelta(Struct, frozen=True, eq=False):
    """A delta file that keeps every tensor's offset, and the two versions that it connects."""

    weights_hashes: frozenset[bytes]
    buffer: bytes | mmap.mmap


class Weights(Struct, frozen=True, eq=False):
    """One version on this machine: a safetensors file, in memory or mapped from `path`."""

    version: int
    weights_hash: bytes
    buffer: bytes | mmap.mmap
    path: Path | None = None
    # The last few that led to it, oldest first, for a policy that keeps a copy on a device.
    deltas: tuple[AppliedDelta, ...] = ()


def list_snapshots(artifacts: Iterable[Artifact]) -> list[Artifact]:
    """Return them oldest first."""
    snapshots = (artifact for artifact in artifacts if artifact.base_version is None)
    return sorted(snapshots, key=lambda snapshot: snapshot.version)


def estimate_step_delta_bytes(artifacts: list[Artifact]) -> int:
    """Return the bytes per version of the slowest link that can follow the step deltas.

    It is their mean, so that a number of versions times the result bounds the bytes that are kept.
    """
    step_sizes = [artifact.file.size for artifact in artifacts if artifact.is_step_delta]
    largest_bytes = max((artifact.file.size for artifact in artifacts), default=0)
    mean_bytes = sum(step_sizes) // max(1, len(step_sizes))
    return max(1, mean_bytes, largest_bytes // _MAX_STEPS_PER_SNAPSHOT)
