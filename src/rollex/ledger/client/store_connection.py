"""The store's RPC methods, and a connection to one store that tracks its load and latency.

PUT: a batch of blobs in, a msgpack Receipt out.
GET: a byte of required flags and concatenated digests in; out comes the number of digests that
were answered, counted from the first, and a batch of the blobs found. The count stops at a blob
that the disk failed to read, but the batch may hold later ones.
GET_RANGES: see `rollex.storage.blob_ranges`.
"""

import asyncio
import math
import time
from collections.abc import AsyncIterator, Callable, Container, Sequence
from enum import IntEnum
from functools import partial
from typing import cast

import msgspec

from rollex.protocol.errors import Reason, RefusedError, RollexError, UnavailableError
from rollex.storage.blob_batch import COUNT, Blob, decode_batch, decode_count, encode_entries
from rollex.storage.blob_ranges import BlobRange, encode_range_request
from rollex.transport.client import RpcClient
from rollex.transport.frames import Buffer
from rollex.transport.security import Security

MAX_DIGESTS_PER_GET = 1024
# Bounds the memory that a slow or paused store can hold in one client.
MAX_UNANSWERED_BYTES = 32 * 2**20
# A store that is this slow gets no put while the unanswered puts that other stores have completed
# exceed what it answers in `MAX_BACKLOG_S`. Its repair and the log then have the rest of its link.
SLOW_LATENCY_S = 0.25
MAX_BACKLOG_S = 1.0
# A store receives a whole put before it refuses it, so it then gets none for this long.
REFUSAL_PAUSE_S = 0.25
SILENCE_TIMEOUT_S = 4.0
# A call expires once its connection has made no progress for the minimum, plus a multiple of the
# mean latency, plus the time to send the request. Late replies still raise the mean, so a slow
# store is not flooded with retries.
MIN_REPLY_TIMEOUT_S = 1.0
REPLY_TIMEOUT_LATENCY_FACTOR = 3
MIN_SEND_BYTES_PER_S = 8 * 2**20
MIN_EXPIRY_INTERVAL_S = 0.05
PROBE_INTERVAL_S = 0.5
LATENCY_SMOOTHING = 0.25
_EMPTY_REPLY_BYTES = 2 * COUNT.size

# Receives the body of the reply, or a RefusedError or UnavailableError.
ReplyCallback = Callable[[memoryview | RollexError], None]


class StoreMethod(IntEnum):
    PUT = 1
    GET = 2
    GET_RANGES = 3


class _Call(msgspec.Struct):
    started_at: float
    timeout_s: float
    method: int
    byte_count: int
    on_reply: ReplyCallback
    is_obsolete: Callable[[], bool]
    # By then the store had answered a later call, and so had received this one.
    received_at: float = math.inf


def _resolve_future(
    future: asyncio.Future[memoryview | RollexError], reply: memoryview | RollexError
) -> None:
    if not future.cancelled():
        future.set_result(reply)


class StoreConnection:
    """A call counts as load until it is answered or expires, even if its caller is cancelled."""

    def __init__(self, address: str, security: Security) -> None:
        self.address = address
        self._client = RpcClient(address, security, silence_timeout_s=SILENCE_TIMEOUT_S)
        # Unanswered calls that have not expired, oldest first.
        self._calls: dict[asyncio.Future[memoryview], _Call] = {}
        self._unanswered_bytes = 0
        # The bytes of answered calls, decaying with `MAX_BACKLOG_S`, and the time of that sum.
        self._answered_bytes = self._answered_at = 0.0
        self._mean_latency_s = 0.0
        # Unlike `_mean_latency_s`, it omits probes, whose latency does not depend on bandwidth.
        self.mean_read_latency_s = 0.0
        self._last_call_at = 0.0
        # The latest refusal of a put that would apply to any other, and the end of its pause.
        self._refusal: RefusedError | None = None
        self._paused_until = -math.inf
        # The latest `started_at` of any call that was answered.
        self._answered_start_at = 0.0
        # One timer for all calls, which is set while there are any.
        self._expiry_timer: asyncio.TimerHandle | None = None

    @property
    def is_connected(self) -> bool:
        return self._client.is_connected

    @property
    def progress_at(self) -> float:
        return self._client.activity.progress_at

    def estimate_latency(self) -> float:
        """Return the seconds that a call is expected to take."""
        if not self._client.is_connected:
            return SILENCE_TIMEOUT_S
        for call in self._calls.values():
            return max(self._mean_latency_s, time.monotonic() - call.started_at)
        return self._mean_latency_s

    def refresh_latency(self) -> None:
        """Probe a store that is being avoided, so that its recovery is noticed."""
        if not self._calls and time.monotonic() - self._last_call_at > PROBE_INTERVAL_S:
            self._mean_latency_s = 0.0
            self._start_call(StoreMethod.GET, [bytes(1)], lambda _: None)

    def start_put(
        self,
        parts: Sequence[Buffer],
        on_reply: ReplyCallback,
        is_obsolete: Callable[[], bool] = bool,
    ) -> None:
        """Send an encoded batch. `on_reply` is called once, possibly before this returns.

        `is_obsolete` returns whether the caller has stopped waiting for the reply.
        """
        if self._refusal is not None and time.monotonic() < self._paused_until:
            on_reply(RefusedError(self._refusal.reason, self._refusal.detail))
        elif self._unanswered_bytes > MAX_UNANSWERED_BYTES or self._has_backlog():
            detail = f"{self._unanswered_bytes} bytes are unanswered"
            on_reply(UnavailableError(f"{self.address}: {detail}"))
        else:
            self._start_call(StoreMethod.PUT, parts, on_reply, is_obsolete)

    async def measure_put_latency(self) -> float:
        """Return the seconds that a put of no blobs takes. Raises as `fetch_blobs` does."""
        started_at = time.monotonic()
        await self._call_method(StoreMethod.PUT, encode_entries([]))
        return time.monotonic() - started_at

    async def fetch_blobs(
        self, digests: Sequence[bytes], required_flags: int = 0
    ) -> tuple[int, list[Blob]]:
        """Return how many of the first `digests` were answered, and the intact blobs found.

        Raises RefusedError or UnavailableError.
        """
        request = bytes([required_flags]) + b"".join(digests[:MAX_DIGESTS_PER_GET])
        reply = await self._call_method(StoreMethod.GET, request)
        answered_count = decode_count(reply)
        blobs = decode_batch(reply[COUNT.size :])
        if not (answered_count or blobs) or not all(blob.is_intact() for blob in blobs):
            raise UnavailableError(f"{self.address}: the reply is corrupt")
        return answered_count, blobs

    async def fetch_ranges(
        self, ranges: Sequence[BlobRange], *, tests_checksums: bool = False
    ) -> tuple[bytes, memoryview]:
        """Return a `RangeStatus` for each range, and the concatenated bytes of those found.

        The caller must verify the bytes. Raises RefusedError or UnavailableError.
        """
        request = encode_range_request(ranges, tests_checksums=tests_checksums)
        reply = await self._call_method(StoreMethod.GET_RANGES, request)
        statuses, data = reply[: len(ranges)].tobytes(), reply[len(ranges) :]
        sizes = [each[2] for each, status in zip(ranges, statuses, strict=False) if not status]
        if len(statuses) != len(ranges) or len(data) != sum(sizes):
            raise UnavailableError(f"{self.address}: the reply is corrupt")
        return statuses, data

    async def iterate_blobs(
        self, digests: list[bytes], required_flags: int = 0, skipped: Container[bytes] = ()
    ) -> AsyncIterator[list[Blob]]:
        """Yield each reply's blobs, until the store has said that it lacks all the others.

        `skipped` may grow meanwhile. Raises RefusedError or UnavailableError.
        """
        while digests := [digest for digest in digests if digest not in skipped]:
            answered_count, blobs = await self.fetch_blobs(digests, required_flags)
            received_digests = {blob.digest for blob in blobs}
            digests = [d for d in digests[answered_count:] if d not in received_digests]
            yield blobs

    def close(self) -> None:
        self._client.close()

    def _has_backlog(self) -> bool:
        if not self._calls or self.estimate_latency() < SLOW_LATENCY_S:
            return False
        byte_count = sum(call.byte_count for call in self._calls.values() if call.is_obsolete())
        return byte_count > self._count_recent_bytes(time.monotonic())

    def _count_recent_bytes(self, now: float) -> float:
        return self._answered_bytes * math.exp((self._answered_at - now) / MAX_BACKLOG_S)

    async def _call_method(self, method: int, request: bytes) -> memoryview:
        outcome: asyncio.Future[memoryview | RollexError] = asyncio.Future()
        self._start_call(method, [request], partial(_resolve_future, outcome))
        reply = await outcome
        if isinstance(reply, RollexError):
            raise reply
        return reply

    def _start_call(
        self,
        method: int,
        parts: Sequence[Buffer],
        on_reply: ReplyCallback,
        is_obsolete: Callable[[], bool] = bool,
    ) -> None:
        future = self._client.start_call(method, *parts)
        byte_count = sum(map(len, parts))
        # `refresh_latency` resets `_mean_latency_s`, also if the link to every store is slow.
        timeout_s = (
            MIN_REPLY_TIMEOUT_S
            + REPLY_TIMEOUT_LATENCY_FACTOR * max(self._mean_latency_s, self.mean_read_latency_s)
            + byte_count / MIN_SEND_BYTES_PER_S
        )
        self._last_call_at = now = time.monotonic()
        self._calls[future] = _Call(now, timeout_s, method, byte_count, on_reply, is_obsolete)
        self._unanswered_bytes += byte_count
        future.add_done_callback(partial(self._finish_call, now, byte_count))
        if self._expiry_timer is None:
            self._set_expiry_timer(MIN_REPLY_TIMEOUT_S)

    def _finish_call(
        self, started_at: float, byte_count: int, future: asyncio.Future[memoryview]
    ) -> None:
        if error := future.exception():
            self._end_call(future, cast(RollexError, error))
        else:
            self._answered_start_at = max(self._answered_start_at, started_at)
            now = time.monotonic()
            self._answered_bytes = self._count_recent_bytes(now) + byte_count
            self._answered_at, latency_s = now, now - started_at
            self._mean_latency_s += LATENCY_SMOOTHING * (latency_s - self._mean_latency_s)
            if len(future.result()) > _EMPTY_REPLY_BYTES:
                previous_s = self.mean_read_latency_s or latency_s
                self.mean_read_latency_s = previous_s + LATENCY_SMOOTHING * (latency_s - previous_s)
            self._end_call(future, future.result())

    def _end_call(
        self, future: asyncio.Future[memoryview], reply: memoryview | RollexError
    ) -> None:
        if call := self._calls.pop(future, None):
            self._unanswered_bytes -= call.byte_count
            if (
                call.method == StoreMethod.PUT
                and isinstance(reply, RefusedError)
                and reply.reason in (Reason.UNAVAILABLE, Reason.RATE_LIMITED)
            ):
                self._refusal = RefusedError(reply.reason, reply.detail)
                self._paused_until = time.monotonic() + REFUSAL_PAUSE_S
            call.on_reply(reply)

    def _set_expiry_timer(self, delay_s: float) -> None:
        self._expiry_timer = asyncio.get_running_loop().call_later(delay_s, self._expire_calls)

    def _expire_calls(self) -> None:
        now, activity = time.monotonic(), self._client.activity
        delay_s = MIN_REPLY_TIMEOUT_S
        for future, call in list(self._calls.items()):
            if self._answered_start_at > call.started_at:
                call.received_at = min(call.received_at, now)
            # Replies to calls that began this late show that the link does not delay this one.
            is_hung = self._answered_start_at > call.received_at + call.timeout_s
            progress_at = max(call.started_at, activity.progress_at)
            if not is_hung and (remaining_s := progress_at + call.timeout_s - now) > 0:
                delay_s = min(delay_s, remaining_s)
            # Without a pong the put may still be queued, and a retry would queue a second copy.
            elif is_hung or call.method != StoreMethod.PUT or activity.pong_at > progress_at:
                detail = f"no reply within {call.timeout_s:.1f} s"
                self._end_call(future, UnavailableError(f"{self.address}: {detail}"))
        self._expiry_timer = None
        if self._calls:
            self._set_expiry_timer(max(delay_s, MIN_EXPIRY_INTERVAL_S))
