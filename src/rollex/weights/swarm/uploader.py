"""Offers a worker's uplink to its receivers, one piece at a time and just before it is free."""

import asyncio
import math
import time
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

from rollex.protocol.errors import CorruptDataError
from rollex.protocol.swarm import (
    MAX_PEER_DATA_BYTES,
    PeerMessage,
    PieceChosen,
    PieceData,
    PiecesMissing,
    PiecesOffered,
)
from rollex.weights.cache.download import Download
from rollex.weights.parallel import Bytes
from rollex.weights.swarm import pieces
from rollex.weights.swarm.links import Link
from rollex.weights.swarm.network import PeerNetwork
from rollex.weights.swarm.pieces import Catalog, PieceFile, decode_mask, encode_mask
from rollex.weights.swarm.server import SENT_BYTES

# An offer reserves the uplink for at most this long.
_OFFER_TIMEOUT_S = 0.4
# Offers go out until the uplink has work for this many of their round trips, and at least this.
_LOOKAHEAD_ROUND_TRIPS = 2.5
_MIN_LOOKAHEAD_S = 0.02
_SMOOTHING = 0.125
# Most offers are declined when receivers have many sources, so each counts only for the share that
# is accepted (journal/scarce-bandwidth.md). The minimum bounds the queue if all are accepted.
_MIN_ACCEPTED_SHARE = 0.2
# A forwarded piece is uploaded several times. It ranks higher for up to this share of a file.
_FORWARDED_RANK_FACTOR = 32.0
_MAX_FORWARDED_SHARE = 0.25


@dataclass(eq=False, slots=True)
class _Receiver:
    link: Link
    # The index digest and the missing pieces of its requests, by `PiecesMissing.is_forwarded`.
    requests: dict[bool, tuple[bytes, int]] = field(default_factory=dict)
    # From an offer until it is declined or its piece is sent. The file itself is not kept,
    # because a receiver that never answers would keep a copy of the model in memory.
    offered_digest: bytes | None = None
    offered_mask: int = 0
    is_queued: bool = False
    # Since the last version, by index digest.
    offer_counts: Counter[bytes] = field(default_factory=Counter)


class Uploader:
    """A `LinkHandler` that serves the checked pieces of the files that `get_file` finds.

    `on_demand` is called when the requests of its receivers or its pieces may have changed.
    """

    def __init__(
        self,
        network: PeerNetwork,
        catalog: Catalog,
        get_file: Callable[[bytes], PieceFile | None],
        on_demand: Callable[[], None],
    ) -> None:
        self._on_demand = on_demand
        self._network = network
        self._catalog = catalog
        self._get_file = get_file
        self._receivers: dict[Link, _Receiver] = {}
        # Those without an offer, less those that needed no piece that was present at the last scan.
        self._candidates: dict[_Receiver, None] = {}
        # The time and the expected bytes of each offer that still reserves the uplink.
        self._offers: dict[_Receiver, tuple[float, float]] = {}
        self._queue: asyncio.Queue[tuple[_Receiver, Download, range]] = asyncio.Queue()
        self._queued_bytes = 0
        # When the piece that is being sent should end.
        self._sent_at = 0.0
        self._round_trip_s = 0.1
        self._accepted_share = 1.0
        self._timer: asyncio.TimerHandle | None = None

    async def run(self) -> None:
        while True:
            receiver, download, chunks = await self._queue.get()
            byte_count = download.index.count_bytes(chunks)
            self._queued_bytes -= byte_count
            if (rate := self._network.upload_bytes_per_s) and not receiver.link.is_closed:
                self._sent_at = time.monotonic() + byte_count / rate
                self._offer_to_candidates()
                write = partial(_write_data, receiver.link)
                await self._network.send_piece(write, await download.read_chunks(chunks))
            receiver.offered_digest, receiver.is_queued, self._sent_at = None, False, 0.0
            # It would keep a deleted file open.
            del download
            if receiver.link in self._receivers:
                self._candidates[receiver] = None
            if self._queue.empty():
                self._offer_to_candidates()

    def start_version(self) -> None:
        for receiver in self._receivers.values():
            receiver.offer_counts.clear()
        self.make_offers()

    def list_requests(self) -> list[tuple[bytes, int]]:
        """Return the index digest and the missing pieces of each receiver not on standby."""
        return [
            receiver.requests[False]
            for link, receiver in self._receivers.items()
            if False in receiver.requests and not link.is_standby
        ]

    def handle_open(self, link: Link) -> None:
        self._receivers[link] = _Receiver(link)

    def handle_close(self, link: Link) -> None:
        if receiver := self._receivers.pop(link, None):
            self._candidates.pop(receiver, None)

    def handle_message(self, link: Link, message: PeerMessage) -> None:
        receiver = self._receivers[link]
        if isinstance(message, PiecesMissing):
            receiver.requests[message.is_forwarded] = (
                message.index_digest,
                decode_mask(message.mask),
            )
            if message.is_reply:
                self._end_offer(receiver, is_accepted=False)
                receiver.offered_digest = None
        elif isinstance(message, PieceChosen):
            self._handle_choice(receiver, message)
        else:
            raise CorruptDataError(f"a receiver sent {type(message).__name__}")
        if receiver.offered_digest is None:
            self._candidates[receiver] = None
        if not receiver.is_queued:
            self._offer_to_candidates()

    def make_offers(self) -> None:
        """Call this whenever a file has gained a piece."""
        receivers = self._receivers.values()
        self._candidates = {each: None for each in receivers if each.offered_digest is None}
        self._offer_to_candidates()

    def _offer_to_candidates(self) -> None:
        if not (rate := self._network.upload_bytes_per_s):
            return
        self._on_demand()
        if self._timer is not None:
            self._timer.cancel()
            self._timer = None
        while (delay_s := self._compute_offer_delay_s(rate)) <= 0:
            if not self._offer_best_receiver():
                return
        if delay_s < math.inf:
            # Timers can fire a millisecond early.
            loop = asyncio.get_running_loop()
            self._timer = loop.call_later(delay_s + 0.002, self._offer_to_candidates)

    def _handle_choice(self, receiver: _Receiver, choice: PieceChosen) -> None:
        file = self._get_file(digest := self._end_offer(receiver, is_accepted=True))
        if not receiver.offered_mask >> choice.piece_index & 1:
            raise CorruptDataError(f"piece {choice.piece_index} was not offered")
        for is_forwarded, (requested_digest, _) in receiver.requests.items():
            if requested_digest == digest:
                receiver.requests[is_forwarded] = digest, decode_mask(choice.mask)
        if file is None or not file.present_mask >> choice.piece_index & 1:
            # The file was dropped after the offer. Empty data withdraws the piece.
            receiver.link.send_message(PieceData(b""))
            receiver.offered_digest = None
            return
        chunks = file.get_chunks(choice.piece_index)
        receiver.is_queued = True
        self._queued_bytes += file.download.index.count_bytes(chunks)
        self._queue.put_nowait((receiver, file.download, chunks))

    def _compute_offer_delay_s(self, bytes_per_s: float) -> float:
        """Return how long the uplink needs no further offer, unless a message or a piece ends."""
        now, delay_s, reserved_bytes = time.monotonic(), math.inf, float(self._queued_bytes)
        for receiver, (offered_at, byte_count) in list(self._offers.items()):
            if (remaining_s := offered_at + _OFFER_TIMEOUT_S - now) <= 0:
                del self._offers[receiver]
            else:
                delay_s, reserved_bytes = min(delay_s, remaining_s), reserved_bytes + byte_count
        lookahead_s = max(_MIN_LOOKAHEAD_S, _LOOKAHEAD_ROUND_TRIPS * self._round_trip_s)
        # An accepted offer takes as many round trips as there are offers for each.
        slack_s = lookahead_s / self._accepted_share - reserved_bytes / bytes_per_s
        return min(delay_s, self._sent_at - slack_s - now) if slack_s > 0 else delay_s

    def _offer_best_receiver(self) -> bool:
        files: dict[bytes, PieceFile | None] = {}
        best, best_rank = None, -1.0
        is_busy = bool(self._offers or self._queued_bytes or self._sent_at)
        for receiver in list(self._candidates):
            is_candidate = False
            for is_forwarded, (digest, missing_mask) in receiver.requests.items():
                if not missing_mask:
                    continue
                if digest not in files:
                    files[digest] = self._get_file(digest)
                if (file := files[digest]) is None or not file.present_mask & missing_mask:
                    continue
                is_candidate = True
                # It accepts nearly every offer, so it would take the turns that others decline.
                if is_busy and receiver.link.is_standby and not is_forwarded:
                    continue
                if (rank := self._compute_rank(receiver, is_forwarded, file)) > best_rank:
                    best, best_rank = (receiver, digest, file), rank
            if not is_candidate:
                del self._candidates[receiver]
        if best is None:
            return False
        receiver, digest, file = best
        del self._candidates[receiver]
        receiver.offered_digest, receiver.offered_mask = digest, file.present_mask
        receiver.offer_counts[digest] += 1
        self._offers[receiver] = time.monotonic(), file.piece_bytes * self._accepted_share
        offer = PiecesOffered(digest, encode_mask(file.present_mask))
        receiver.link.send_message(offer)
        return True

    def _compute_rank(self, receiver: _Receiver, is_forwarded: bool, file: PieceFile) -> float:
        digest, _ = receiver.requests[is_forwarded]
        rank = self._catalog.compute_rank(digest, receiver.link.receiver_value)
        copy_count = receiver.offer_counts[digest] / file.piece_count
        if copy_count >= pieces.MAX_COPY_COUNT:
            return rank * pieces.EXCESS_RANK_FACTOR
        is_preferred = is_forwarded and copy_count < _MAX_FORWARDED_SHARE
        return rank * _FORWARDED_RANK_FACTOR if is_preferred else rank

    def _end_offer(self, receiver: _Receiver, *, is_accepted: bool) -> bytes:
        if receiver.offered_digest is None or receiver.is_queued:
            raise CorruptDataError("a receiver answered an offer that was not made")
        # An offer follows the last piece, so this bounds a link's send buffer to one piece.
        if receiver.link.unsent_bytes > MAX_PEER_DATA_BYTES:
            raise CorruptDataError("a receiver answered an offer that it has not read")
        offer = self._offers.pop(receiver, None)
        round_trip_s = min(time.monotonic() - offer[0] if offer else math.inf, _OFFER_TIMEOUT_S)
        self._round_trip_s += _SMOOTHING * (round_trip_s - self._round_trip_s)
        share = self._accepted_share + _SMOOTHING * (is_accepted - self._accepted_share)
        self._accepted_share = max(share, _MIN_ACCEPTED_SHARE)
        return receiver.offered_digest


async def _write_data(link: Link, data: Bytes) -> None:
    for start in range(0, len(data), MAX_PEER_DATA_BYTES):
        link.send_message(PieceData(bytes(data[start : start + MAX_PEER_DATA_BYTES])))
    SENT_BYTES.inc(len(data))
