"""Takes the pieces of the current transfer from whichever peers offer them.

A link has one piece in progress at a time. So a source that stalls delays that piece until it is
overdue, and then costs nothing more; no link needs a timeout. A withdrawal can delay a piece as
long, so a source is allowed only a few in each transfer.
"""

import asyncio
import random
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from weakref import WeakKeyDictionary

from rollex.protocol.errors import CorruptDataError
from rollex.protocol.swarm import (
    MAX_SOURCE_COUNT,
    LinkChanged,
    PeerMessage,
    PieceChosen,
    PieceData,
    PiecesMissing,
    PiecesOffered,
    SwarmRequest,
)
from rollex.weights.swarm.links import Link
from rollex.weights.swarm.pieces import decode_mask, encode_mask, find_piece
from rollex.weights.swarm.transfer import RECEIVED_BYTES, Transfer

_CANDIDATE_COUNT = 4
# An honest source withdraws a piece when it drops a file, which it may then download again.
MAX_WITHDRAWAL_COUNT = 2
_PEER_BYTES = RECEIVED_BYTES.labels("peer")


@dataclass(slots=True)
class _Piece:
    transfer: Transfer
    index: int
    chunks: range
    timer: asyncio.TimerHandle
    reserved_at: float
    data: bytearray = field(default_factory=bytearray)


@dataclass(slots=True)
class _Source:
    link: Link
    piece: _Piece | None = None
    # The next offer is answered only when the last piece is written, which bounds the memory.
    writing: asyncio.Task[None] | None = None
    waiting_offer: PiecesOffered | None = None
    # Whether the source believes that this worker lacks a piece, and that it would forward one.
    is_asked: bool = False
    is_asked_to_forward: bool = False
    # Both of the current transfer.
    offered_mask: int = 0
    byte_count: int = 0
    withdrawal_counts: WeakKeyDictionary[Transfer, int] = field(default_factory=WeakKeyDictionary)

    def get_open_mask(self, transfer: Transfer) -> int:
        is_excluded = self.withdrawal_counts.get(transfer, 0) >= MAX_WITHDRAWAL_COUNT
        return 0 if is_excluded else transfer.open_mask

    def describe_request(self, transfer: Transfer | None) -> tuple[bytes, int]:
        return (transfer.index_digest, self.get_open_mask(transfer)) if transfer else (bytes(32), 0)


class Downloader:
    """A `LinkHandler`. `send_request` tells the gateway which links work."""

    def __init__(self, send_request: Callable[[SwarmRequest], None]) -> None:
        self._send_request = send_request
        self._sources: dict[Link, _Source] = {}
        self._transfer: Transfer | None = None
        self._forwarded: Transfer | None = None

    def set_transfer(self, transfer: Transfer | None) -> None:
        self._transfer = transfer
        for source in self._sources.values():
            source.offered_mask = source.byte_count = 0

    def request_forwarded(self, transfer: Transfer | None) -> None:
        self._forwarded = transfer
        for source in self._sources.values():
            self._announce_forwarded(source)

    def get_byte_counts(self) -> dict[int, int]:
        sources = list(self._sources.values())[:MAX_SOURCE_COUNT]
        return {source.link.link_id: source.byte_count for source in sources if source.byte_count}

    def announce_open_pieces(self) -> None:
        for source in self._sources.values():
            self._announce_to(source)

    def handle_open(self, link: Link) -> None:
        self._sources[link] = _Source(link)
        self._send_request(LinkChanged(link.link_id, is_open=True))
        self._announce_to(self._sources[link])
        self._announce_forwarded(self._sources[link])

    def handle_close(self, link: Link) -> None:
        source = self._sources.pop(link, None)
        self._send_request(LinkChanged(link.link_id, is_open=False))
        if source is not None:
            _release_piece(source)

    def handle_message(self, link: Link, message: PeerMessage) -> None:
        source = self._sources[link]
        if isinstance(message, PieceData) and source.piece is not None:
            if message.data:
                self._add_data(source, source.piece, message.data)
            else:
                counts, transfer = source.withdrawal_counts, source.piece.transfer
                counts[transfer] = counts.get(transfer, 0) + 1
                _release_piece(source)
        elif isinstance(message, PiecesOffered) and source.piece is None:
            source.waiting_offer = message
            self._answer_offer(source)
        else:
            raise CorruptDataError(f"a source sent an unexpected {type(message).__name__}")

    def _announce_to(self, source: _Source, *, is_reply: bool = False) -> None:
        digest, mask = source.describe_request(self._transfer)
        if mask or is_reply or source.is_asked:
            source.is_asked = mask > 0
            source.link.send_message(PiecesMissing(digest, encode_mask(mask), is_reply))

    def _announce_forwarded(self, source: _Source) -> None:
        digest, mask = source.describe_request(self._forwarded)
        if mask or source.is_asked_to_forward:
            source.is_asked_to_forward = mask > 0
            source.link.send_message(PiecesMissing(digest, encode_mask(mask), is_forwarded=True))

    def _answer_offer(self, source: _Source) -> None:
        transfer, offer = self._transfer, source.waiting_offer
        if offer is None or source.writing is not None or source.link.is_closed:
            return
        source.waiting_offer = None
        offered_mask, forwarded = decode_mask(offer.mask), self._forwarded
        if transfer is not None and transfer.index_digest == offer.index_digest:
            source.offered_mask = offered_mask
        elif forwarded is not None and forwarded.index_digest == offer.index_digest:
            transfer = forwarded
        else:
            source.offered_mask = offered_mask = 0
        if transfer is None or not (mask := offered_mask & source.get_open_mask(transfer)):
            # The reply prompts the next offer, so it comes last.
            self._announce_forwarded(source)
            self._announce_to(source, is_reply=True)
            return
        index = self._choose_piece(mask, transfer.file.piece_count)
        timer, chunks = transfer.reserve_pieces(1 << index), transfer.file.get_chunks(index)
        source.piece = _Piece(transfer, index, chunks, timer, time.monotonic())
        source.link.send_message(PieceChosen(index, encode_mask(transfer.open_mask)))
        if transfer is forwarded:
            self.request_forwarded(forwarded)
        elif not transfer.open_mask:
            source.is_asked = False
            self.announce_open_pieces()

    def _choose_piece(self, mask: int, piece_count: int) -> int:
        """Return, of some random pieces of `mask`, the one that the fewest sources have offered."""
        offered_masks = [source.offered_mask for source in self._sources.values()]
        starts = random.choices(range(piece_count), k=_CANDIDATE_COUNT)
        candidates = dict.fromkeys(find_piece(mask, start) for start in starts)
        return min(
            candidates,
            key=lambda index: sum([offered_mask >> index & 1 for offered_mask in offered_masks]),
        )

    def _add_data(self, source: _Source, piece: _Piece, data: bytes) -> None:
        _PEER_BYTES.inc(len(data))
        piece.data += data
        expected_bytes = piece.transfer.file.download.index.count_bytes(piece.chunks)
        if len(piece.data) > expected_bytes:
            raise CorruptDataError(f"piece {piece.index} is longer than {expected_bytes} bytes")
        if len(piece.data) < expected_bytes:
            return
        if piece.transfer.file.download.index.find_valid(piece.chunks, piece.data) != piece.chunks:
            raise CorruptDataError(f"piece {piece.index} has wrong bytes")
        source.piece = None
        piece.timer.cancel()
        piece.transfer.record_piece_time(piece.reserved_at)
        if not piece.transfer.outcome.done():
            source.byte_count += expected_bytes * (piece.transfer is self._transfer)
            source.writing = piece.transfer.start_task(_write_piece(piece))
            source.writing.add_done_callback(lambda _: self._finish_writing(source))

    def _finish_writing(self, source: _Source) -> None:
        source.writing = None
        self._answer_offer(source)


def _release_piece(source: _Source) -> None:
    piece, source.piece = source.piece, None
    if piece is not None:
        piece.timer.cancel()
        piece.transfer.release_pieces(1 << piece.index)


async def _write_piece(piece: _Piece) -> None:
    await piece.transfer.file.download.write_chunks(piece.chunks.start, memoryview(piece.data))
    piece.transfer.add_piece(piece.index)
