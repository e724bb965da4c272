"""The client of the three blob stores: writes to all, reads from any."""

import asyncio
import contextlib
import logging
import random
from collections.abc import AsyncIterator, Iterator, Sequence

from msgspec.structs import replace

from rollex.ledger.store_connection import StoreConnection
from rollex.protocol.blobs import (
    DIGEST_BYTES,
    REQUIRED_COPY_COUNT,
    Receipt,
    Upload,
    compute_digest,
    get_receipt_lifetime_ms,
)
from rollex.protocol.errors import Reason, RefusedError, UnavailableError
from rollex.storage.blob_batch import (
    BULK_FLAG,
    MAX_BLOB_BYTES,
    PUBLIC_FLAG,
    Blob,
    create_blob,
    encode_batch,
)
from rollex.transport.backoff import Backoff
from rollex.transport.frames import Buffer
from rollex.transport.security import Security

MAX_PUT_BYTES = 2 * 2**20
SAMPLE_DIGESTS_PER_READ = 128
BULK_DIGESTS_PER_READ = 2
MAX_CONCURRENT_READS_PER_CALL = 6
# A read also goes to the next store once it has taken this multiple of the best store's latency.
HEDGE_LATENCY_FACTOR = 4
MIN_HEDGE_DELAY_S = 0.02
MAX_HEDGE_DELAY_S = 0.5
MAX_RETRY_DELAY_S = 0.25

_logger = logging.getLogger(__name__)


class BlobClient:
    """A dead, paused or slow store delays no write, and a read by one hedge delay at most.

    A call that reaches its `timeout_s` raises UnavailableError; with None it retries for ever.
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
        self._last_error: Exception | None = None

    async def put_blobs(
        self,
        blobs: Sequence[Buffer],
        *,
        is_bulk: bool = False,
        is_public: bool = False,
        digests: Sequence[bytes] | None = None,
        timeout_s: float | None = None,
    ) -> Upload:
        """Return once two stores have fsynced all of `blobs`, which must not be modified.

        The blobs are deleted unless a ledger command pins them before the receipts expire.
        `digests` save hashing the blobs again. No read returns a blob whose digest is wrong.
        """
        if digests is None:
            digests = [compute_digest(data) for data in blobs]
        flags = BULK_FLAG * is_bulk | PUBLIC_FLAG * is_public
        flagged = [
            create_blob(digest, flags, data) for digest, data in zip(digests, blobs, strict=True)
        ]
        batches = [encode_batch(batch) for batch in _split_blobs(flagged)]
        async with self._limit_time(timeout_s):
            receipts = await self._collect_receipts(batches, is_bulk)
        return Upload([(blob.digest, len(blob.data)) for blob in flagged], receipts)

    async def get_blobs(
        self,
        digests: Sequence[bytes],
        *,
        is_bulk: bool = False,
        public_only: bool = False,
        timeout_s: float | None = None,
    ) -> list[bytes | None]:
        """Return each blob, checked against its digest, or None if every store lacks it."""
        distinct = [digest for digest in dict.fromkeys(digests) if len(digest) == DIGEST_BYTES]
        step = BULK_DIGESTS_PER_READ if is_bulk else SAMPLE_DIGESTS_PER_READ
        offsets = range(0, len(distinct), step)
        batches = (distinct[offset : offset + step] for offset in offsets)
        found: dict[bytes, bytes] = {}

        async def read_batches() -> None:
            for batch in batches:
                backoff = Backoff(max_s=MAX_RETRY_DELAY_S)
                while not await self._read_hedged(batch, is_bulk, PUBLIC_FLAG * public_only, found):
                    await backoff.sleep()

        reader_count = min(len(offsets), MAX_CONCURRENT_READS_PER_CALL)
        async with self._limit_time(timeout_s):
            await asyncio.gather(*[read_batches() for _ in range(reader_count)])
        return [found.get(digest) for digest in digests]

    def close(self) -> None:
        for stores in (*self._writers.values(), *self._readers.values()):
            for store in stores:
                store.close()

    @contextlib.asynccontextmanager
    async def _limit_time(self, timeout_s: float | None) -> AsyncIterator[None]:
        try:
            async with asyncio.timeout(timeout_s):
                yield
        except TimeoutError:
            raise UnavailableError(
                f"the blob stores did not answer within {timeout_s:g} s; "
                f"last error: {self._last_error}"
            ) from None

    async def _collect_receipts(self, batches: list[list[Buffer]], is_bulk: bool) -> list[Receipt]:
        tasks = {
            asyncio.create_task(self._write_batches(store, batches)): store
            for store in self._writers[is_bulk]
        }
        receipts: dict[StoreConnection, Receipt] = {}
        try:
            while len(receipts) < REQUIRED_COPY_COUNT:
                done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
                receipts.update({tasks.pop(task): task.result() for task in done})
                for store in _find_stale_receipts(receipts, is_bulk):
                    del receipts[store]
                    retry = self._write_batches(store, batches, delay_s=MAX_RETRY_DELAY_S)
                    tasks[asyncio.create_task(retry)] = store
        finally:
            # What was sent is still written. Repair completes the slowest store's copy.
            for task in tasks:
                task.cancel()
        return list(receipts.values())

    async def _write_batches(
        self, store: StoreConnection, batches: list[list[Buffer]], delay_s: float = 0.0
    ) -> Receipt:
        """Retry until one incarnation of `store` has taken every batch."""
        if delay_s:
            await asyncio.sleep(delay_s)
        backoff = Backoff(max_s=MAX_RETRY_DELAY_S)
        receipts: list[Receipt] = []
        while len(receipts) < len(batches):
            try:
                receipts.append(await store.put_batch(batches[len(receipts)]))
            except (RefusedError, UnavailableError) as error:
                self._record_error(error)
                await backoff.sleep()
            if receipts and receipts[0].incarnation != receipts[-1].incarnation:
                receipts.clear()
        return replace(receipts[0], expires_at_ms=min(r.expires_at_ms for r in receipts))

    async def _read_hedged(
        self, digests: list[bytes], is_bulk: bool, required_flags: int, found: dict[bytes, bytes]
    ) -> bool:
        """Ask one store after another. Return whether every digest now has a final answer."""
        stores, hedge_delay_s = _rank_stores(self._readers[is_bulk])
        running: set[asyncio.Task[bool]] = set()
        unanswered_count = len(stores)
        try:
            while digests and (stores or running):
                if stores:
                    reading = self._read_store(stores.pop(0), digests, required_flags, found)
                    running.add(asyncio.create_task(reading))
                done, running = await asyncio.wait(
                    running,
                    timeout=hedge_delay_s if stores else None,
                    return_when=asyncio.FIRST_COMPLETED,
                )
                unanswered_count -= sum(task.result() for task in done)
                digests = [digest for digest in digests if digest not in found]
        finally:
            for task in running:
                task.cancel()
        return not digests or unanswered_count == 0

    async def _read_store(
        self,
        store: StoreConnection,
        digests: list[bytes],
        required_flags: int,
        found: dict[bytes, bytes],
    ) -> bool:
        """Add the blobs that `store` has to `found`. Return whether it answered for all."""
        try:
            while digests := [digest for digest in digests if digest not in found]:
                answered_count, blobs = await store.fetch_blobs(digests, required_flags)
                for blob in blobs:
                    data = bytes(blob.data)
                    found[compute_digest(data)] = data
                digests = digests[answered_count:]
        except (RefusedError, UnavailableError) as error:
            self._record_error(error)
            return False
        return True

    def _record_error(self, error: Exception) -> None:
        _logger.debug("blob store call failed: %s", error)
        # The traceback would keep the call's blobs in memory.
        self._last_error = error.with_traceback(None)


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


def _find_stale_receipts(
    receipts: dict[StoreConnection, Receipt], is_bulk: bool
) -> list[StoreConnection]:
    """Find receipts that were given long before another, or by a store whose replica lags."""
    latest_ms = max(receipt.expires_at_ms for receipt in receipts.values())
    earliest_ms = latest_ms - get_receipt_lifetime_ms(is_bulk=is_bulk) // 2
    return [store for store, receipt in receipts.items() if receipt.expires_at_ms < earliest_ms]


def _rank_stores(stores: list[StoreConnection]) -> tuple[list[StoreConnection], float]:
    """Return the responsive stores in random order, then the others; and the hedge delay."""
    latencies = {store: store.estimate_latency() for store in stores}
    hedge_delay_s = HEDGE_LATENCY_FACTOR * min(latencies.values())
    hedge_delay_s = min(max(hedge_delay_s, MIN_HEDGE_DELAY_S), MAX_HEDGE_DELAY_S)
    for store, latency_s in latencies.items():
        if latency_s > hedge_delay_s:
            store.refresh_latency()
    ranked = sorted(stores, key=lambda s: (max(latencies[s], hedge_delay_s), random.random()))
    return ranked, hedge_delay_s
