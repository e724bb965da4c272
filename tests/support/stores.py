"""Three blob stores in this process, on real sockets and files, and a ledger without Raft."""

import asyncio
import contextlib
import errno
import os
import socket
import threading
from collections.abc import Iterator, Sequence
from functools import partial
from pathlib import Path
from unittest import mock

import msgspec

from rollex.cluster.local.ports import PortReservations
from rollex.exchange.blobs import BlobTable
from rollex.ledger.blob_feed import FEED_METHOD, BlobFeed, FeedRequest
from rollex.ledger.blobstore.server import StoreOptions, run_store
from rollex.ledger.client.blobs import BlobClient
from rollex.ledger.client.replica_protocol import DONE, REQUEST_HEADER, Method, NodeStatus
from rollex.ledger.client.store_connection import StoreConnection
from rollex.protocol.blobs import Upload, compute_digest
from rollex.protocol.commands import RegisterStore
from rollex.protocol.envelopes import decode_log_command
from rollex.protocol.errors import Reason, RefusedError, RollexError
from rollex.protocol.queries import LedgerPosition
from rollex.protocol.samples import Sample
from rollex.storage.disk import Disk
from rollex.storage.page_cache import PageCacheReader
from rollex.transport.frames import Buffer
from rollex.transport.security import Security
from rollex.transport.server import Request, RpcServer

SECURITY = Security(b"cluster", b"secret")
NODE_INDEXES = range(3)


@contextlib.contextmanager
def listen_silently(port: int = 0) -> Iterator[str]:
    """Yield the address of a socket that behaves like a paused server."""
    with socket.create_server(("127.0.0.1", port)) as listener:
        yield f"127.0.0.1:{listener.getsockname()[1]}"


@contextlib.contextmanager
def fail_reads(path: Path | None = None, offsets: range = range(2**62)) -> Iterator[list[int]]:
    """Make `offsets` unreadable in `path`, or in every file.

    As on Linux, a read that starts before them is short, and one that starts there fails with EIO.
    Yields the list of the failed reads' offsets.
    """
    inode = path and path.stat().st_ino
    failed_offsets = []
    read_range = os.pread

    def read_or_fail(descriptor: int, size: int, offset: int) -> bytes:
        if inode in (None, os.fstat(descriptor).st_ino):
            if offset in offsets:
                failed_offsets.append(offset)
                raise OSError(errno.EIO, "Input/output error")
            if offset < offsets.start:
                size = min(size, offsets.start - offset)
        return read_range(descriptor, size, offset)

    with (
        mock.patch.object(os, "pread", read_or_fail),
        mock.patch.object(PageCacheReader, "read_into", return_value=False),
    ):
        yield failed_offsets


class FaultyDisk(Disk):
    """Fails the operation named in `failing_operation`, and blocks fsync while not `is_running`."""

    def __init__(self) -> None:
        self.failing_operation: str | None = None
        self.is_running = threading.Event()
        self.is_running.set()

    def write_parts_at(self, descriptor: int, parts: Sequence[Buffer], offset: int) -> None:
        if self.failing_operation == "write":
            raise OSError(errno.ENOSPC, "No space left on device")
        super().write_parts_at(descriptor, parts, offset)

    def sync_file(self, descriptor: int) -> None:
        self.is_running.wait()
        if self.failing_operation == "sync":
            raise OSError(errno.EIO, "Input/output error")
        super().sync_file(descriptor)

    def truncate_file(self, descriptor: int, size: int) -> None:
        if self.failing_operation == "truncate":
            raise OSError(errno.EIO, "Input/output error")
        super().truncate_file(descriptor, size)

    def get_space(self, path: Path) -> tuple[int, int]:
        if self.failing_operation == "get_space":
            raise OSError(errno.EIO, "Input/output error")
        return super().get_space(path)


class StoreCluster:
    """Ledger time advances by 1 ms per feed poll, and by whatever a test adds to `time_ms`."""

    def __init__(self, directory: Path, security: Security = SECURITY) -> None:
        self._security = security
        self.time_ms = 0
        self.run_id = b""
        self.disk_limit_mb: float | None = None
        # Replaces `run_id` just after a client has learned that.
        self.next_run_id = b""
        # How far each node's replica lags in ledger time.
        self.lags_ms = [0 for _ in NODE_INDEXES]
        self.tables = [BlobTable() for _ in NODE_INDEXES]
        self.feeds = [BlobFeed(node_index, 0) for node_index in NODE_INDEXES]
        self.disks = [FaultyDisk() for _ in NODE_INDEXES]
        self.directories = [directory / f"store-{node_index}" for node_index in NODE_INDEXES]
        self._ports = PortReservations()
        self.ports = [self._ports.reserve_port() for _ in NODE_INDEXES]
        self.addresses = [f"127.0.0.1:{port}" for port in self.ports]
        self.client = BlobClient(self.addresses, self._security)
        self.replicas = [
            RpcServer(
                self._security,
                {
                    FEED_METHOD: partial(self._serve_feed, node_index),
                    Method.QUERY: self._report_position,
                    Method.SUBMIT: self._register_store,
                    Method.GET_NODE_STATUS: self._report_leadership,
                },
            )
            for node_index in NODE_INDEXES
        ]
        self._tasks: dict[int, asyncio.Task[None]] = {}

    async def start(self) -> None:
        self._replica_addresses = [await replica.listen("127.0.0.1:0") for replica in self.replicas]
        for node_index in NODE_INDEXES:
            await self.start_store(node_index)

    async def stop(self) -> None:
        self.client.close()
        for node_index in list(self._tasks):
            await self.stop_store(node_index)
        for replica in self.replicas:
            replica.close()
        self._ports.close()

    async def start_store(self, node_index: int) -> None:
        """Start the store and wait until it gives receipts."""
        options = StoreOptions(
            node_index,
            self.directories[node_index],
            self.addresses[node_index],
            self.addresses,
            self._replica_addresses,
            self._security,
        )
        self._tasks[node_index] = asyncio.create_task(run_store(options, self.disks[node_index]))
        with contextlib.closing(
            BlobClient([self.addresses[node_index]] * 2, self._security)
        ) as client:
            await client.put_blobs([], timeout_s=30)

    async def stop_store(self, node_index: int) -> None:
        self.disks[node_index].is_running.set()
        task = self._tasks.pop(node_index)
        task.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await task

    def pin_upload(self, upload: Upload) -> list[bytes]:
        """Do what a ledger command does with an upload. Return its digests."""
        for table in self.tables:
            table.check_receipts(upload.receipts, self.time_ms)
            for digest, size in upload.blobs:
                table.pin(digest, size)
        return [digest for digest, _ in upload.blobs]

    def unpin_blobs(self, digests: list[bytes]) -> None:
        for table in self.tables:
            for digest in digests:
                table.unpin(digest, self.time_ms, retain=False)

    async def wait_for_copies(self, node_index: int, digests: list[bytes], count: int) -> None:
        """Wait until one store serves exactly `count` of `digests`."""
        with contextlib.closing(
            StoreConnection(self.addresses[node_index], self._security)
        ) as store:
            async with asyncio.timeout(30):
                while await _count_copies(store, digests) != count:
                    await asyncio.sleep(0.02)

    def _serve_feed(self, node_index: int, request: Request) -> None:
        self.time_ms += 1
        update = self.feeds[node_index].create_update(
            msgspec.msgpack.decode(request.body, type=FeedRequest),
            self.tables[node_index],
            self.time_ms - self.lags_ms[node_index],
            disk_limit_mb=self.disk_limit_mb,
        )
        request.reply(msgspec.msgpack.encode(update))

    def _report_position(self, request: Request) -> None:
        request.reply(DONE, msgspec.msgpack.encode(LedgerPosition(self.run_id, 0)))
        self.run_id = self.next_run_id

    def _register_store(self, request: Request) -> None:
        envelope = decode_log_command(request.body[REQUEST_HEADER.size :])
        if envelope.origin.run_id != self.run_id:
            raise RefusedError(Reason.OTHER_RUN, "the run has changed")
        command = envelope.command
        assert isinstance(command, RegisterStore)
        for table in self.tables:
            table.register_store(command.node_index, command.incarnation)
        request.reply(DONE, msgspec.msgpack.encode(None))

    def _report_leadership(self, request: Request) -> None:
        request.reply(msgspec.msgpack.encode(NodeStatus(0, "leader")))


def create_blobs(count: int, size: int = 5000) -> list[bytes]:
    return [os.urandom(size) for _ in range(count)]


def create_sample(payload: bytes, sample_id: int = 1, **fields) -> Sample:
    digest, size = compute_digest(payload), len(payload)
    return Sample(sample_id, *[0] * 7, payload_digest=digest, payload_size=size, **fields)


def get_receipt_nodes(upload: Upload) -> set[int]:
    return {receipt.node_index for receipt in upload.receipts}


async def store_everywhere(cluster: StoreCluster, blobs: list[bytes]) -> list[bytes]:
    digests = cluster.pin_upload(await cluster.client.put_blobs(blobs))
    for node_index in NODE_INDEXES:
        await cluster.wait_for_copies(node_index, digests, len(digests))
    return digests


async def _count_copies(store: StoreConnection, digests: list[bytes]) -> int | None:
    try:
        return sum([len(blobs) async for blobs in store.iterate_blobs(digests)])
    except RollexError:
        return None
