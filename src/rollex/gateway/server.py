"""The gateway process: accepts connections, bounds them, and announces versions."""

import asyncio
import contextlib
import logging
import math
import ssl
import time
from collections.abc import AsyncIterator, Sequence
from dataclasses import dataclass, field
from functools import partial
from itertools import chain

import msgspec
from aiohttp import web
from blake3 import blake3

from rollex.gateway import metrics
from rollex.gateway.announcements import pace_workers
from rollex.gateway.channel import Channel, FrameWriter
from rollex.gateway.context import GatewayContext, send_refusal
from rollex.gateway.credit import CreditReporter
from rollex.gateway.demands import WaitingLists
from rollex.gateway.download_connections import DownloadConnections
from rollex.gateway.fair_queue import compute_source
from rollex.gateway.intake import IntakeQueue
from rollex.gateway.isolation import IsolationMonitor
from rollex.gateway.listener import mark_authenticated, serve_with_accept_queue
from rollex.gateway.overload import RETRY_AFTER_S, compute_worker_limit, measure_sustained_lag_s
from rollex.gateway.screening import Screening
from rollex.gateway.session import (
    attach_worker,
    authenticate_worker,
    is_token_request,
    serve_worker,
)
from rollex.gateway.session_updates import SessionUpdater
from rollex.gateway.weights import WeightService, WeightServiceOptions
from rollex.ledger.client.blobs import BlobClient
from rollex.ledger.client.cells import CellClients
from rollex.ledger.client.replicas import LedgerClient
from rollex.ledger.client.run_watcher import watch_bans, watch_run
from rollex.protocol.errors import Reason, RefusedError, RollexError
from rollex.protocol.limits import MAX_SESSIONS_PER_WORKER
from rollex.protocol.messages import (
    MAX_LISTED_GATEWAYS,
    MIN_WORKER_RELEASE,
    PROTOCOL_VERSION,
    SESSION_PATH,
    Announcement,
    GatewayList,
    Hello,
    Refusal,
)
from rollex.protocol.operations import DetachSession, OperationResult
from rollex.protocol.queries import RunView
from rollex.weights.swarm.member import Member

logger = logging.getLogger(__name__)

# A connection that completes no message for this long is closed, which also ends slow uploads.
_IDLE_TIMEOUT_S = 60.0
_IDLE_CHECK_INTERVAL_S = 6.0
_MAX_UNAUTHENTICATED_CONNECTIONS = 8192
_MAX_CONNECTIONS_PER_WORKER = 2 * MAX_SESSIONS_PER_WORKER
_CHUNK_READ_TIMEOUT_S = 30.0
_SOURCE_BYTES = 8
_ISOLATED_DETAIL = "this gateway cannot reach the ledger, but another one can"
_NO_RUN_DETAIL = "this gateway has just started, or the learner has not published version 0"
_UPGRADE_DETAIL = (
    f"Install rollex {MIN_WORKER_RELEASE} or later: run `pip install --upgrade .` in a checkout of "
    "that release, or pass its git URL. Then run `rollex worker` again; it keeps its identity"
)
_OVERLOADED_DETAIL = "this gateway is overloaded"


@dataclass(frozen=True)
class GatewayOptions:
    host: str
    port: int
    ssl_context: ssl.SSLContext | None = None
    # Processes that share the port.
    process_count: int = 1
    # Every gateway of the cluster, and the context that trusts their certificates.
    gateway_urls: Sequence[str] = ()
    client_context: ssl.SSLContext | None = None
    weights: WeightServiceOptions = field(default_factory=WeightServiceOptions)


async def run_gateway(
    options: GatewayOptions,
    ledger: LedgerClient,
    blobs: BlobClient,
    host_cell: CellClients | None = None,
) -> None:
    """Serve one cell's workers until cancelled. `host_cell` is cell 0, if that is another."""
    await _Gateway(options, ledger, blobs, host_cell or CellClients(ledger, blobs)).run()


class _Gateway:
    def __init__(
        self,
        options: GatewayOptions,
        ledger: LedgerClient,
        blobs: BlobClient,
        host_cell: CellClients,
    ) -> None:
        self._options = options
        self._ledger = ledger
        self._blobs = blobs
        self._host_cell = host_cell
        process_count = len(options.gateway_urls) * options.process_count
        self._intake = IntakeQueue(ledger, blobs, process_count)
        self._isolation = IsolationMonitor(
            ledger, self._intake, options.gateway_urls, options.client_context
        )
        self._screening = Screening(ledger, self._intake.ledger_calls)
        self._session_updater = SessionUpdater(self._intake)
        self._waiting_lists = WaitingLists()
        self._credit_reporter = CreditReporter(ledger, host_cell.ledger)
        self._download_connections = DownloadConnections()
        self._frame_writer = FrameWriter()
        get_chunks = partial(
            host_cell.blobs.get_blobs,
            is_bulk=True,
            public_only=True,
            timeout_s=_CHUNK_READ_TIMEOUT_S,
        )
        self._weights = WeightService(get_chunks, options.weights)
        self._source_key = b""
        self._tracker = self._weights.tracker
        self._context: GatewayContext | None = None
        # Each oldest first.
        self._unauthenticated: dict[Channel, None] = {}
        self._attached: dict[Channel, Member] = {}
        self._channels_by_key: dict[bytes, list[Channel]] = {}
        self._worker_limit = math.inf

    async def run(self) -> None:
        app = web.Application()
        app.router.add_get(SESSION_PATH, self._handle_connection)
        app.router.add_get(r"/v{version:\d{1,9}}/session", self._refuse_protocol_version)
        app.add_routes(self._isolation.create_routes())
        app.add_routes(self._weights.create_routes())
        app.on_response_prepare.append(self._download_connections.authenticate_download)
        options = self._options
        async with (
            serve_with_accept_queue(
                app,
                options.host,
                options.port,
                options.ssl_context,
                reuse_port=options.process_count > 1,
            ),
            contextlib.AsyncExitStack() as stack,
            asyncio.TaskGroup() as tasks,
        ):
            stack.push_async_callback(self._weights.close)
            logger.info("gateway listens on %s:%d", options.host, options.port)
            tasks.create_task(self._intake.run())
            tasks.create_task(self._session_updater.run())
            tasks.create_task(self._screening.run())
            tasks.create_task(self._credit_reporter.run())
            tasks.create_task(self._waiting_lists.run())
            tasks.create_task(self._isolation.run(self._refuse_all_connections))
            tasks.create_task(self._enforce_worker_limit())
            tasks.create_task(self._close_idle_connections())
            ban_changes = watch_bans(self._ledger, self._weights.banned_worker_ids)
            # No token is valid before the first manifest, by which time the bans must be known.
            await anext(ban_changes)
            tasks.create_task(self._refuse_banned_workers(ban_changes))
            async for view in watch_run(self._ledger):
                await self._announce_manifest(view, tasks)

    async def _announce_manifest(self, view: RunView, tasks: asyncio.TaskGroup) -> None:
        self._source_key = blake3(b"network addresses", key=view.gateway_key).digest()
        self._isolation.probe_token = blake3(b"probes", key=view.gateway_key).hexdigest()
        purpose = b"downloads of " + view.manifest.run_id
        self._weights.set_token_key(blake3(purpose, key=view.gateway_key).digest())
        self._weights.list_files(view.run.description, view.manifest)
        await self._tracker.update_manifest(view.manifest)
        if view.signed_documents is None:
            raise RollexError("the ledger did not sign the manifest")
        signed_run, signed_manifest = view.signed_documents
        if self._context is None:
            digest = view.run.description.problems.index_digest
            tasks.create_task(self._isolation.poll_weight_stores(self._host_cell.blobs, digest))
        context = self._context = self._context or GatewayContext(
            self._ledger,
            self._blobs,
            self._host_cell,
            self._intake,
            self._session_updater,
            self._screening,
            self._waiting_lists,
            self._credit_reporter,
            self._tracker,
            self._weights.create_token,
            tasks,
            view.run.description,
            signed_run,
        )
        context.signed_run, context.largest_max_tokens = signed_run, view.largest_max_tokens
        context.fresh_versions = range(view.manifest.min_context_version, view.manifest.version + 1)
        self._intake.min_context_version = view.manifest.min_context_version
        context.has_volunteer_checks = view.settings.verification.has_volunteer_checks
        context.announcement = msgspec.msgpack.encode(Announcement(signed_manifest))
        workers = sorted(self._attached.items(), key=lambda item: -item[1].value)
        async for channel, member in pace_workers(workers, view.manifest.step_duration_s):
            self._tracker.prepare_worker(member)
            channel.send_frame(context.announcement)

    async def _accept_channel(self, request: web.Request) -> Channel:
        if len(self._channels_by_key) >= self._worker_limit:
            headers = {"Retry-After": str(RETRY_AFTER_S)}
            raise web.HTTPServiceUnavailable(headers=headers, text=_OVERLOADED_DETAIL)
        channel = Channel(request, self._frame_writer)
        try:
            await channel.accept_upgrade(request)
        except ConnectionError:
            # The client has left. Unlike other exceptions, this one is not logged as a fault.
            raise web.HTTPBadRequest from None
        return channel

    async def _handle_connection(self, request: web.Request) -> web.WebSocketResponse:
        channel = await self._accept_channel(request)
        try:
            if self._context is None:
                raise RefusedError(Reason.UNAVAILABLE, _NO_RUN_DETAIL)
            if self._isolation.is_isolated:
                raise RefusedError(Reason.UNAVAILABLE, _ISOLATED_DETAIL)
            if hello := await self._authenticate_connection(self._context, channel):
                await self._serve_connection(self._context, channel, hello, request)
        except RefusedError as error:
            send_refusal(
                channel, Refusal(error.reason, error.detail, gateway_urls=error.gateway_urls)
            )
        await channel.wait_closed()
        return channel.socket

    async def _refuse_protocol_version(self, request: web.Request) -> web.StreamResponse:
        """Workers of protocol 2 print the detail of a refusal, but not the body of a status."""
        version = int(request.match_info["version"])
        detail = f"this gateway speaks protocol {PROTOCOL_VERSION}, not {version}"
        if version > PROTOCOL_VERSION or not web.WebSocketResponse().can_prepare(request):
            body = {"reason": Reason.UNSUPPORTED_FORMAT, "detail": detail}
            return web.json_response(body, status=web.HTTPUpgradeRequired.status_code)
        channel = await self._accept_channel(request)
        send_refusal(channel, Refusal(Reason.UNSUPPORTED_FORMAT, f"{detail}. {_UPGRADE_DETAIL}"))
        await channel.wait_closed()
        return channel.socket

    async def _authenticate_connection(
        self, context: GatewayContext, channel: Channel
    ) -> Hello | None:
        if len(self._unauthenticated) >= _MAX_UNAUTHENTICATED_CONNECTIONS:
            oldest = next(iter(self._unauthenticated))
            del self._unauthenticated[oldest]
            oldest.close()
        self._unauthenticated[channel] = None
        try:
            return await authenticate_worker(context, channel)
        finally:
            self._unauthenticated.pop(channel, None)

    async def _serve_connection(
        self, context: GatewayContext, channel: Channel, hello: Hello, request: web.Request
    ) -> None:
        # Concurrent handshakes have all passed the check in `_handle_connection`.
        if len(self._channels_by_key) >= self._worker_limit:
            _refuse_excess_worker(channel)
            return
        channels = self._channels_by_key.setdefault(hello.public_key, [])
        channels.append(channel)
        for superseded in channels[:-_MAX_CONNECTIONS_PER_WORKER]:
            superseded.close()
        try:
            source = blake3(compute_source(request.remote or "").encode(), key=self._source_key)
            welcome = await attach_worker(context, channel, hello, source.digest(_SOURCE_BYTES))
            mark_authenticated(request)
            if is_token_request(context, hello):
                return
            gateway_urls = self._options.gateway_urls
            if len(gateway_urls) > 1:
                channel.send_message(GatewayList(list(gateway_urls[:MAX_LISTED_GATEWAYS])))
            member = Member(
                welcome.worker_id, request.remote, channel.send_message, hello.slot_count
            )
            member.is_on_probation = welcome.probation_remaining > 0
            self._tracker.add_worker(member)
            self._attached[channel] = member
            with metrics.CONNECTED_WORKERS.track_inprogress():
                await serve_worker(context, channel, hello, welcome, member)
        finally:
            if channel in self._attached:
                self._tracker.remove_worker(self._attached.pop(channel))
            channels.remove(channel)
            if not channels:
                del self._channels_by_key[hello.public_key]

    async def _refuse_banned_workers(self, ban_changes: AsyncIterator[None]) -> None:
        """A banned worker that only sends pings would otherwise keep its links to peers."""
        async for _ in ban_changes:
            for channel, member in self._attached.items():
                if member.worker_id in self._weights.banned_worker_ids:
                    # The ledger's refusal names the ban's cause.
                    operation = DetachSession(member.worker_id, 0)
                    self._intake.submit_operation(operation, partial(_forward_refusal, channel))

    def _refuse_all_connections(self) -> None:
        for channel in (*self._unauthenticated, *chain(*self._channels_by_key.values())):
            send_refusal(channel, Refusal(Reason.UNAVAILABLE, _ISOLATED_DETAIL))

    async def _enforce_worker_limit(self) -> None:
        """When the limit falls, disconnect the workers that contribute the least."""
        while True:
            lag_s = await measure_sustained_lag_s(self._worker_limit, len(self._attached))
            count, previous_limit = len(self._attached), self._worker_limit
            is_slow = self._intake.slowness.take_verdict() and len(self._options.gateway_urls) > 1
            limit = compute_worker_limit(previous_limit, count, lag_s, is_slow=is_slow)
            self._worker_limit = limit
            if limit >= min(count, previous_limit):
                continue
            logger.warning(
                "overloaded: the event loop lags by %.2f s%s, so this process keeps only %d of "
                "its %d workers; add gateways or gateway processes",
                lag_s,
                ", and other processes acknowledge much sooner" if is_slow else "",
                int(limit),
                count,
            )
            workers = sorted(self._attached.items(), key=lambda item: -item[1].value)
            for channel, _ in workers[int(limit) :]:
                _refuse_excess_worker(channel)

    async def _close_idle_connections(self) -> None:
        while True:
            await asyncio.sleep(_IDLE_CHECK_INTERVAL_S)
            self._download_connections.prune_connections(self._weights.banned_worker_ids)
            cutoff = time.monotonic() - _IDLE_TIMEOUT_S
            for channel in (*self._unauthenticated, *self._attached):
                if channel.last_received_at < cutoff:
                    channel.close()
            if self._context is not None:
                self._context.budgets = {
                    key: budget
                    for key, budget in self._context.budgets.items()
                    if budget.last_spent_at >= cutoff
                }


def _refuse_excess_worker(channel: Channel) -> None:
    refusal = Refusal(Reason.UNAVAILABLE, _OVERLOADED_DETAIL, retry_after_s=RETRY_AFTER_S)
    send_refusal(channel, refusal)


def _forward_refusal(channel: Channel, result: OperationResult) -> None:
    if isinstance(result, Refusal):
        send_refusal(channel, result)
