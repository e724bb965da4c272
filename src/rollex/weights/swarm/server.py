"""The HTTP routes for chunks, which gateways and relays serve."""

import asyncio
import logging
from collections.abc import AsyncGenerator, Awaitable, Callable
from contextlib import aclosing

from aiohttp import web
from prometheus_client import Counter

from rollex.protocol.errors import CorruptDataError, Reason, RefusedError, RollexError
from rollex.protocol.swarm import Priority
from rollex.weights.cache.chunks import ChunkCache
from rollex.weights.cache.sources import MIN_RUN_BYTES
from rollex.weights.format.index import FileIndex, encode_index
from rollex.weights.parallel import Bytes
from rollex.weights.swarm.http_source import PATH_PREFIX
from rollex.weights.swarm.pacing import Write
from rollex.weights.swarm.readers import Readers
from rollex.weights.swarm.tokens import parse_worker_id
from rollex.weights.swarm.transport import ShareExceededError

logger = logging.getLogger(__name__)

MAX_STREAMS_PER_PROCESS = 16_384
# A stream ends if its source or its reader makes no progress for one to two times this.
STREAM_TIMEOUT_S = 30.0
# How long a relay may rely on the answer that a token is valid.
ACCESS_LIFETIME_S = 10
# A stream that lasts this long has its token checked again, since a ban may have come.
TOKEN_CHECK_INTERVAL_S = 1.0
# An access check with this query parameter gets it back as its body if the run lists the file.
LISTED_PARAMETER = "listed"
# Begins a relay's entry in the `Via` header.
RELAY_VIA_PREFIX = "1.1 rollex-"
_MAX_INDEX_HEADER_BYTES = 32
# With `Vary`, a cache that does not check tokens shares nothing.
_IMMUTABLE = {"Cache-Control": "public, max-age=31536000, immutable", "Vary": "Authorization"}
_ACCESS_GRANTED = {"Cache-Control": f"max-age={ACCESS_LIFETIME_S}", "Vary": "Authorization"}
_UNCACHEABLE = {"Cache-Control": "no-store", "Retry-After": "1"}
_PRIORITIES = {f"u={priority.value}": priority for priority in Priority}

SENT_BYTES = Counter("rollex_weight_sent_bytes", "Bytes of chunks that this process served")


class ChunkServer:
    """Serves `source` through `send_body`, which applies the rate cap.

    `check_token` gets a request's token and index digest, and raises `RefusedError` to refuse it.
    `recheck_token` does the same without a cache. It answers the access checks of relays, which
    would otherwise add their `ACCESS_LIFETIME_S` to the age of a cached answer.
    """

    def __init__(
        self,
        source: ChunkCache,
        send_body: Callable[[Write, Bytes, Priority], Awaitable[None]],
        check_token: Callable[[str, bytes], Awaitable[None]],
        max_stream_count: int,
        recheck_token: Callable[[str, bytes], Awaitable[None]] | None = None,
    ) -> None:
        self._source = source
        self._send_body = send_body
        self._check_token = check_token
        self._recheck_token = recheck_token or check_token
        self._readers = Readers(max_stream_count)

    def create_routes(self) -> list[web.RouteDef]:
        file_path = PATH_PREFIX + "/{digest:[0-9a-f]{64}}"
        chunks_path = file_path + "/chunks/{start:[0-9]{1,9}}-{stop:[0-9]{1,9}}"
        return [
            web.get(file_path + "/access", self._handle_access_check, allow_head=False),
            web.get(file_path + "/index", self._handle_request, allow_head=False),
            web.get(chunks_path, self._handle_request, allow_head=False),
        ]

    async def _handle_access_check(self, request: web.Request) -> web.Response:
        _, index_digest = await self._authorize_request(request, self._recheck_token)
        if LISTED_PARAMETER in request.query and index_digest in self._source.listed_digests:
            return web.Response(text=LISTED_PARAMETER, headers=_ACCESS_GRANTED)
        return web.Response(headers=_ACCESS_GRANTED)

    async def _handle_request(self, request: web.Request) -> web.StreamResponse:
        worker_id, index_digest = await self._authorize_request(request, self._check_token)
        try:
            with self._readers.open_stream(worker_id):
                index = await self._fetch_index(index_digest, worker_id)
                return await self._send_content(request, worker_id, index_digest, index)
        except ShareExceededError as error:
            raise web.HTTPTooManyRequests(headers=_UNCACHEABLE) from error
        except RefusedError as error:
            if error.reason is Reason.RATE_LIMITED and _is_relayed(request):
                raise web.HTTPTooManyRequests(headers=_UNCACHEABLE, text=error.detail) from error
            raise web.HTTPServiceUnavailable(headers=_UNCACHEABLE, text=error.detail) from error

    async def _authorize_request(
        self, request: web.Request, check_token: Callable[[str, bytes], Awaitable[None]]
    ) -> tuple[int, bytes]:
        """Return the worker ID and the index digest of a request whose token is valid."""
        token = get_token(request)
        index_digest = bytes.fromhex(request.match_info["digest"])
        try:
            worker_id = parse_worker_id(token)
            await check_token(token, index_digest)
        except RefusedError as error:
            raise web.HTTPForbidden(headers=_UNCACHEABLE, text=error.detail) from error
        except RollexError as error:
            raise web.HTTPServiceUnavailable(headers=_UNCACHEABLE) from error
        return worker_id, index_digest

    async def _fetch_index(self, index_digest: bytes, worker_id: int) -> FileIndex:
        try:
            return await self._source.fetch_index(index_digest, worker_id)
        except (RefusedError, CorruptDataError) as error:
            raise web.HTTPNotFound(headers=_UNCACHEABLE, text="unknown file") from error
        except ShareExceededError:
            raise
        except RollexError as error:
            logger.debug("index %s is unavailable: %s", index_digest.hex(), error)
            raise web.HTTPServiceUnavailable(headers=_UNCACHEABLE) from error

    async def _send_content(
        self, request: web.Request, worker_id: int, index_digest: bytes, index: FileIndex
    ) -> web.StreamResponse:
        """Send the index or the requested chunks, within the worker's share of both."""
        priority = _PRIORITIES.get(request.headers.get("Priority", ""), Priority.BULK)
        body = None
        if "start" in request.match_info:
            chunks = range(int(request.match_info["start"]), int(request.match_info["stop"]))
            if not chunks or chunks.stop > index.chunk_count:
                raise web.HTTPNotFound(
                    headers=_UNCACHEABLE, text=f"{chunks} is not within {index.chunk_count} chunks"
                )
            byte_count = index.count_bytes(chunks)
            stream = self._source.stream_chunks(index_digest, index, chunks, priority, worker_id)
        else:
            body = encode_index(index)
            byte_count, stream = len(body), _stream_body(body)
        file_size = index.size + len(index.digests) + _MAX_INDEX_HEADER_BYTES
        charge = self._readers.charge_bytes(
            worker_id, index_digest, byte_count, file_size, _is_relayed(request)
        )
        async with charge as is_excess:
            if body is not None and self._readers.take_unpaced_index(worker_id, index_digest):
                return web.Response(body=body, headers=_IMMUTABLE)
            priority = Priority.BULK if is_excess else priority
            return await self._send_stream(request, index_digest, stream, byte_count, priority)

    async def _send_stream(
        self,
        request: web.Request,
        index_digest: bytes,
        stream: AsyncGenerator[Bytes, None],
        byte_count: int,
        priority: Priority,
    ) -> web.StreamResponse:
        response = web.StreamResponse(headers=_IMMUTABLE)
        response.content_length = byte_count
        # aiohttp has no public way to write the headers of a stream with its first bytes.
        response._send_headers_immediately = byte_count > MIN_RUN_BYTES
        loop = asyncio.get_running_loop()
        watcher: asyncio.Handle | asyncio.Task[None]

        def start_watcher() -> None:
            nonlocal watcher
            watcher = asyncio.create_task(self._abort_when_refused(request, index_digest))

        # Most streams end before the first check, and then need no task.
        watcher = loop.call_later(TOKEN_CHECK_INTERVAL_S, start_watcher)
        try:
            async with asyncio.timeout(2 * STREAM_TIMEOUT_S) as timeout, aclosing(stream):

                async def write(data: Bytes) -> None:
                    await response.write(data)
                    if "start" in request.match_info:
                        SENT_BYTES.inc(len(data))
                    # Moving a timer costs as much as a small write.
                    if (timeout.when() or 0) < loop.time() + STREAM_TIMEOUT_S:
                        timeout.reschedule(loop.time() + 2 * STREAM_TIMEOUT_S)

                # Another relay must be able to get the status of an upstream's refusal.
                if not _is_relayed(request):
                    await response.prepare(request)
                async for data in stream:
                    await response.prepare(request)
                    await self._send_body(write, data, priority)
        except (RollexError, OSError) as error:
            if isinstance(error, ShareExceededError) and not response.prepared:
                raise
            # The body is shorter than its Content-Length, so no cache stores it.
            logger.debug("stream of %s ended early: %r", request.path, error)
            if request.transport is not None:
                request.transport.abort()
        finally:
            watcher.cancel()
        return response

    async def _abort_when_refused(self, request: web.Request, index_digest: bytes) -> None:
        while True:
            try:
                await self._check_token(get_token(request), index_digest)
            except RefusedError:
                break
            except RollexError as error:
                logger.debug("stream of %s continues without a check: %r", request.path, error)
            await asyncio.sleep(TOKEN_CHECK_INTERVAL_S)
        if request.transport is not None:
            request.transport.abort()


async def _stream_body(body: bytes) -> AsyncGenerator[Bytes, None]:
    yield body


def _is_relayed(request: web.Request) -> bool:
    return any(RELAY_VIA_PREFIX in via for via in request.headers.getall("Via", ()))


def get_token(request: web.Request) -> str:
    return request.headers.get("Authorization", "").removeprefix("Bearer ")
