"""The client of the three blob stores: writes to all, reads from any."""

import asyncio
import contextlib
import copy
import logging
import random
import time
from collections.abc import Awaitable, Callable, Iterator, Sequence
from functools import partial
from typing import Generic, NamedTuple, Self, TypeVar

import msgspec

from rollex.ledger.client.payload_ranges import PayloadReader
from rollex.ledger.client.store_connection import StoreConnection
from rollex.protocol.blobs import (
    DIGEST_BYTES,
    REQUIRED_COPY_COUNT,
    Receipt,
    StoredPayload,
    Upload,
    compute_digest,
    get_receipt_lifetime_ms,
)
from rollex.protocol.errors import Reason, RefusedError, RollexError, UnavailableError
from rollex.storage.blob_batch import (
    BULK_FLAG,
    MAX_BLOB_BYTES,
    MAX_READ_BYTES,
    PUBLIC_FLAG,
    Blob,
    create_blob,
    encode_batch,
)
from rollex.transport.backoff import Backoff
from rollex.transport.frames import Buffer
from rollex.transport.security import Security

MAX_PUT_BYTES = 2 * 2**20
# Samples of the usual size then fit in one reply.
SAMPLE_DIGESTS_PER_READ = 26
BULK_DIGESTS_PER_READ = 2
SMALL_BULK_DIGESTS_PER_READ = 8
MAX_CONCURRENT_READS_PER_CALL = 16
# All gateway processes read a new delta at once. Unbounded, their requests would time out in the
# stores' queues, and the retries would multiply the load (journal/stage-rooflines.md).
MAX_UNANSWERED_PUBLIC_READS = 3
# A read also goes to the next store once it has taken this multiple of that store's latency.
HEDGE_LATENCY_FACTOR = 4
MIN_HEDGE_DELAY_S = 0.02
MAX_HEDGE_DELAY_S = 0.5
MAX_RETRY_DELAY_S = 0.25
# Only all three stores can say that a blob is absent. A caller whose blobs may be deleted during
# its read therefore tests this often whether it still needs them.
STALLED_READ_INTERVAL_S = 1.0

T = TypeVar("T")
_Key = TypeVar("_Key")

_logger = logging.getLogger(__name__)
_receipt_decoder = msgspec.msgpack.Decoder(Receipt)


class _Read(NamedTuple, Generic[_Key]):
    """`read_store` adds to `found`, and raises an error unless the store lacks the other keys."""

    read_store: Callable[[StoreConnection, list[_Key]], Awaitable[None]]
    found: dict[_Key, bytes]
    is_bulk: bool = False
    is_public: bool = False


class BlobClient:
    """A dead, paused or slow store delays no write, and a read by one hedge delay at most.

    A call that reaches its `timeout_s` raises UnavailableError; with None it retries for ever.
    A read's `timeout_s` counts from its latest progress.
    """

    def __init__(self, addresses: Sequence[str], security: Security) -> None:
        # Keyed by `is_bulk`. Separate connections keep small frames from queueing behind large.
        self._writers, self._readers = (
            {
                is_bulk: [StoreConnection(address, security) for address in addresses]
                for is_bulk in (False, True)
            }
            for _ in range(2)
        )
        self._public_read_slots = asyncio.Semaphore(MAX_UNANSWERED_PUBLIC_READS)
        self._last_error: Exception | None = None
        # Increases while any read receives data.
        self.read_progress_count = 0

    async def put_blobs(
        self,
        blobs: Sequence[Buffer],
        *,
        is_bulk: bool = False,
        is_public: bool = False,
        digests: Sequence[bytes] | None = None,
        timeout_s: float | None = None,
        spare_wait_s: float = 0.0,
    ) -> Upload:
        """Return once two stores have fsynced all of `blobs`, which must not be modified.

        The blobs are deleted unless a ledger command pins them before the receipts expire.
        `digests` save hashing the blobs again. No read returns a blob whose digest is wrong.
        It waits up to `spare_wait_s` more for a third receipt, with which one store may restart.
        """
        if digests is None:
            digests = [compute_digest(data) for data in blobs]
        flags = BULK_FLAG * is_bulk | PUBLIC_FLAG * is_public
        flagged = [
            create_blob(digest, flags, data) for digest, data in zip(digests, blobs, strict=True)
        ]
        batches = [encode_batch(batch) for batch in _split_blobs(flagged)]
        put = _Put(batches, is_bulk, self._record_error, spare_wait_s)
        for store in self._writers[is_bulk]:
            put.send_batch(store, [])
        receipts = await self._wait_for_result(put.result, asyncio.timeout(timeout_s), timeout_s)
        return Upload([(blob.digest, len(blob.data)) for blob in flagged], receipts)

    async def get_blobs(
        self,
        digests: Sequence[bytes],
        *,
        is_bulk: bool = False,
        public_only: bool = False,
        max_blob_bytes: int = MAX_BLOB_BYTES,
        timeout_s: float | None = None,
    ) -> list[bytes | None]:
        """Return each blob, checked against its digest, or None if every store lacks it.

        `max_blob_bytes` is a hint, with which small bulk blobs need fewer requests.
        """
        distinct = [digest for digest in dict.fromkeys(digests) if len(digest) == DIGEST_BYTES]
        step = _count_digests_per_bulk_read(max_blob_bytes) if is_bulk else SAMPLE_DIGESTS_PER_READ
        batches = [distinct[offset : offset + step] for offset in range(0, len(distinct), step)]
        found: dict[bytes, bytes] = {}

        async def read_store(store: StoreConnection, batch: list[bytes]) -> None:
            async for blobs in store.iterate_blobs(batch, PUBLIC_FLAG * public_only, skipped=found):
                for blob in blobs:
                    data = bytes(blob.data)
                    found[compute_digest(data)] = data

        await self._read_batches(_Read(read_store, found, is_bulk, public_only), batches, timeout_s)
        return [found.get(digest) for digest in digests]

    async def get_payloads(
        self, samples: Sequence[StoredPayload], *, timeout_s: float | None = None
    ) -> list[bytes | None]:
        """Return each payload, checked against its own digest, or None if every store lacks it."""
        reader = PayloadReader(samples)
        read = _Read(reader.read_store, reader.found)
        await self._read_batches(read, reader.plan_batches(), timeout_s)
        return list(map(reader.found.get, range(len(samples))))

    def exclude_store(self, node_index: int) -> Self:
        """Return a client with the same connections whose reads ask only the other stores."""
        client = copy.copy(self)
        client._readers = {
            is_bulk: stores[:node_index] + stores[node_index + 1 :]
            for is_bulk, stores in self._readers.items()
        }
        return client

    def close(self) -> None:
        for stores in (*self._writers.values(), *self._readers.values()):
            for store in stores:
                store.close()

    async def _wait_for_result(
        self, result: Awaitable[T], timeout: asyncio.Timeout, timeout_s: float | None
    ) -> T:
        try:
            # In Python 3.11, `wait_for` loses a cancellation that coincides with the result.
            async with timeout:
                return await result
        except TimeoutError:
            raise UnavailableError(
                f"the blob stores did not answer within {timeout_s:g} s; "
                f"last error: {self._last_error}"
            ) from None

    async def _read_batches(
        self, read: _Read[_Key], batches: list[list[_Key]], timeout_s: float | None
    ) -> None:
        unread_batches, timeout = iter(batches), asyncio.timeout(timeout_s)

        def report_progress() -> None:
            self.read_progress_count += 1
            if timeout_s is not None and not timeout.expired() and not readers.done():
                timeout.reschedule(asyncio.get_running_loop().time() + timeout_s)

        async def read_batches() -> None:
            for batch in unread_batches:
                backoff = Backoff(max_s=MAX_RETRY_DELAY_S)
                while not await self._read_hedged(read, batch, report_progress):
                    await backoff.sleep()

        reader_count = min(len(batches), MAX_CONCURRENT_READS_PER_CALL)
        readers = asyncio.gather(*[read_batches() for _ in range(reader_count)])
        await self._wait_for_result(readers, timeout, timeout_s)

    async def _read_hedged(
        self, read: _Read[_Key], keys: list[_Key], on_progress: Callable[[], None]
    ) -> bool:
        """Ask one store after another. Return whether every key now has a final answer."""
        found = read.found
        keys = [key for key in keys if key not in found]
        slot = contextlib.AsyncExitStack()
        if read.is_public:
            await slot.enter_async_context(self._public_read_slots)
        stores = _rank_stores(self._readers[read.is_bulk])
        running: dict[asyncio.Task[bool], StoreConnection] = {}
        unanswered_count = len(stores)
        try:
            while keys and (stores or running):
                if stores:
                    store = stores.pop(0)
                    running[asyncio.create_task(self._read_store(store, keys, read))] = store
                done = await _wait_until_hedge(running, stores[0] if stores else None, on_progress)
                for task in done:
                    del running[task]
                unanswered_count -= sum(task.result() for task in done)
                key_count, keys = len(keys), [key for key in keys if key not in found]
                if len(keys) < key_count:
                    on_progress()
                # The read of an absent blob waits for every store, and must not delay others.
                if any(task.result() for task in done):
                    await slot.aclose()
        finally:
            for task in running:
                task.cancel()
            await slot.aclose()
        return not keys or unanswered_count == 0

    async def _read_store(
        self, store: StoreConnection, keys: list[_Key], read: _Read[_Key]
    ) -> bool:
        """Return whether `store` answered for all `keys`."""
        try:
            await read.read_store(store, keys)
        except (RefusedError, UnavailableError) as error:
            self._record_error(error)
            return False
        return True

    def _record_error(self, error: Exception) -> None:
        _logger.debug("blob store call failed: %s", error)
        # The traceback would keep the call's blobs in memory.
        self._last_error = error.with_traceback(None)


async def read_while_needed(
    read: Awaitable[T], is_needed: Callable[[], Awaitable[bool]]
) -> T | None:
    """Return the result of `read`, or None if it stalls and `is_needed` returns False."""
    reading = asyncio.ensure_future(read)
    try:
        while not (await asyncio.wait([reading], timeout=STALLED_READ_INTERVAL_S))[0]:
            # On a slow link, `is_needed` can take several times as long as the read.
            check = asyncio.ensure_future(is_needed())
            try:
                await asyncio.wait([reading, check], return_when=asyncio.FIRST_COMPLETED)
                if check.done() and not check.result():
                    return None
            finally:
                check.cancel()
        return reading.result()
    finally:
        reading.cancel()


class _Put:
    """Sends each store the batches in order, until `result` has receipts or is cancelled.

    It runs on callbacks, since a task per store costs more than the rest of a small put. What was
    sent is still written afterwards, and repair completes the slowest store's copy.
    """

    def __init__(
        self,
        batches: list[list[Buffer]],
        is_bulk: bool,
        on_error: Callable[[Exception], None],
        spare_wait_s: float,
    ) -> None:
        self.result: asyncio.Future[list[Receipt]] = asyncio.Future()
        self._batches = batches
        self._is_bulk = is_bulk
        self._on_error = on_error
        self._spare_wait_s = spare_wait_s
        # No put waits for a third receipt from one of these.
        self._disconnected_stores: set[StoreConnection] = set()
        self._backoff = Backoff(max_s=MAX_RETRY_DELAY_S)
        # Each of these covers every batch.
        self._receipts: dict[StoreConnection, Receipt] = {}

    def send_batch(self, store: StoreConnection, receipts: list[Receipt]) -> None:
        """Send the batch that follows those for which `store` has given `receipts`."""
        if not self.result.done():
            on_reply = partial(self._handle_reply, store, receipts)
            store.start_put(self._batches[len(receipts)], on_reply, self.result.done)

    def _handle_reply(
        self, store: StoreConnection, receipts: list[Receipt], reply: memoryview | RollexError
    ) -> None:
        if self.result.done():
            return
        try:
            if isinstance(reply, RollexError):
                raise reply
            receipts.append(_receipt_decoder.decode(reply))
        except (RollexError, msgspec.DecodeError) as error:
            self._on_error(error)
            if not store.is_connected:
                self._disconnected_stores.add(store)
                self._finish_put()
            self._send_later(self._backoff.draw_delay(), store, receipts)
            return
        if receipts[0].incarnation != receipts[-1].incarnation:
            self.send_batch(store, [])
        elif len(receipts) < len(self._batches):
            self.send_batch(store, receipts)
        else:
            self._add_receipt(store, min(receipts, key=lambda receipt: receipt.expires_at_ms))

    def _add_receipt(self, store: StoreConnection, receipt: Receipt) -> None:
        self._receipts[store] = receipt
        if len(self._receipts) < REQUIRED_COPY_COUNT:
            return
        for stale_store in _find_stale_receipts(self._receipts, self._is_bulk):
            del self._receipts[stale_store]
            self._send_later(MAX_RETRY_DELAY_S, stale_store, [])
        if (
            self._spare_wait_s
            and len(self._receipts) == REQUIRED_COPY_COUNT
            and self._disconnected_stores <= self._receipts.keys()
        ):
            self.result.get_loop().call_later(self._spare_wait_s, self._finish_put)
        else:
            self._finish_put()

    def _finish_put(self) -> None:
        if len(self._receipts) >= REQUIRED_COPY_COUNT and not self.result.done():
            self.result.set_result(list(self._receipts.values()))
            # The call to the slowest store refers to this object until it expires.
            self._batches = []

    def _send_later(self, delay_s: float, store: StoreConnection, receipts: list[Receipt]) -> None:
        self.result.get_loop().call_later(delay_s, self.send_batch, store, receipts)


def _split_blobs(blobs: list[Blob]) -> Iterator[list[Blob]]:
    """Yield at least one batch. Only a batch of a single blob exceeds MAX_PUT_BYTES."""
    batch: list[Blob] = []
    batch_bytes = 0
    for blob in blobs:
        size = len(blob.data)
        if size > MAX_BLOB_BYTES:
            raise RefusedError(
                Reason.OVERSIZED, f"blob has {size} bytes; the limit is {MAX_BLOB_BYTES}"
            )
        if batch and batch_bytes + size > MAX_PUT_BYTES:
            yield batch
            batch, batch_bytes = [], 0
        batch.append(blob)
        batch_bytes += size
    yield batch


def _count_digests_per_bulk_read(max_blob_bytes: int) -> int:
    """A read that needs many replies would be hedged although its store is responsive."""
    count_per_reply = MAX_READ_BYTES // max_blob_bytes
    return min(max(count_per_reply, BULK_DIGESTS_PER_READ), SMALL_BULK_DIGESTS_PER_READ)


def _find_stale_receipts(
    receipts: dict[StoreConnection, Receipt], is_bulk: bool
) -> list[StoreConnection]:
    """Find receipts that were given long before another, or by a store whose replica lags."""
    latest_ms = max(receipt.expires_at_ms for receipt in receipts.values())
    earliest_ms = latest_ms - get_receipt_lifetime_ms(is_bulk=is_bulk) // 2
    return [store for store, receipt in receipts.items() if receipt.expires_at_ms < earliest_ms]


def _compute_hedge_delay(latency_s: float) -> float:
    return min(max(HEDGE_LATENCY_FACTOR * latency_s, MIN_HEDGE_DELAY_S), MAX_HEDGE_DELAY_S)


async def _wait_until_hedge(
    reads: dict[asyncio.Task[bool], StoreConnection],
    next_store: StoreConnection | None,
    on_progress: Callable[[], None],
) -> set[asyncio.Task[bool]]:
    """Return the first `reads` that end, or none once a hedge to `next_store` is due.

    An abandoned read is still answered. So the delay follows the current latency of `next_store`,
    without an upper limit, or hedges would sustain an overload of all stores. While the running
    reads receive data, it also follows the latency of that store's last reads, since the client's
    own link may be the slow one.
    """
    started_at = progress_at = time.monotonic()
    while True:
        timeout_s = MAX_HEDGE_DELAY_S
        if next_store is not None:
            read_delay_s = HEDGE_LATENCY_FACTOR * next_store.mean_read_latency_s
            delay_s = max(
                HEDGE_LATENCY_FACTOR * next_store.estimate_latency(),
                MIN_HEDGE_DELAY_S,
                min(read_delay_s, progress_at - started_at + MAX_HEDGE_DELAY_S),
            )
            timeout_s = min(started_at + delay_s - time.monotonic(), MAX_HEDGE_DELAY_S)
            if timeout_s <= 0:
                return set()
        done, _ = await asyncio.wait(reads, timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED)
        if done:
            return done
        if (latest_at := max(store.progress_at for store in reads.values())) > progress_at:
            progress_at = latest_at
            # The quick replies to retries for an absent blob must not extend a timeout.
            if time.monotonic() - started_at >= MAX_HEDGE_DELAY_S:
                on_progress()


def _rank_stores(stores: list[StoreConnection]) -> list[StoreConnection]:
    """Return the responsive stores in random order, then the others."""
    latencies = {store: store.estimate_latency() for store in stores}
    hedge_delay_s = _compute_hedge_delay(min(latencies.values()))
    for store, latency_s in latencies.items():
        if latency_s > hedge_delay_s:
            store.refresh_latency()
    return sorted(stores, key=lambda s: (max(latencies[s], hedge_delay_s), random.random()))
