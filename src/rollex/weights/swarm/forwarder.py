"""Lets a worker that has fallen behind upload: it fetches pieces that several receivers lack.

Each such piece is downloaded once and uploaded several times (journal/scarce-bandwidth.md).
"""

from collections.abc import Callable, Iterable

from rollex.protocol.blobs import compute_digest
from rollex.protocol.manifests import Manifest
from rollex.weights.cache.download import Download
from rollex.weights.format.index import decode_index
from rollex.weights.swarm.pieces import Catalog, PieceFile
from rollex.weights.swarm.transfer import Transfer

# With fewer receivers, too many of them get a piece elsewhere for its download to pay.
_MIN_RECEIVER_COUNT = 3
# No further piece is fetched while the uplink has work for this share of a step. A longer queue
# has more pieces that the receivers get elsewhere first.
_QUEUE_SHARE_OF_STEP = 0.2


class Forwarder:
    """`on_piece` is called when a piece is written, and `on_request` when `transfer` changes."""

    def __init__(
        self, catalog: Catalog, on_piece: Callable[[], None], on_request: Callable[[], None]
    ) -> None:
        # The one that accepts pieces.
        self.transfer: Transfer | None = None
        self._catalog = catalog
        self._on_piece = on_piece
        self._on_request = on_request
        # Both by index digest, of the step deltas to versions that are not stale.
        self._encoded_indexes: dict[bytes, bytes] = {}
        self._transfers: dict[bytes, Transfer] = {}
        self._queue_s = 0.0

    def add_index(self, encoded_index: bytes) -> None:
        self._encoded_indexes[compute_digest(encoded_index)] = encoded_index

    def set_manifest(self, manifest: Manifest) -> None:
        self._queue_s = _QUEUE_SHARE_OF_STEP * manifest.step_duration_s
        for digest in list(self._encoded_indexes):
            artifact = self._catalog.artifacts.get(digest)
            if artifact is None or artifact.version < manifest.min_version:
                self.remove_file(digest)

    def get_file(self, index_digest: bytes) -> PieceFile | None:
        transfer = self._transfers.get(index_digest)
        return None if transfer is None else transfer.file

    def accept_grant(self, index_digest: bytes) -> Transfer | None:
        """Return the transfer for one piece from the operator, or None for an unknown file."""
        if index_digest not in self._encoded_indexes or index_digest not in self._catalog.artifacts:
            return None
        transfer = self._open_transfer(index_digest)
        transfer.accept_one_piece(transfer.file.full_mask)
        return transfer

    def remove_file(self, index_digest: bytes) -> PieceFile | None:
        """Stop forwarding a file, and return what has arrived of it."""
        self._encoded_indexes.pop(index_digest, None)
        if (transfer := self._transfers.pop(index_digest, None)) is None:
            return None
        transfer.set_outcome(None)
        if transfer is self.transfer:
            self.transfer = None
            self._on_request()
        return transfer.file

    def choose_pieces(
        self, requests: Iterable[tuple[bytes, int]], own_version: int, bytes_per_s: float
    ) -> None:
        """`requests` has each receiver's file and missing pieces.

        The worker itself is downloading the file that yields `own_version`.
        """
        masks: dict[bytes, list[int]] = {}
        for digest, mask in requests:
            artifact = self._catalog.artifacts.get(digest)
            if digest in self._encoded_indexes and artifact and artifact.version > own_version:
                masks.setdefault(digest, []).append(mask)
        has_room = self._count_queued_bytes(masks) < self._queue_s * bytes_per_s
        best: tuple[int, Transfer | None, int] = _MIN_RECEIVER_COUNT - 1, None, 0
        for digest, missing_masks in masks.items():
            if has_room and len(missing_masks) > best[0]:
                transfer = self._open_transfer(digest)
                candidate_mask = transfer.file.full_mask & ~transfer.taken_mask
                count, mask = _find_most_missed(missing_masks, candidate_mask)
                if count > best[0]:
                    best = count, transfer, mask
        _, chosen, mask = best
        previous, open_mask = self.transfer, self.transfer.open_mask if self.transfer else 0
        # A request that is still useful is not repeated on every link.
        if chosen is previous and (chosen is None or (open_mask and not open_mask & ~mask)):
            return
        if chosen is not None:
            chosen.accept_one_piece(mask)
        self.transfer = chosen
        self._on_request()

    def _count_queued_bytes(self, masks: dict[bytes, list[int]]) -> float:
        byte_count = 0.0
        for digest, transfer in self._transfers.items():
            taken_mask = transfer.taken_mask
            send_count = sum((mask & taken_mask).bit_count() for mask in masks.get(digest, ()))
            byte_count += send_count * transfer.file.piece_bytes
        return byte_count

    def _open_transfer(self, digest: bytes) -> Transfer:
        if digest not in self._transfers:
            download = Download(digest, decode_index(self._encoded_indexes[digest], digest))
            file = PieceFile(self._catalog.artifacts[digest], download)
            self._transfers[digest] = Transfer(file, self._on_piece, self._on_piece)
        return self._transfers[digest]


def _find_most_missed(masks: list[int], candidate_mask: int) -> tuple[int, int]:
    """Return the most `masks` that share a candidate, and the candidates that come close."""
    # Element i has the candidates that at least i of the masks have.
    levels = [candidate_mask]
    for mask in masks:
        if levels[-1] & mask:
            levels.append(0)
        for index in range(len(levels) - 1, 0, -1):
            levels[index] |= levels[index - 1] & mask
    count = len(levels) - 1
    return count, levels[min(count, max(_MIN_RECEIVER_COUNT, count - 1))]
