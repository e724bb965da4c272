"""The blob store process: serves puts and gets, and follows its node's replica."""

import asyncio
import contextlib
import gc
import logging
import math
import time
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from random import SystemRandom

import msgspec
from msgspec.structs import replace
from prometheus_client import Counter, Gauge

from rollex.ledger.blob_feed import FEED_METHOD, FeedUpdate, split_digests
from rollex.ledger.blobstore.error_log import RateLimitedLog
from rollex.ledger.blobstore.inventory import Inventory
from rollex.ledger.blobstore.latency_probes import run_latency_probes
from rollex.ledger.blobstore.maintenance import Maintenance, retry_disk_call
from rollex.ledger.blobstore.public_flags import run_flag_comparisons
from rollex.ledger.blobstore.repair import Repairer
from rollex.ledger.blobstore.repair_pacer import RepairPacer
from rollex.ledger.client.replica_protocol import Method, NodeStatus
from rollex.ledger.client.replicas import LedgerClient
from rollex.ledger.client.store_connection import MAX_DIGESTS_PER_GET, StoreMethod
from rollex.protocol.blobs import compute_digest
from rollex.protocol.commands import RegisterStore
from rollex.protocol.errors import Reason, RefusedError, RollexError, UnavailableError
from rollex.protocol.roles import LIMITED_ROLES, Role
from rollex.storage.blob_batch import BULK_FLAG, COUNT, Blob, decode_batch, encode_batch
from rollex.storage.blob_ranges import decode_range_request
from rollex.storage.disk import Disk, SynchronousDisk
from rollex.storage.missing_files import FILE_CHECK_INTERVAL_S, MissingFileError
from rollex.storage.pack_directory import PackDirectory
from rollex.storage.pack_reader import PackReader
from rollex.storage.pack_writer import PackWriter
from rollex.storage.store_marker import StoreMarker
from rollex.storage.write_monitor import WriteMonitor
from rollex.transport.backoff import Backoff
from rollex.transport.client import RpcClient
from rollex.transport.security import Security
from rollex.transport.server import Request, RpcServer

FEED_INTERVAL_S = 0.05
# Once the store is current, nothing waits for its next poll.
CURRENT_FEED_INTERVAL_S = 0.1
# The timeout grows after each failure, because an update may be the whole table.
FEED_TIMEOUTS_S = (1.0, 8.0)
COMMIT_TIME_INTERVAL_S = 0.5
REGISTRATION_TIMEOUT_S = 2.0
REGISTRATION_CHECK_INTERVAL_S = 0.5
MARKER_INTERVAL_S = 1.0
SAMPLE_COMMIT_INTERVAL_S = 0.005
# A store deletes only what its replica has applied. Beyond this lag it keeps to `disk_limit_mb`.
MAX_FEED_LAG_S = 3.0
# Beyond this lag it takes no sample, which bounds its files without that limit too.
MAX_SAMPLE_FEED_LAG_S = 300.0

_logger = logging.getLogger(__name__)
# A role can read only the blobs whose digests the replicas give it.
_ROLES_BY_METHOD: dict[int, tuple[Role, ...]] = {
    StoreMethod.PUT: (Role.GATEWAY, Role.LEARNER),
    StoreMethod.GET: LIMITED_ROLES,
    StoreMethod.GET_RANGES: LIMITED_ROLES,
}

_update_decoder = msgspec.msgpack.Decoder(FeedUpdate)
_status_decoder = msgspec.msgpack.Decoder(NodeStatus)
_READ_BYTES = Counter("rollex_store_read_bytes", "Bytes of blobs sent to clients and peers.")
_CORRUPT_BLOBS = Counter("rollex_store_corrupt_blobs", "Local copies that failed verification.")
_REGISTERED = Gauge("rollex_store_registered", "1 while the store can give receipts.")
_CURRENT = Gauge("rollex_store_current", "1 once the repair after a start is done.")
_DISK_FAULT = Gauge("rollex_store_disk_fault", "1 while the store's writes hang or fail.")
_BLOBS = Gauge("rollex_store_blobs", "Blobs in the index.")
_MISSING_BLOBS = Gauge("rollex_store_missing_blobs", "Live blobs without a verified local copy.")
_OVERDUE_BLOBS = Gauge("rollex_store_overdue_blobs", "Those that have been missing for too long.")
_LOST_BLOBS = Gauge("rollex_store_lost_blobs", "Those that the other stores lack too.")
_UNLISTED_PACKS = Gauge("rollex_store_unlisted_packs", "Packs whose records a read error hides.")
_BLOB_BYTES = Gauge("rollex_store_blob_bytes", "Size of the blobs in the index.")
_DISK_BYTES = Gauge("rollex_store_disk_bytes", "Size of the pack files, spares included.")


@dataclass(frozen=True)
class StoreOptions:
    """The address lists have one entry per ledger node, in the order of the node indexes."""

    node_index: int
    directory: Path
    listen_address: str
    store_addresses: list[str]
    replica_addresses: list[str]
    security: Security
    marker: StoreMarker | None = None


async def run_store(options: StoreOptions, disk: Disk | None = None) -> None:
    """Run the store until cancelled. No other process may use `options.directory`."""
    disk = disk or SynchronousDisk()
    open_directory = partial(asyncio.to_thread, _open_directory, options, disk)
    directory: PackDirectory = await retry_disk_call(open_directory, f"open {options.directory}")
    with contextlib.closing(directory):
        store = _Store(options, directory)
        # Full collections then skip the modules and the inventory's sets of digests.
        gc.freeze()
        await store.run(disk)


def _open_directory(options: StoreOptions, disk: Disk) -> PackDirectory:
    if (marker := options.marker) is None:
        return PackDirectory(disk, options.directory)
    marker.check_packs()
    marker.record_rollback(disk)
    directory = PackDirectory(disk, options.directory)
    directory.unlist_packs = partial(marker.unlist_packs, disk)
    return directory


class _Store:
    def __init__(self, options: StoreOptions, directory: PackDirectory) -> None:
        self._options = options
        self._directory = directory
        self._inventory = Inventory(options.node_index, directory.index, SystemRandom())
        self._reader = PackReader(
            directory, self._record_corruption, self._inventory.needs_earlier_copy
        )
        self._pacer = RepairPacer()
        self._ledger_time_ms = 0
        # When the ledger was last known to be at the time of the store's state.
        self._current_at = time.monotonic()
        self._is_over_limit = False
        self._corruption_log = RateLimitedLog(_logger)
        # On a filling disk samples stop first, so that the checkpoint which frees them still fits.
        self._sample_writer = PackWriter(
            directory,
            "sample",
            reserve_share=1.0,
            prepares_packs=True,
            commit_interval_s=SAMPLE_COMMIT_INTERVAL_S,
        )
        self._bulk_writer = PackWriter(directory, "bulk", reserve_share=0.5)
        self._maintenance_writer = PackWriter(directory, "maintenance", reserve_share=0.5)
        # The marker is written even while the store is idle.
        self._marker_monitor = WriteMonitor()
        self._has_registered = asyncio.Event()

    async def run(self, disk: Disk) -> None:
        options = self._options
        maintenance = Maintenance(
            self._inventory, self._directory, self._reader, self._maintenance_writer
        )
        peers = [each for i, each in enumerate(options.store_addresses) if i != options.node_index]
        repairer = Repairer(self._inventory, maintenance, self._pacer, peers, options.security)
        server = RpcServer(
            options.security,
            {
                StoreMethod.PUT: self._handle_put,
                StoreMethod.GET: self._handle_get,
                StoreMethod.GET_RANGES: self._handle_get_ranges,
            },
            roles_by_method=_ROLES_BY_METHOD,
        )
        await server.listen(options.listen_address)
        _logger.info("serving %d blobs on %s", len(self._directory.index), options.listen_address)
        self._export_gauges()
        try:
            async with asyncio.TaskGroup() as tasks:
                for writer in self._list_writers():
                    tasks.create_task(writer.run_commits())
                tasks.create_task(repairer.run_repairs())
                throttle, addresses = self._pacer.throttle, options.store_addresses
                tasks.create_task(
                    run_latency_probes(throttle, repairer.is_fetching, addresses, options.security)
                )
                for peer in repairer.list_flag_connections():
                    tasks.create_task(
                        run_flag_comparisons(peer, self._inventory, self._directory, maintenance)
                    )
                tasks.create_task(maintenance.complete_scans())
                tasks.create_task(maintenance.run_scrubs())
                tasks.create_task(maintenance.run_compactions())
                tasks.create_task(self._follow_feed())
                tasks.create_task(self._follow_commit_time())
                tasks.create_task(self._maintain_registration())
                tasks.create_task(self._monitor_files())
                if options.marker is not None:
                    tasks.create_task(self._maintain_marker(options.marker, disk))
        except* RollexError as group:
            if options.marker is not None and group.subgroup(MissingFileError):
                # The whole node then recovers, and so does not vote before the repair has ended.
                # A directory that was mounted over this one has lost nothing.
                with contextlib.suppress(MissingFileError, OSError):
                    self._directory.check_path()
                    options.marker.record_loss(disk)
            raise group.exceptions[0] from None
        finally:
            server.close()

    def _handle_put(self, request: Request) -> None:
        self._pacer.record_put(len(request.body))
        blobs = decode_batch(request.body)
        if blobs:
            self._pacer.throttle.record_put(time.monotonic())
        is_bulk = any(blob.flags & BULK_FLAG for blob in blobs)
        if not self._inventory.is_registered:
            raise RefusedError(Reason.UNAVAILABLE, "the store has not registered with the ledger")
        lag_s = time.monotonic() - self._current_at
        if self._is_over_limit and lag_s > MAX_FEED_LAG_S:
            detail = "the store's files exceed `disk_limit_mb`, and its replica lags"
            raise RefusedError(Reason.UNAVAILABLE, detail)
        if lag_s > MAX_SAMPLE_FEED_LAG_S and not is_bulk:
            raise RefusedError(Reason.UNAVAILABLE, f"the store's replica lags by {lag_s:.0f} s")
        if not all(blob.is_intact() for blob in blobs):
            raise RefusedError(Reason.UNAVAILABLE, "a blob does not match its checksum")
        if request.connection.role is Role.GATEWAY and not all(map(self._is_payload, blobs)):
            raise RefusedError(Reason.FORBIDDEN, "a gateway's secret allows storing only payloads")

        def finish_write(error: RefusedError | None) -> None:
            if error is None:
                digests = [blob.digest for blob in blobs]
                receipt = self._inventory.issue_receipt(digests, is_bulk=is_bulk)
                request.reply(msgspec.msgpack.encode(receipt))
            else:
                request.refuse(error)

        (self._bulk_writer if is_bulk else self._sample_writer).queue_blobs(blobs, finish_write)

    def _is_payload(self, blob: Blob) -> bool:
        """Hashing every blob costs too much, so only one that would replace another is hashed."""
        is_new = blob.digest not in self._directory.index
        return not blob.flags and (is_new or compute_digest(blob.data) == blob.digest)

    async def _handle_get(self, request: Request) -> None:
        if not request.body:
            raise RefusedError(Reason.MALFORMED, "request has no flags byte")
        digests = split_digests(bytes(request.body[1:]))[:MAX_DIGESTS_PER_GET]
        async with request.connection.reserve_large_reply():
            result = await self._reader.read_blobs(digests, request.body[0])
            # The client takes an answered digest without a blob for absent.
            answered_count = result.answered_count
            if unreadable := set(result.unreadable_digests):
                answered_count = next(i for i, d in enumerate(digests) if d in unreadable)
                if answered_count == 0 and not result.blobs:
                    detail = f"the disk failed to read {len(unreadable)} blobs"
                    raise RefusedError(Reason.UNAVAILABLE, detail)
            request.reply(COUNT.pack(answered_count), *encode_batch(result.blobs))
        _READ_BYTES.inc(sum(len(blob.data) for blob in result.blobs))

    async def _handle_get_ranges(self, request: Request) -> None:
        ranges, tests_checksums = decode_range_request(request.body)
        async with request.connection.reserve_large_reply():
            reply = await self._reader.read_ranges(ranges, tests_checksums=tests_checksums)
            request.reply(reply)
        _READ_BYTES.inc(len(reply) - len(ranges))

    async def _follow_feed(self) -> None:
        options = self._options
        replica = RpcClient(options.replica_addresses[options.node_index], options.security)
        timeouts = Backoff(*FEED_TIMEOUTS_S)
        was_refused, disk_bytes, next_count_at = False, 0, 0.0
        with contextlib.closing(replica):
            while True:
                if (now := time.monotonic()) >= next_count_at:
                    disk_bytes = self._directory.count_file_bytes()
                    next_count_at = now + self._directory.scale_interval(FEED_INTERVAL_S)
                poll = self._inventory.create_feed_request(disk_bytes)
                is_full = any(writer.monitor.is_disk_full for writer in self._list_writers())
                poll = replace(poll, disk_fault=self._find_disk_fault(), is_disk_full=is_full)
                request = msgspec.msgpack.encode(poll)
                try:
                    reply = await replica.call(
                        FEED_METHOD, request, timeout_s=timeouts.draw_delay()
                    )
                except (RefusedError, UnavailableError) as error:
                    _logger.debug("no feed update: %s", error)
                    if replica.refusal is not None and not was_refused:
                        was_refused = True
                        _logger.error("cannot follow this node's replica: %s", error)
                else:
                    was_refused = False
                    timeouts.reset()
                    await self._apply_update(_update_decoder.decode(reply))
                await asyncio.sleep(self._get_feed_interval())

    def _get_feed_interval(self) -> float:
        return CURRENT_FEED_INTERVAL_S if self._inventory.is_current else FEED_INTERVAL_S

    async def _follow_commit_time(self) -> None:
        """The quorum may need this store while the applier is too busy to answer a poll."""
        options = self._options
        replica = RpcClient(options.replica_addresses[options.node_index], options.security)
        with contextlib.closing(replica):
            while True:
                await asyncio.sleep(COMMIT_TIME_INTERVAL_S)
                if time.monotonic() - self._current_at > COMMIT_TIME_INTERVAL_S:
                    with contextlib.suppress(RefusedError, UnavailableError):
                        reply = await replica.call(Method.GET_NODE_STATUS, timeout_s=1.0)
                        status = _status_decoder.decode(reply)
                        self._inventory.record_commit_time(status.commit_time_ms)

    async def _apply_update(self, update: FeedUpdate) -> None:
        """A checkpoint changes many blobs on all stores at once, so puts run between the steps."""
        inventory = self._inventory
        self._directory.set_disk_limit(update.disk_limit_mb)
        if update.time_ms != self._ledger_time_ms and not inventory.may_delay_vote:
            self._pacer.record_log_progress(time.monotonic())
        if update.time_ms != self._ledger_time_ms:
            lag_ms = max(0, update.commit_time_ms - update.time_ms)
            self._current_at = time.monotonic() - lag_ms / 1000
        self._ledger_time_ms = update.time_ms
        for _ in inventory.apply_update_in_steps(update, time.monotonic()):
            await asyncio.sleep(0)
        if inventory.is_registered:
            self._has_registered.set()
        if self._directory.scan_errors and inventory.may_discard_unlisted:
            _logger.info("repair has replaced every needed blob of the unreadable records")
            for pack in list(self._directory.scan_errors):
                self._directory.clear_scan_error(pack)
        while inventory.has_garbage_checks:
            self._directory.remove_blobs(inventory.collect_garbage())
            await asyncio.sleep(0)

    async def _maintain_registration(self) -> None:
        inventory = self._inventory
        ledger = LedgerClient(self._options.replica_addresses, self._options.security)
        try:
            while True:
                if inventory.needs_registration:
                    command = RegisterStore(inventory.node_index, inventory.incarnation)
                    try:
                        await ledger.submit(command, timeout_s=REGISTRATION_TIMEOUT_S)
                    except (RefusedError, UnavailableError) as error:
                        _logger.debug("registration failed: %s", error)
                        if isinstance(error, RefusedError) and error.reason is Reason.OTHER_RUN:
                            # A cell that missed `rollex run new` changes its run as it starts.
                            ledger.leave_run()
                await asyncio.sleep(
                    REGISTRATION_CHECK_INTERVAL_S if inventory.is_registered else FEED_INTERVAL_S
                )
        finally:
            await ledger.close()

    async def _monitor_files(self) -> None:
        while True:
            await asyncio.sleep(self._directory.scale_interval(FILE_CHECK_INTERVAL_S))
            limit_bytes = 1e6 * (self._inventory.disk_limit_mb or math.inf)
            self._is_over_limit = self._directory.count_file_bytes() > limit_bytes
            with contextlib.suppress(OSError):
                await self._directory.check_files()

    async def _maintain_marker(self, marker: StoreMarker, disk: Disk) -> None:
        def advance_counter(has_written: bool, is_current: bool) -> None:
            self._directory.check_path()
            if has_written and (condition := marker.read_condition()) and condition.is_lost:
                raise RollexError(f"{self._options.directory} was replaced; restart to repair it")
            list_packs = self._directory.list_durable_sizes
            marker.advance_counter(disk, list_packs, is_store_current=is_current)

        await self._has_registered.wait()
        has_written = False
        while True:
            self._marker_monitor.record_start()
            is_current = self._inventory.is_current
            try:
                await asyncio.to_thread(advance_counter, has_written, is_current)
            except OSError as error:
                self._marker_monitor.record_result(error)
            else:
                self._marker_monitor.record_result(None)
                has_written = True
            # The end of a repair is recorded at once, since the node's status waits for that.
            next_write_at = time.monotonic() + MARKER_INTERVAL_S
            while self._inventory.is_current == is_current and time.monotonic() < next_write_at:
                await asyncio.sleep(self._get_feed_interval())

    def _list_writers(self) -> list[PackWriter]:
        return [self._sample_writer, self._bulk_writer, self._maintenance_writer]

    def _find_disk_fault(self) -> str | None:
        monitors = [*(writer.monitor for writer in self._list_writers()), self._marker_monitor]
        return next(filter(None, map(WriteMonitor.describe_fault, monitors)), None)

    def _record_corruption(self, digest: bytes, cause: str) -> None:
        _CORRUPT_BLOBS.inc()
        self._corruption_log.log_error(f"cannot read blob {digest.hex()} in {cause}")
        self._inventory.record_corruption(digest, time.monotonic())

    def _export_gauges(self) -> None:
        # These run on the metrics server's thread, and so copy each collection before iterating.
        directory = self._directory
        _REGISTERED.set_function(lambda: self._inventory.is_registered)
        _CURRENT.set_function(lambda: self._inventory.is_current)
        _DISK_FAULT.set_function(lambda: self._find_disk_fault() is not None)
        _MISSING_BLOBS.set_function(lambda: self._inventory.missing_count)
        _OVERDUE_BLOBS.set_function(lambda: self._inventory.overdue_count)
        _LOST_BLOBS.set_function(lambda: len(self._inventory.lost_blobs))
        _BLOBS.set_function(lambda: len(directory.index))
        _UNLISTED_PACKS.set_function(lambda: len(directory.scan_errors))
        _BLOB_BYTES.set_function(lambda: sum(p.indexed_bytes for p in list(directory.packs)))
        _DISK_BYTES.set_function(directory.count_file_bytes)
