"""Verifies the local copies of live blobs, and fetches the missing ones from the other stores."""

import asyncio
import contextlib
import logging
import random
import time
from collections.abc import Iterator

from prometheus_client import Counter

from rollex.ledger.blobstore.inventory import Inventory
from rollex.ledger.blobstore.maintenance import Maintenance
from rollex.ledger.blobstore.repair_pacer import RepairPacer
from rollex.ledger.blobstore.schedule import DIGESTS_PER_BATCH
from rollex.ledger.client.store_connection import StoreConnection
from rollex.protocol.errors import RefusedError, UnavailableError
from rollex.storage.blob_batch import BULK_FLAG, PUBLIC_FLAG, Blob
from rollex.transport.security import Security

CHECK_INTERVAL_S = 0.1
# Once the store is current, a missing blob is repaired after a delay in any case.
CURRENT_CHECK_INTERVAL_S = 1.0
PACING_INTERVAL_S = 0.02
WRITE_RETRY_INTERVAL_S = 1.0
CONCURRENT_LOCAL_READ_COUNT = 3
# Half of a reply's limit, so that one reply nearly always answers a whole request.
REQUEST_BYTES = 256 * 2**10
# Below the size at which the writer refuses blobs.
MAX_UNWRITTEN_BYTES = 32 * 2**20
# Linux's default buffers let one connection carry about 2 MiB per round trip.
BYTES_PER_CONNECTION = 2 * 2**20
MAX_CONNECTIONS_PER_PEER = 4

_logger = logging.getLogger(__name__)
_REPAIRED_BLOBS = Counter("rollex_store_repaired_blobs", "Blobs fetched from another store.")


class _Peer:
    def __init__(self, address: str, security: Security) -> None:
        # Each connects at its first call.
        self.requested_bytes = {
            StoreConnection(address, security): 0 for _ in range(MAX_CONNECTIONS_PER_PEER)
        }
        # Its replies do not wait behind those that carry blobs.
        self.flag_connection = StoreConnection(address, security)

    def select_connection(self) -> StoreConnection:
        loads = self.requested_bytes
        return min(loads, key=lambda connection: loads[connection] // BYTES_PER_CONNECTION)

    def estimate_latency(self) -> float:
        return next(iter(self.requested_bytes)).estimate_latency()

    @contextlib.contextmanager
    def use_connection(self, expected_bytes: int) -> Iterator[StoreConnection]:
        connection = self.select_connection()
        self.requested_bytes[connection] += expected_bytes
        try:
            yield connection
        finally:
            self.requested_bytes[connection] -= expected_bytes

    def close(self) -> None:
        for connection in (self.flag_connection, *self.requested_bytes):
            connection.close()


class Repairer:
    def __init__(
        self,
        inventory: Inventory,
        maintenance: Maintenance,
        pacer: RepairPacer,
        peer_addresses: list[str],
        security: Security,
    ) -> None:
        # Set from a request to a peer until no blob waits for one.
        self.is_fetching = asyncio.Event()
        self._inventory = inventory
        self._maintenance = maintenance
        self._pacer = pacer
        self._peers = [_Peer(address, security) for address in peer_addresses]
        # The inventory knows no sizes, but consecutive blobs are mostly of one kind.
        self._expected_blob_bytes = REQUEST_BYTES
        self._unwritten_bytes = 0
        self._has_progressed = asyncio.Event()

    def list_flag_connections(self) -> list[StoreConnection]:
        return [peer.flag_connection for peer in self._peers]

    async def run_repairs(self) -> None:
        """Repair until cancelled."""
        try:
            async with asyncio.TaskGroup() as tasks:
                for _ in range(CONCURRENT_LOCAL_READ_COUNT):
                    tasks.create_task(self._dispatch_repairs(tasks))
        finally:
            for peer in self._peers:
                peer.close()

    async def _dispatch_repairs(self, tasks: asyncio.TaskGroup) -> None:
        inventory = self._inventory
        while True:
            count = min(max(REQUEST_BYTES // self._expected_blob_bytes, 1), DIGESTS_PER_BATCH)
            if digests := inventory.take_repairs(time.monotonic(), count):
                missing, unreadable = await self._verify_local_copies(digests)
                if missing:
                    self.is_fetching.set()
                    await self._wait_for_capacity()
                    expected_bytes = len(missing) * self._expected_blob_bytes
                    self._pacer.record_request(expected_bytes)
                    self._pacer.throttle.record_request(expected_bytes, time.monotonic())
                    tasks.create_task(self._repair_blobs(missing, unreadable, expected_bytes))
            elif not inventory.has_repairs(time.monotonic()):
                self._pacer.record_idle()
                self.is_fetching.clear()
                is_current = inventory.is_current
                await asyncio.sleep(CURRENT_CHECK_INTERVAL_S if is_current else CHECK_INTERVAL_S)
            await asyncio.sleep(0)

    async def _verify_local_copies(self, digests: list[bytes]) -> tuple[list[bytes], list[bytes]]:
        """Return the digests without an intact local copy, and those of them that may have one."""
        verified, unreadable = set(), []
        async for result in self._maintenance.read_blobs(digests):
            unreadable += result.unreadable_digests
            verified.update(self._maintenance.record_verified_blobs(result.blobs))
            self._record_sizes(result.blobs)
        return [digest for digest in digests if digest not in verified], unreadable

    async def _wait_for_capacity(self) -> None:
        while (
            self._unwritten_bytes >= MAX_UNWRITTEN_BYTES
            or not self._pacer.can_request(time.monotonic())
            or not self._pacer.throttle.can_request(time.monotonic())
        ):
            self._has_progressed.clear()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(PACING_INTERVAL_S):
                    await self._has_progressed.wait()

    async def _repair_blobs(
        self, digests: list[bytes], unreadable_digests: list[bytes], expected_bytes: int
    ) -> None:
        source, blobs, absent_digests = await self._fetch_blobs(digests, expected_bytes)
        byte_count = self._record_sizes(blobs)
        self._pacer.record_reply(expected_bytes, byte_count, time.monotonic())
        self._pacer.throttle.record_reply(expected_bytes, byte_count)
        self._unwritten_bytes += byte_count
        self._has_progressed.set()
        for peer in self._peers:
            if peer is not source:
                await _copy_public_flags(peer.flag_connection, blobs)
        await self._write_blobs(blobs)
        self._unwritten_bytes -= byte_count
        self._has_progressed.set()
        absent_digests.difference_update(unreadable_digests)
        self._inventory.finish_repairs(digests, absent_digests, time.monotonic())

    async def _write_blobs(self, blobs: list[Blob]) -> None:
        """Keep `blobs` until they are written or not needed, which stops further downloads."""
        while blobs:
            try:
                await self._maintenance.write_copies(blobs)
            except RefusedError as error:
                _logger.debug("cannot write fetched blobs: %s", error)
                await asyncio.sleep(WRITE_RETRY_INTERVAL_S)
                blobs = [blob for blob in blobs if self._inventory.is_missing(blob.digest)]
            else:
                _REPAIRED_BLOBS.inc(len(blobs))
                return

    async def _fetch_blobs(
        self, digests: list[bytes], expected_bytes: int
    ) -> tuple[_Peer | None, list[Blob], set[bytes]]:
        """Return the first reply with blobs and its peer, or else the digests that all peers lack.

        The inventory schedules the other digests again.
        """
        absent_digests = set(digests)
        # The random factor spreads repair over peers whose latency is alike.
        for peer in sorted(self._peers, key=lambda p: p.estimate_latency() * random.random()):
            try:
                with peer.use_connection(expected_bytes) as connection:
                    answered_count, blobs = await connection.fetch_blobs(digests)
            except (RefusedError, UnavailableError) as error:
                _logger.debug("repair failed: %s", error)
                answered_count, blobs = 0, []
            if blobs:
                return peer, blobs, set()
            absent_digests.intersection_update(digests[:answered_count])
        return None, [], absent_digests

    def _record_sizes(self, blobs: list[Blob]) -> int:
        """Return the total size of `blobs`."""
        byte_count = sum(len(blob.data) for blob in blobs)
        if byte_count:
            self._expected_blob_bytes = max(1, byte_count // len(blobs))
        return byte_count


async def _copy_public_flags(peer: StoreConnection, blobs: list[Blob]) -> None:
    """Mark as public those of `blobs` that `peer` holds as public, unless it does not answer.

    A chunk of a checkpoint may later be uploaded as one of the weights, which only two stores need
    to receive. Of any two peers, one then has the flag.
    """
    private = {b.digest: b for b in blobs if b.flags & (BULK_FLAG | PUBLIC_FLAG) == BULK_FLAG}
    try:
        async for public_blobs in peer.iterate_blobs([*private], PUBLIC_FLAG):
            for blob in public_blobs:
                if blob.digest in private:
                    private[blob.digest].flags |= PUBLIC_FLAG
    except (RefusedError, UnavailableError) as error:
        _logger.debug("cannot compare flags: %s", error)
