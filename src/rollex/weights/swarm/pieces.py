"""Pieces, the runs of chunks that the swarm moves, and the order in which receivers get them."""

import math

from rollex.protocol.manifests import Artifact, Manifest
from rollex.protocol.swarm import MAX_PIECE_COUNT
from rollex.weights.cache.download import Download
from rollex.weights.format.index import DELTA_PIECE_COUNT

# A smaller piece is not worth its three messages.
_MIN_PIECE_BYTES = 1024
# A receiver that has caught up is expected to stay for this many versions.
HORIZON_VERSION_COUNT = 24
# A receiver that asks one sender for more copies of a file within a step comes after all others.
MAX_COPY_COUNT = 3
EXCESS_RANK_FACTOR = 1e-6


def encode_mask(mask: int) -> bytes:
    return mask.to_bytes((mask.bit_length() + 7) // 8, "little")


def decode_mask(data: bytes) -> int:
    return int.from_bytes(data, "little")


def find_piece(mask: int, start_index: int) -> int:
    """Return the first piece of a nonzero `mask` from `start_index` on, wrapping around."""
    mask = mask >> start_index << start_index or mask
    return (mask & -mask).bit_length() - 1


def count_pieces(artifact: Artifact) -> int:
    """Return the number of pieces, unless the file has fewer chunks than that."""
    limit = DELTA_PIECE_COUNT if artifact.is_step_delta else MAX_PIECE_COUNT
    count = max(artifact.min_piece_count, min(limit, artifact.file.size // _MIN_PIECE_BYTES))
    return min(max(1, count), MAX_PIECE_COUNT)


class PieceFile:
    """A download seen as pieces. `present_mask` has those that are written."""

    def __init__(self, artifact: Artifact, download: Download) -> None:
        self.download = download
        self.piece_count = max(1, min(count_pieces(artifact), download.index.chunk_count))
        self.piece_bytes = download.index.size / self.piece_count
        self.full_mask = self.present_mask = (1 << self.piece_count) - 1
        if download.present_share < 1:
            for piece_index in range(self.piece_count):
                if download.find_missing(self.get_chunks(piece_index)):
                    self.present_mask ^= 1 << piece_index

    def get_chunks(self, piece_index: int) -> range:
        return self.download.index.get_piece(piece_index, self.piece_count)

    async def copy_pieces(self, target: Download) -> None:
        for piece_index in range(self.piece_count):
            if self.present_mask >> piece_index & 1:
                chunks = self.get_chunks(piece_index)
                await target.write_chunks(chunks.start, await self.download.read_chunks(chunks))


class Catalog:
    """The files of the newest manifest, by index digest."""

    def __init__(self) -> None:
        self.artifacts: dict[bytes, Artifact] = {}
        self.newest_delta: Artifact | None = None
        self.step_s = math.inf
        self.median_delta_bytes = self._horizon_bytes = 0
        self._costs: dict[bytes, float] = {}

    def set_manifest(self, manifest: Manifest) -> None:
        self.step_s = manifest.step_duration_s
        # Two deltas can be the same file, as when the weights do not change; the newer one wins.
        artifacts = sorted(manifest.artifacts, key=lambda a: (a.version, a.base_version is None))
        self.artifacts = {artifact.file.index_digest: artifact for artifact in artifacts}
        deltas = [artifact for artifact in artifacts if artifact.is_step_delta]
        self.newest_delta = deltas[-1] if deltas else None
        sizes = sorted(delta.file.size for delta in deltas) or [0]
        self.median_delta_bytes = sizes[len(sizes) // 2]
        self._horizon_bytes = 1 + HORIZON_VERSION_COUNT * self.median_delta_bytes
        # By version, the bytes of the cheapest route from it to the newest one.
        later_bytes: dict[int | None, int] = {}
        self._costs = {}
        for artifact in reversed(artifacts):
            cost = artifact.file.size + later_bytes.get(artifact.version, 0)
            self._costs.setdefault(artifact.file.index_digest, cost + self._horizon_bytes)
            later_bytes[artifact.base_version] = min(
                cost, later_bytes.get(artifact.base_version, cost)
            )

    def get_cost(self, index_digest: bytes) -> float:
        """Return the bytes to catch up from this file on and then keep up; 0 if it is unlisted."""
        return self._costs.get(index_digest, 0)

    def get_route_bytes(self, index_digest: bytes) -> float:
        """Return the bytes to catch up from this file on; 0 if it is unlisted."""
        return max(0, self.get_cost(index_digest) - self._horizon_bytes)

    def compute_rank(self, index_digest: bytes, receiver_value: float) -> float:
        """Return a receiver's value per byte that it needs to catch up and to keep up.

        Senders serve the highest rank first. So when bytes are short, a machine that has fallen
        behind gets none until all that are worth more are fresh.
        """
        return receiver_value / self._costs[index_digest]
