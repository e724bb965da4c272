"""Uses one grant of the operator's egress: fetches open pieces from the gateway or a relay."""

import asyncio
import logging
import math
import time
from contextlib import aclosing

from rollex.protocol.errors import RollexError
from rollex.protocol.swarm import DownloadGrant, GrantEnded
from rollex.weights.cache.sources import ChunkSource
from rollex.weights.format.index import DELTA_PIECE_COUNT
from rollex.weights.swarm.pieces import find_piece
from rollex.weights.swarm.relay_speed import MIN_RELAY_BYTES_PER_S, PROBE_DURATION_S, RelaySpeed
from rollex.weights.swarm.transfer import RECEIVED_BYTES, Transfer

logger = logging.getLogger(__name__)

# A relay has failed if a piece takes this long, plus its time at the lowest rate.
RELAY_TIMEOUT_S = 5.0
# The pieces that peers send cut a long grant into many requests, each of which takes a round trip.
_LONG_GRANT_STREAM_COUNT = 3
_OPERATOR_BYTES = RECEIVED_BYTES.labels("operator")


class GrantDownload:
    """If `source` is a relay that seems slow, it is compared with `gateway_source`."""

    def __init__(
        self,
        grant: DownloadGrant,
        transfer: Transfer,
        source: ChunkSource,
        gateway_source: ChunkSource,
        relay_speed: RelaySpeed,
    ) -> None:
        self._grant = grant
        self._transfer = transfer
        self._source = source
        self._gateway_source = gateway_source
        self._relay_speed = relay_speed
        self._byte_count = 0
        self._has_relay_failed = False
        piece_bytes = transfer.file.piece_bytes
        self._remaining_count = max(1, round(grant.byte_count / piece_bytes))
        self._next_index = round(grant.offset / piece_bytes)

    @property
    def stream_count(self) -> int:
        """The calls of `run` that should overlap."""
        is_long = self._remaining_count > DELTA_PIECE_COUNT and not self._grant.relay_url
        return _LONG_GRANT_STREAM_COUNT if is_long else 1

    def get_report(self) -> GrantEnded:
        unused_byte_count = max(0, self._grant.byte_count - self._byte_count)
        return GrantEnded(unused_byte_count, self._has_relay_failed)

    async def run(self) -> None:
        """A relay's failure is reported, and the gateway's is raised."""
        transfer = self._transfer
        while self._remaining_count and (mask := transfer.open_mask) and not self._has_relay_failed:
            start = find_piece(mask, self._next_index)
            stop, max_count = start + 1, 1 if self._grant.relay_url else self._remaining_count
            while stop - start < max_count and mask >> stop & 1:
                stop += 1
            self._next_index = stop
            self._remaining_count -= stop - start
            if self._grant.relay_url:
                await self._fetch_from_relay(start)
                self._has_relay_failed = self._has_relay_failed or await self._is_gateway_faster()
            else:
                await self._fetch_pieces(range(start, stop), self._source)

    async def _fetch_from_relay(self, piece_index: int) -> None:
        """Every worker requests the same ranges, which an HTTP cache can then share."""
        timeout_s = RELAY_TIMEOUT_S + self._transfer.file.piece_bytes / MIN_RELAY_BYTES_PER_S
        started_at = time.monotonic()
        try:
            async with asyncio.timeout(timeout_s):
                await self._fetch_pieces(range(piece_index, piece_index + 1), self._source)
        except (RollexError, TimeoutError) as error:
            logger.info("relay %r failed: %r", self._grant.relay_url, error)
            self._has_relay_failed = True
        else:
            duration_s = time.monotonic() - started_at
            self._relay_speed.record_piece(self._transfer.file.piece_bytes, duration_s)

    async def _is_gateway_faster(self) -> bool:
        """If a probe is due, fetch open pieces from the gateway, one by one as from the relay."""
        transfer, piece_bytes = self._transfer, self._transfer.file.piece_bytes
        open_bytes = transfer.open_mask.bit_count() * piece_bytes
        min_bytes_per_s = self._relay_speed.start_probe(time.monotonic(), open_bytes)
        if min_bytes_per_s is None:
            return False
        piece_count = math.ceil(min_bytes_per_s * PROBE_DURATION_S / piece_bytes)
        try:
            async with asyncio.timeout(piece_count * piece_bytes / min_bytes_per_s):
                for _ in range(piece_count):
                    if not transfer.open_mask:
                        return False
                    start = find_piece(transfer.open_mask, 0)
                    await self._fetch_pieces(range(start, start + 1), self._gateway_source)
        except (RollexError, TimeoutError):
            return False
        logger.info("relay %r failed: the gateway is much faster", self._grant.relay_url)
        return True

    async def _fetch_pieces(self, pieces: range, source: ChunkSource) -> None:
        transfer, file = self._transfer, self._transfer.file
        download, index = file.download, file.download.index
        chunks = range(file.get_chunks(pieces[0]).start, file.get_chunks(pieces[-1]).stop)
        mask = (1 << pieces.stop) - (1 << pieces.start)
        timer, reserved_at = transfer.reserve_pieces(mask), time.monotonic()
        priority = self._grant.priority
        stream = source.stream_chunks(transfer.index_digest, index, chunks, priority)
        try:
            async with aclosing(stream):
                async for data in stream:
                    _OPERATOR_BYTES.inc(len(data))
                    self._byte_count += len(data)
                    await download.write_chunks(chunks.start, data)
                    chunks = chunks[index.count_chunks(len(data)) :]
                    while pieces and file.get_chunks(pieces[0]).stop <= chunks.start:
                        transfer.record_piece_time(reserved_at)
                        transfer.add_piece(pieces[0])
                        timer.cancel()
                        timer, reserved_at = transfer.reserve_pieces(mask), time.monotonic()
                        pieces = pieces[1:]
        finally:
            timer.cancel()
            transfer.release_pieces(mask)
