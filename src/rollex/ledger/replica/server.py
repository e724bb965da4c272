"""The replica process: joins a `ReplicaCore` to the network, disk, clock and applier."""

import asyncio
import contextlib
import itertools
import logging
import os
import random
import struct
import time
from collections.abc import Callable, Coroutine
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

import msgspec

from rollex.consensus.config import Config
from rollex.consensus.leader import Leader
from rollex.consensus.witnesses import WitnessReport
from rollex.ledger.blob_feed import FEED_METHOD, FeedRequest
from rollex.ledger.client.node_timeouts import STATUS_TIMEOUT_S
from rollex.ledger.client.replica_protocol import (
    COMMIT_POINT_FLAG,
    DEADLINE_FLAG,
    FINAL_FLAG,
    MAX_REQUEST_BYTES,
    MAX_WAIT_MS,
    NOT_LEADER,
    REQUEST_DEADLINE,
    REQUEST_HEADER,
    BarrierState,
    Method,
    NodeStatus,
)
from rollex.ledger.replica import files, metrics, quarantine
from rollex.ledger.replica.access import ROLES_BY_METHOD, RoleViewResponder, check_access
from rollex.ledger.replica.applier_client import ApplierClient, start_applier
from rollex.ledger.replica.assignments import Assignments
from rollex.ledger.replica.calls import (
    Call,
    CommitPointResponder,
    Responder,
    count_reveals,
    find_reading_cell,
)
from rollex.ledger.replica.core import FULL_BATCH_BYTES, ReplicaCore
from rollex.ledger.replica.directories import NodeDirectories
from rollex.ledger.replica.divergence import DivergenceError
from rollex.ledger.replica.peers import CALL_TIMEOUT_S, Peers
from rollex.ledger.replica.permissions import decode_permission
from rollex.ledger.replica.persistence import Persistence
from rollex.ledger.replica.read_errors import (
    discard_unreadable_files,
    wait_until_readable_or_dispensable,
)
from rollex.ledger.replica.restored_state import complete_pending_restore, is_restore_pending
from rollex.ledger.replica.root_barrier import RootBarrier, needs_root_barrier
from rollex.ledger.replica.snapshots import Snapshots
from rollex.ledger.replica.status import describe_role, describe_waiting_reason
from rollex.ledger.replica.transfers import (
    CLIENT_SAMPLE_INTERVAL_S,
    CLIENT_SILENCE_TIMEOUT_S,
    MAX_ROUND_TRIP_S,
    SERVER_ROLES,
    SPEED_SAMPLE_INTERVAL_S,
    has_slow_links,
)
from rollex.protocol.blobs import compute_digest
from rollex.protocol.decoding import decode_message
from rollex.protocol.envelopes import decode_submitted_command
from rollex.protocol.errors import Reason, RefusedError, RollexError
from rollex.protocol.queries import GetRun, decode_query
from rollex.protocol.roles import LIMITED_ROLES, Role
from rollex.protocol.signing import Signer
from rollex.storage.disk import Disk
from rollex.storage.replica_storage import ReplicaStorage
from rollex.storage.store_marker import StoreMarker
from rollex.storage.unreadable_files import UnreadableFileError
from rollex.storage.upgrade_barrier import needs_upgrade_barrier
from rollex.transport.addresses import parse_address
from rollex.transport.security import Security
from rollex.transport.server import Handler, Request, RpcServer, ServerConnection

NODE_COUNT = 3
TIMER_INTERVAL_S = 0.02
FOLLOWER_TIMER_INTERVAL_S = 0.05
TIMERS_PER_STATUS = 5
COMPARISON_INTERVAL_S = 0.5
UNUSED_CELL_CHECK_INTERVAL_S = 0.5

LeaderTask = Callable[[], Coroutine[Any, Any, None]]

_feed_decoder = msgspec.msgpack.Decoder(FeedRequest)
_report_decoder = msgspec.msgpack.Decoder(WitnessReport)
_logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class ReplicaOptions:
    node_index: int
    directory: Path
    # Memory-backed, and outside `directory`.
    marker_directory: Path
    listen_address: str
    # In order of node index, as this node dials them. Its own entry is not used.
    replica_addresses: list[str]
    security: Security
    # A snapshot is taken at the latest when the log has both this size and the snapshot's.
    min_snapshot_interval_bytes: int = 32 * 2**20
    store_marker: StoreMarker | None = None
    # Returns the current manifest key. A replica without one can serve no gateway.
    load_signer: Callable[[], Signer] | None = None
    # Outside the node's directory, which a restore replaces.
    checkpoint_record_path: Path | None = None
    witness_wait_ms: int = 0
    # This node's, as of the start. A directory that has recovered under another counts as lost.
    replacement_count: int = 0
    # Returns every node's current one.
    load_replacement_counts: Callable[[], list[int]] = lambda: [0] * NODE_COUNT
    # Outside the data directory, and kept across reboots.
    start_record_path: Path | None = None

    def __post_init__(self) -> None:
        if len(self.replica_addresses) != NODE_COUNT or not 0 <= self.node_index < NODE_COUNT:
            raise RollexError(
                f"expected {NODE_COUNT} replica_addresses and a node_index below that; got "
                f"{len(self.replica_addresses)} addresses and node_index {self.node_index}"
            )

    @property
    def has_several_hosts(self) -> bool:
        return len({parse_address(address)[0] for address in self.replica_addresses}) > 1

    @property
    def config(self) -> Config:
        return Config(self.node_index, NODE_COUNT, witness_wait_ms=self.witness_wait_ms)

    @property
    def marker_path(self) -> Path:
        # A copy of a local cluster may run beside the original, with the same cluster ID.
        key = self.security.cluster_id + bytes(self.directory.absolute())
        return self.marker_directory / f"{compute_digest(key).hex()}-{self.node_index}.marker"

    @property
    def store_generation_path(self) -> Path:
        return self.directory / "store-generation"


async def run_replica(
    options: ReplicaOptions,
    disk: Disk | None = None,
    leader_task: LeaderTask | None = None,
    root_barrier: RootBarrier | None = None,
) -> None:
    """Serve until cancelled. `leader_task` runs whenever, and only while, this node leads."""
    network = options.listen_address, options.replica_addresses, options.security
    while True:
        try:
            await _run_from_disk(options, disk or Disk(), leader_task, root_barrier)
        except UnreadableFileError as error:
            if not error.is_disk_fault:
                raise
            if await wait_until_readable_or_dispensable(error, options.config, *network):
                discard_unreadable_files(error.path, options.directory, options.store_marker)


async def _run_from_disk(
    options: ReplicaOptions,
    disk: Disk,
    leader_task: LeaderTask | None,
    root_barrier: RootBarrier | None,
) -> None:
    directory, security = options.directory, options.security
    if needs_upgrade_barrier(directory, security.cluster_id):
        # A read error has hidden this from the role's own check, which names the steps.
        raise RollexError(f"{directory} has the log of an earlier release; restart for the remedy")
    # The marker's name before 0.7.0. With it, two upgraded nodes resume without the third.
    with contextlib.suppress(OSError):
        name = f"{security.cluster_id.hex()}-{options.node_index}.marker"
        (options.marker_directory / name).rename(options.marker_path)
    count = options.replacement_count
    open_storage = partial(
        ReplicaStorage, directory, options.marker_path, security.cluster_id, disk, count
    )
    trusted_indexes = None
    if is_restore_pending(directory):
        # A storage loads its state only once, so the replica opens its own.
        with contextlib.closing(open_storage()) as storage:
            trusted_indexes = await complete_pending_restore(
                storage,
                directory,
                options.config,
                options.listen_address,
                options.replica_addresses,
                security,
            )
    with contextlib.closing(open_storage()) as storage:
        reason = quarantine.read_quarantine_reason(directory)
        while reason is None:
            try:
                async with start_applier(options.node_index) as applier:
                    replica = _Replica(options, storage, applier, leader_task, root_barrier)
                    await replica.run(trusted_indexes)
            except DivergenceError as error:
                reason = str(error)
                quarantine.write_quarantine_reason(directory, disk, reason)
        await quarantine.serve_quarantine_status(
            options.node_index, options.listen_address, security, reason
        )


def _get_time_ms() -> int:
    return time.monotonic_ns() // 1_000_000


class _Replica:
    """Handlers only feed the core. `_run_effects` then acts once for all that they did."""

    def __init__(
        self,
        options: ReplicaOptions,
        storage: ReplicaStorage,
        applier: ApplierClient,
        leader_task: LeaderTask | None,
        root_barrier: RootBarrier | None,
    ) -> None:
        self._options = options
        self._started_at = time.monotonic()
        config = options.config
        marker, generation_path = options.store_marker, options.store_generation_path
        self._directories = NodeDirectories(
            storage, marker, generation_path, options.start_record_path
        )
        durable, chunks = self._directories.load_state()
        self._core = ReplicaCore(config, durable, chunks, random.SystemRandom(), _get_time_ms())
        self._node = self._core.node
        self._applier = applier
        self._storage = storage
        self._loop = asyncio.get_running_loop()
        self._are_effects_scheduled = False
        self._persistence = Persistence(self._core, storage, self._schedule_effects)
        self._peers = Peers(
            config,
            options.replica_addresses,
            options.security,
            self._node.report_disconnect,
            Assignments(self._node, options.replacement_count, options.load_replacement_counts),
        )
        self._snapshots = Snapshots(
            self._core,
            storage.snapshots,
            applier,
            self._peers,
            self._persistence.snapshot_thread,
            options.min_snapshot_interval_bytes,
        )
        self._root_barrier = root_barrier
        self._create_leader_coroutine = leader_task
        self._leader_task: tuple[Leader, asyncio.Task[None]] | None = None
        self._batch_timer: asyncio.TimerHandle | None = None
        self._failure: asyncio.Future[None] = self._loop.create_future()
        self._logged_condition = ""
        self._request_times: dict[Role, float] = {}

    async def run(self, trusted_indexes: list[int] | None) -> None:
        if trusted_indexes is not None and self._node.recovery is not None:
            self._node.recovery.trust_disk(trusted_indexes)
        handlers: dict[int, Handler] = {
            Method.SUBMIT: lambda request: self._handle_call(request, is_query=False),
            Method.QUERY: lambda request: self._handle_call(request, is_query=True),
            Method.GET_NODE_STATUS: self._handle_get_status,
            Method.TRUST_DISK: self._handle_trust_disk,
            Method.START_EMPTY: self._handle_start_empty,
            Method.REPORT_COMMIT_POINTS: self._handle_witness_report,
            Method.SET_BARRIER: partial(self._handle_barrier, is_set=True),
            Method.CLEAR_BARRIER: partial(self._handle_barrier, is_set=False),
            Method.PEER_MESSAGE: self._handle_peer_message,
            Method.GET_CHECKSUMS: self._handle_get_checksums,
            Method.READ_SNAPSHOT_CHUNK: self._snapshots.handle_read_chunk,
            Method.TAKE_SNAPSHOT: self._snapshots.handle_take_snapshot,
            Method.LIST_FILES: partial(files.handle_list_files, self._options.directory),
            Method.READ_FILE: partial(files.handle_read_file, self._options.directory),
            FEED_METHOD: self._handle_feed,
        }
        if (record_path := self._options.checkpoint_record_path) is not None:
            handlers[Method.WRITE_CHECKPOINT_RECORD] = partial(files.handle_write_file, record_path)

        async def list_outdated_clients(request: Request) -> None:
            request.reply(
                msgspec.msgpack.encode(await server.list_outdated_clients(CALL_TIMEOUT_S))
            )

        handlers[Method.LIST_OUTDATED_CLIENTS] = list_outdated_clients
        security = self._options.security
        server = RpcServer(
            security,
            handlers,
            roles_by_method=ROLES_BY_METHOD,
            on_disconnect=self._peers.handle_disconnect,
            on_progress=self._handle_progress,
        )
        await server.listen(self._options.listen_address)
        try:
            async with asyncio.TaskGroup() as self._tasks:
                self._tasks.create_task(self._persistence.run_writes())
                self._tasks.create_task(self._snapshots.run())
                self._tasks.create_task(self._snapshots.watch_peers())
                self._tasks.create_task(self._receive_reports())
                self._tasks.create_task(self._run_timers())
                self._tasks.create_task(self._wait_for_failure())
                self._tasks.create_task(self._compare_checksums())
                self._tasks.create_task(self._compare_client_links())
                self._tasks.create_task(self._directories.run_checks(self._node))
                self._tasks.create_task(self._directories.run_scrubs())
                if self._root_barrier is not None:
                    self._tasks.create_task(self._root_barrier.run(self._admit_call))
                    self._tasks.create_task(self._compare_root_links())
                    self._tasks.create_task(self._start_unused_cell(self._root_barrier))
                if self._options.has_several_hosts:
                    self._tasks.create_task(self._compare_speeds())
                    self._tasks.create_task(self._compare_peer_links())
        except* RollexError as group:
            raise group.exceptions[0] from None
        finally:
            server.close()
            self._peers.close()
            # This ends a snapshot in progress, whose thread waits for the applier.
            self._applier.close()
            self._persistence.close()

    def _handle_call(self, request: Request, *, is_query: bool) -> None:
        self._record_request(request)
        if len(request.body) > MAX_REQUEST_BYTES:
            detail = f"request has {len(request.body)} bytes; the limit is {MAX_REQUEST_BYTES}"
            raise RefusedError(Reason.OVERSIZED, detail)
        offset = REQUEST_HEADER.size
        try:
            wait_ms, flags = REQUEST_HEADER.unpack_from(request.body)
            if flags & DEADLINE_FLAG:
                term, deadline_s = REQUEST_DEADLINE.unpack_from(request.body, offset)
                offset += REQUEST_DEADLINE.size
                uptime_s = time.monotonic() - self._started_at
                if term != self._node.state.term or uptime_s > deadline_s:
                    request.reply(NOT_LEADER)
                    return
        except struct.error as error:
            raise RefusedError(Reason.MALFORMED, f"request header: {error}") from error
        # Decoding here keeps a malformed command out of the log.
        body = bytes(request.body[offset:])
        message = (decode_query if is_query else decode_submitted_command)(body)
        role, load_signer = request.connection.role, self._options.load_signer
        check_access(role, message, request.connection.host)
        responder: Responder = request
        if flags & COMMIT_POINT_FLAG:
            responder = CommitPointResponder(responder, self._node.state)
        if role in LIMITED_ROLES and isinstance(message, GetRun):
            responder = RoleViewResponder(responder, role, load_signer)
        wait_ms, is_final = min(wait_ms, MAX_WAIT_MS), bool(flags & FINAL_FLAG)
        call = Call(responder, is_query, body, wait_ms, is_final, count_reveals(message))
        call.reading_cell_index = find_reading_cell(message)
        # A step waits for the learner's calls, and a large command has no fixed cost to share.
        call.is_urgent = role is Role.LEARNER or len(body) >= FULL_BATCH_BYTES
        if self._root_barrier and self._node.leader and needs_root_barrier(call, message):
            # The calls that share a read of the root are a batch already.
            call.is_urgent = True
            self._root_barrier.add_call(call)
        else:
            self._admit_call(call)

    def _record_request(self, request: Request) -> None:
        self._request_times[request.connection.role] = time.monotonic()

    def _list_client_roles(self) -> list[Role]:
        cutoff, times = time.monotonic() - CLIENT_SILENCE_TIMEOUT_S, self._request_times
        return [role for role in SERVER_ROLES if role in times and times[role] > cutoff]

    def _admit_call(self, call: Call) -> None:
        self._core.handle_call(call)
        needs_effects = call.is_query or call.is_urgent or call.wait_ms > 0
        if needs_effects or self._batch_timer is None or self._core.batch_delay_ms <= 0:
            self._schedule_effects()

    def _handle_peer_message(self, request: Request) -> None:
        message = self._peers.receive_message(request)
        request.reply()
        if message is None:
            return
        try:
            self._node.receive(message)
        except Exception as error:
            # The server would only close the connection, and the node's state is now unknown.
            self._record_failure(error)
        self._schedule_effects()

    def _handle_progress(self, connection: ServerConnection) -> None:
        if (peer_index := self._peers.find_sender(connection)) is not None:
            self._node.report_partial_message(peer_index)

    def _handle_get_status(self, request: Request) -> None:
        self._record_request(request)
        request.reply(msgspec.msgpack.encode(self._build_status()))

    def _handle_trust_disk(self, request: Request) -> None:
        node_indexes = decode_permission(request, self._build_status())
        if self._node.recovery is not None:
            _logger.warning("the operator allows recovery with the disks of nodes %s", node_indexes)
            self._node.recovery.trust_disk(node_indexes)
        self._handle_get_status(request)

    def _handle_start_empty(self, request: Request) -> None:
        decode_permission(request, self._build_status())
        if self._node.recovery is not None:
            _logger.warning("the operator allows a new ledger, if all three logs are empty")
            self._node.recovery.start_empty()
        self._handle_get_status(request)

    def _handle_witness_report(self, request: Request) -> None:
        self._record_request(request)
        reply = self._core.handle_witness_report(decode_message(_report_decoder, request.body))
        request.reply(msgspec.msgpack.encode(reply))

    def _handle_barrier(self, request: Request, *, is_set: bool) -> None:
        self._core.propose_barrier(is_set=is_set)
        self._schedule_effects()
        self._handle_get_status(request)

    def _handle_feed(self, request: Request) -> None:
        self._core.handle_feed_request(_feed_decoder.decode(request.body), request)
        self._schedule_effects()

    def _handle_get_checksums(self, request: Request) -> None:
        checksums = self._core.comparison.own_checksums
        request.reply(msgspec.msgpack.encode((self._options.node_index, checksums)))

    async def _compare_speeds(self) -> None:
        while True:
            await asyncio.sleep(SPEED_SAMPLE_INTERVAL_S)
            if self._node.leader is not None:
                statuses = await self._peers.list_statuses(SPEED_SAMPLE_INTERVAL_S)
                self._core.transfers.compare_speeds(self._build_status(), statuses)

    async def _compare_peer_links(self) -> None:
        while True:
            await asyncio.sleep(SPEED_SAMPLE_INTERVAL_S)
            statuses, started_at = [], time.monotonic()
            if self._node.leader is not None and has_slow_links(self._build_status()):
                statuses = await self._peers.list_statuses(MAX_ROUND_TRIP_S)
            duration_s = time.monotonic() - started_at
            self._core.transfers.compare_peer_links(self._build_status(), statuses, duration_s)

    async def _compare_root_links(self) -> None:
        while True:
            await asyncio.sleep(SPEED_SAMPLE_INTERVAL_S)
            statuses = []
            if self._node.leader is not None and self._build_status().is_root_silent:
                statuses = await self._peers.list_statuses(STATUS_TIMEOUT_S)
            self._core.transfers.compare_root_links(self._build_status(), statuses)

    async def _compare_client_links(self) -> None:
        while True:
            await asyncio.sleep(CLIENT_SAMPLE_INTERVAL_S)
            statuses = []
            if self._node.leader and len(self._list_client_roles()) < len(SERVER_ROLES):
                statuses = await self._peers.list_statuses(STATUS_TIMEOUT_S)
            self._core.transfers.compare_client_links(self._build_status(), statuses)

    async def _compare_checksums(self) -> None:
        while True:
            await asyncio.sleep(COMPARISON_INTERVAL_S)
            self._core.comparison.compare_with_peers(await self._peers.fetch_checksums())

    async def _start_unused_cell(self, root_barrier: RootBarrier) -> None:
        """A cell that was added after a restored backup has had a log, and needs none of it."""
        while (recovery := self._node.recovery) is not None:
            if recovery.are_all_logs_lost and await root_barrier.is_cell_unused():
                recovery.start_empty()
            await asyncio.sleep(UNUSED_CELL_CHECK_INTERVAL_S)

    async def _receive_reports(self) -> None:
        while True:
            report = await self._applier.receive_report()
            job = self._core.handle_report(report)
            if self._root_barrier is not None:
                self._root_barrier.record_cell_position(report.run_position)
            timer = metrics.FORK_SECONDS if job.takes_snapshot else metrics.APPLY_SECONDS
            timer.observe(report.duration_s)
            self._schedule_effects()

    async def _wait_for_failure(self) -> None:
        await self._failure

    def _record_failure(self, error: Exception) -> None:
        if not self._failure.done():
            self._failure.set_exception(error)

    def _schedule_effects(self) -> None:
        if not self._are_effects_scheduled:
            self._are_effects_scheduled = True
            self._loop.call_soon(self._run_effects)

    def _run_effects(self) -> None:
        self._are_effects_scheduled = False
        # The future is cancelled when the replica stops.
        if not self._failure.done():
            try:
                self._start_effects()
            except Exception as error:
                self._record_failure(error)

    def _start_effects(self) -> None:
        if transfer := self._core.advance_time(_get_time_ms()):
            _logger.warning(
                "transferring leadership to node %d: %s", transfer.successor_index, transfer.reason
            )
        for peer_index, message in self._node.take_messages():
            if (complete_message := self._snapshots.attach_chunk(message)) is not None:
                self._peers.send_message(peer_index, complete_message)
        self._persistence.start_write()
        for job in self._core.take_jobs():
            self._applier.send_job(job)
        if self._batch_timer is not None:
            self._batch_timer.cancel()
            self._batch_timer = None
        if (delay_ms := self._core.batch_delay_ms) > 0:
            self._batch_timer = self._loop.call_later(delay_ms / 1000, self._schedule_effects)

    async def _run_timers(self) -> None:
        for count in itertools.count():
            self._core.run_timers()
            self._run_barrier_timers()
            self._peers.connect_peers()
            self._update_leader_task()
            if count % TIMERS_PER_STATUS == 0:
                self._publish_status()
            self._schedule_effects()
            is_following = self._node.follower is not None
            await asyncio.sleep(FOLLOWER_TIMER_INTERVAL_S if is_following else TIMER_INTERVAL_S)

    def _run_barrier_timers(self) -> None:
        if self._root_barrier is not None:
            self._root_barrier.expire_calls()
            if self._node.leader is not None:
                # As without a quorum, no lease or session expires while workers cannot deliver.
                self._node.leader.is_time_paused = self._root_barrier.is_blocked

    def _update_leader_task(self) -> None:
        leader = self._node.leader
        if self._leader_task is not None and self._leader_task[0] is not leader:
            self._leader_task[1].cancel()
            self._leader_task = None
        if self._leader_task is None and leader and self._create_leader_coroutine:
            self._leader_task = (leader, self._tasks.create_task(self._create_leader_coroutine()))

    def _build_status(self) -> NodeStatus:
        node, state, log = self._node, self._node.state, self._node.state.log
        return NodeStatus(
            node_index=state.node_index,
            role=describe_role(node),
            term=state.term,
            leader_index=node.leader_index,
            waiting_reason=describe_waiting_reason(
                self._core,
                self._persistence.write_error,
                self._peers.find_refusal(),
                self._peers.list_connected_indexes(),
                is_repair_recorded=self._directories.is_repair_recorded,
            ),
            last_index=log.last_index,
            durable_index=state.durable_index,
            commit_index=state.commit_index,
            applied_index=self._core.jobs.applied_index,
            snapshot_index=log.snapshot.index,
            log_bytes=log.count_bytes(log.snapshot.index, log.last_index),
            snapshot_bytes=self._snapshots.snapshot_bytes,
            is_store_silent=self._core.is_store_silent,
            overdue_blob_count=self._core.overdue_blob_count,
            is_store_registered=self._core.is_store_registered,
            process_id=os.getpid(),
            uptime_s=time.monotonic() - self._started_at,
            apply_time_s=self._core.jobs.apply_time_s,
            store_bytes=self._core.store_bytes,
            is_root_silent=self._root_barrier is not None and self._root_barrier.is_root_silent,
            is_log_writable=self._persistence.write_error is None,
            is_store_writable=not (self._core.is_store_full or self._core.store_disk_fault),
            peer_round_trip_s=self._peers.round_trip_s,
            recovery_epoch=log.find_recovery_epoch(),
            lost_blob_count=self._core.lost_blob_count,
            file_damage=self._directories.file_damage,
            is_disk_intact=state.is_disk_intact
            and self._directories.is_repair_recorded
            and not (node.recovery and node.recovery.may_be_rolled_back),
            client_roles=self._list_client_roles(),
            apply_delay_ms=self._core.jobs.apply_delay_ms,
            commit_time_ms=state.commit_time_ms,
            barrier_state=self._get_barrier_state(),
        )

    def _get_barrier_state(self) -> BarrierState:
        if self._core.is_prepared(self._storage.durable_snapshot):
            return BarrierState.PREPARED
        return BarrierState.APPLIED if self._core.is_at_barrier else BarrierState.CLEAR

    def _publish_status(self) -> None:
        status = self._build_status()
        metrics.export_status(status)
        condition = f"{status.role} in term {status.term}"
        if status.waiting_reason is not None:
            condition += f": {status.waiting_reason}"
        if condition != self._logged_condition:
            self._logged_condition = condition
            _logger.info("node %d is %s", status.node_index, condition)
