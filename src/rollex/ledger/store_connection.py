"""The store's RPC methods, and a connection to one store that tracks its load and latency.

PUT: a batch of blobs in, a msgpack Receipt out.
GET: a byte of required flags and concatenated digests in; out comes the number of digests that
were answered, counted from the first, and a batch of the blobs found among those.
"""

import asyncio
import time
from collections.abc import Sequence
from enum import IntEnum
from functools import partial

import msgspec

from rollex.protocol.blobs import Receipt
from rollex.protocol.errors import UnavailableError
from rollex.storage.blob_batch import COUNT, Blob, decode_batch, decode_count
from rollex.transport.client import RpcClient
from rollex.transport.frames import Buffer
from rollex.transport.security import Security

MAX_DIGESTS_PER_GET = 1024
# Bounds the memory that a slow or paused store can hold in one client.
MAX_UNANSWERED_BYTES = 32 * 2**20
SILENCE_TIMEOUT_S = 4.0
# A reply is given up after the minimum, plus a multiple of the mean latency, plus the time to
# send the request. Late replies still raise the mean, so a slow store is not flooded with retries.
MIN_REPLY_TIMEOUT_S = 1.0
REPLY_TIMEOUT_LATENCY_FACTOR = 3
MIN_SEND_BYTES_PER_S = 8 * 2**20
PROBE_INTERVAL_S = 0.5
LATENCY_SMOOTHING = 0.25

_receipt_decoder = msgspec.msgpack.Decoder(Receipt)


class StoreMethod(IntEnum):
    PUT = 1
    GET = 2


class _Call(msgspec.Struct, gc=False):
    started_at: float
    expires_at: float
    byte_count: int


class StoreConnection:
    """Calls raise RefusedError or UnavailableError. A cancelled call still counts as load."""

    def __init__(self, address: str, security: Security) -> None:
        self._client = RpcClient(address, security, silence_timeout_s=SILENCE_TIMEOUT_S)
        # Unanswered calls that have not expired, oldest first.
        self._calls: dict[asyncio.Future[memoryview], _Call] = {}
        self._unanswered_bytes = 0
        self._mean_latency_s = 0.0
        self._last_call_at = 0.0

    def estimate_latency(self) -> float:
        """Return the seconds that a call is expected to take."""
        if not self._client.is_connected:
            return SILENCE_TIMEOUT_S
        self._forget_expired_calls()
        for call in self._calls.values():
            return max(self._mean_latency_s, time.monotonic() - call.started_at)
        return self._mean_latency_s

    def refresh_latency(self) -> None:
        """Probe a store that is being avoided, so that its recovery is noticed."""
        if not self._calls and time.monotonic() - self._last_call_at > PROBE_INTERVAL_S:
            self._mean_latency_s = 0.0
            self._start_call(StoreMethod.GET, [bytes(1)])

    async def put_batch(self, parts: Sequence[Buffer]) -> Receipt:
        """Store the blobs of an encoded batch."""
        self._forget_expired_calls()
        if self._unanswered_bytes > MAX_UNANSWERED_BYTES:
            raise UnavailableError(
                f"{self._client.address}: more than {MAX_UNANSWERED_BYTES} bytes are unanswered"
            )
        reply = await self._call(StoreMethod.PUT, parts)
        return _receipt_decoder.decode(reply)

    async def fetch_blobs(
        self, digests: Sequence[bytes], required_flags: int = 0
    ) -> tuple[int, list[Blob]]:
        """Return how many of the first `digests` were answered, and the intact blobs found."""
        request = bytes([required_flags]) + b"".join(digests[:MAX_DIGESTS_PER_GET])
        reply = await self._call(StoreMethod.GET, [request])
        answered_count = decode_count(reply)
        blobs = decode_batch(reply[COUNT.size :])
        if answered_count == 0 or not all(blob.is_intact() for blob in blobs):
            raise UnavailableError(f"{self._client.address}: the reply is corrupt")
        return answered_count, blobs

    def close(self) -> None:
        self._client.close()

    async def _call(self, method: int, parts: Sequence[Buffer]) -> memoryview:
        future = self._start_call(method, parts)
        timeout_s = self._calls[future].expires_at - time.monotonic()
        await asyncio.wait([future], timeout=timeout_s)
        if not future.done():
            raise UnavailableError(f"{self._client.address}: no reply within {timeout_s:.1f} s")
        return future.result()

    def _start_call(self, method: int, parts: Sequence[Buffer]) -> asyncio.Future[memoryview]:
        future = self._client.start_call(method, *parts)
        byte_count = sum(map(len, parts))
        timeout_s = (
            MIN_REPLY_TIMEOUT_S
            + REPLY_TIMEOUT_LATENCY_FACTOR * self._mean_latency_s
            + byte_count / MIN_SEND_BYTES_PER_S
        )
        self._last_call_at = now = time.monotonic()
        self._calls[future] = _Call(now, now + timeout_s, byte_count)
        self._unanswered_bytes += byte_count
        future.add_done_callback(partial(self._finish_call, now))
        return future

    def _finish_call(self, started_at: float, future: asyncio.Future[memoryview]) -> None:
        self._forget_call(future)
        if future.exception() is None:
            latency_s = time.monotonic() - started_at
            self._mean_latency_s += LATENCY_SMOOTHING * (latency_s - self._mean_latency_s)

    def _forget_expired_calls(self) -> None:
        now = time.monotonic()
        while self._calls and self._calls[oldest := next(iter(self._calls))].expires_at < now:
            self._forget_call(oldest)

    def _forget_call(self, future: asyncio.Future[memoryview]) -> None:
        if call := self._calls.pop(future, None):
            self._unanswered_bytes -= call.byte_count
