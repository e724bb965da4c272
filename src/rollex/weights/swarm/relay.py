"""A relay: a cache between gateways and workers that holds no credentials and needs no trust.

It asks its upstream whether a worker's token is valid, and fetches with that token.
"""

import asyncio
import contextlib
import logging
import math
import random
import re
import secrets
import time
from collections.abc import AsyncGenerator, Awaitable, Callable, Iterable, Sequence
from contextvars import ContextVar
from functools import partial
from http import HTTPStatus
from ssl import SSLContext
from typing import Any, TypeVar

from aiohttp import web
from msgspec import Struct

from rollex.protocol.errors import RefusedError, RollexError, UnavailableError
from rollex.protocol.swarm import Priority
from rollex.weights.cache.chunks import ChunkCache
from rollex.weights.cache.sources import ChunkSource
from rollex.weights.format.index import FileIndex
from rollex.weights.parallel import Bytes
from rollex.weights.swarm.http_source import HttpSource
from rollex.weights.swarm.pacing import Pacer
from rollex.weights.swarm.server import (
    ACCESS_LIFETIME_S,
    LISTED_PARAMETER,
    MAX_STREAMS_PER_PROCESS,
    RELAY_VIA_PREFIX,
    ChunkServer,
)
from rollex.weights.swarm.transport import HttpTransport, ShareExceededError

logger = logging.getLogger(__name__)

T = TypeVar("T")

# A call that is cancelled after this long demotes its upstream. Workers time out after 5 s.
SLOW_UPSTREAM_DURATION_S = 2.0
_MAX_LISTED_FILES = 1024
# The token of the request being served. A fetch inherits that of the request that began it.
_token = ContextVar("token", default="")
# The relays that the request being served has passed (RFC 9110, section 7.6.3).
_via = ContextVar("via", default="")
_VIA_ENTRY = re.compile(re.escape(RELAY_VIA_PREFIX) + "[0-9a-f]{16}")
_MAX_HOP_COUNT = 32


class RelayOptions(Struct, frozen=True, kw_only=True):
    # Gateways or other relays.
    upstream_urls: Sequence[str]
    cache_bytes: int
    egress_bytes_per_s: float | None = None
    # Authenticates the upstreams. None: the system's authorities.
    upstream_ssl: SSLContext | None = None


class FailoverSource(ChunkSource):
    """Uses one source until it fails, then the next. A call tries each source once."""

    def __init__(self, sources: Iterable[HttpSource]) -> None:
        self._sources = list(sources)

    async def check_token(self, token: str, index_digest: bytes) -> bool:
        """Raise `RefusedError` if `token` is invalid. Return whether the run lists the file."""
        path, max_bytes = f"{index_digest.hex()}/access?{LISTED_PARAMETER}", len(LISTED_PARAMETER)
        body = await self._call_any(
            lambda source: source.fetch_body(path, max_bytes, token), SLOW_UPSTREAM_DURATION_S
        )
        return bool(body)

    async def fetch_index(self, index_digest: bytes) -> FileIndex:
        return await self._call_any(lambda source: source.fetch_index(index_digest))

    async def stream_chunks(
        self, index_digest: bytes, index: FileIndex, chunks: range, priority: Priority
    ) -> AsyncGenerator[Bytes, None]:
        sources = list(self._sources)
        while True:
            source, received_at = sources[0], -math.inf
            stream = source.stream_chunks(index_digest, index, chunks, priority)
            try:
                async with contextlib.aclosing(stream):
                    async for data in stream:
                        chunks = chunks[index.count_chunks(len(data)) :]
                        yield data
                        received_at = time.monotonic()
                return
            except RollexError as error:
                if not chunks:
                    return
                # A relay can give the reason for a broken stream only to the next request.
                has_just_sent = time.monotonic() - received_at < SLOW_UPSTREAM_DURATION_S
                if has_just_sent and isinstance(error, UnavailableError):
                    continue
                if len(sources) == 1 or isinstance(error, ShareExceededError):
                    raise
                self._demote_source(sources.pop(0), error)

    async def _call_any(
        self, call: Callable[[HttpSource], Awaitable[T]], timeout_s: float | None = None
    ) -> T:
        """`timeout_s` applies to each source while another is left, or one has refused."""
        *others, last = self._sources
        refusal = None
        for source in others:
            started_at = time.monotonic()
            try:
                return await _call_within(call(source), timeout_s)
            except asyncio.CancelledError:
                if (duration_s := time.monotonic() - started_at) >= SLOW_UPSTREAM_DURATION_S:
                    self._demote_source(source, UnavailableError(f"no reply in {duration_s:.1f} s"))
                raise
            except ShareExceededError:
                raise
            except RefusedError as error:
                # That is an answer, but a gateway of another cell or run may give another.
                refusal = error
            except RollexError as error:
                self._demote_source(source, error)
        try:
            return await _call_within(call(last), timeout_s if refusal else None)
        except RollexError as error:
            raise refusal or error from None

    def _demote_source(self, source: HttpSource, error: RollexError) -> None:
        logger.info("trying the next upstream: %s", error)
        self._sources.remove(source)
        self._sources.append(source)


async def _call_within(call: Awaitable[T], timeout_s: float | None) -> T:
    try:
        return await asyncio.wait_for(call, timeout_s)
    except TimeoutError:
        raise UnavailableError(f"no reply in {timeout_s} s") from None


class RelayService:
    def __init__(self, options: RelayOptions) -> None:
        self._via_entry = f"{RELAY_VIA_PREFIX}{secrets.token_hex(8)}"
        self._transport = HttpTransport(
            ssl=options.upstream_ssl or True,
            get_headers=lambda: {"Via": _via.get() + self._via_entry},
        )
        # Shuffled, so that the relays of a fleet do not all read from its first gateway.
        urls = [url.rstrip("/") for url in options.upstream_urls]
        random.shuffle(urls)
        for url in urls:
            self._transport.add_gateway(url)
        # By token and index digest, whether the upstream lists the file.
        self._valid_requests: dict[tuple[str, bytes], bool] = {}
        # Oldest first.
        self._listed_digests: dict[bytes, None] = {}
        self._valid_until = 0.0
        self._upstreams = {
            url: HttpSource(self._transport, url, lambda _: _token.get()) for url in urls
        }
        self._upstream = FailoverSource(self._upstreams.values())
        self._cache = ChunkCache(self._upstream, options.cache_bytes)
        self._cache.listed_digests = self._listed_digests
        self._pacer = Pacer(options.egress_bytes_per_s)

    def create_routes(self) -> list[web.RouteDef]:
        server = ChunkServer(
            self._cache,
            self._pacer.send_bytes,
            self._check_token,
            MAX_STREAMS_PER_PROCESS,
            recheck_token=partial(self._check_token, uses_cache=False),
        )
        return [
            web.route(
                route.method, route.path, partial(self._refuse_cycle, route.handler), **route.kwargs
            )
            for route in server.create_routes()
        ]

    async def check_health(self, timeout_s: float) -> None:
        """Raise `UnavailableError` unless an upstream answers within `timeout_s`."""
        probes = (self._probe_upstream(url, timeout_s) for url in self._upstreams)
        failures = [failure for failure in await asyncio.gather(*probes) if failure]
        if len(failures) == len(self._upstreams):
            raise UnavailableError(f"no upstream answers: {'; '.join(failures)}")

    async def aclose(self) -> None:
        await self._cache.close()
        await self._transport.close()

    async def _refuse_cycle(self, handler: Any, request: web.Request) -> web.StreamResponse:
        via = "".join(f"{entry}, " for entry in request.headers.getall("Via", ()))
        if self._via_entry in via:
            return web.Response(status=HTTPStatus.LOOP_DETECTED)
        # Otherwise a client could make an upstream refuse the request, and so demote it.
        _via.set("".join(f"{entry}, " for entry in _VIA_ENTRY.findall(via)[-_MAX_HOP_COUNT:]))
        response: web.StreamResponse = await handler(request)
        return response

    async def _check_token(self, token: str, index_digest: bytes, uses_cache: bool = True) -> None:
        if time.monotonic() > self._valid_until:
            self._valid_until = time.monotonic() + ACCESS_LIFETIME_S
            self._valid_requests.clear()
        is_listed = self._valid_requests.get((token, index_digest))
        if is_listed is None or not uses_cache:
            is_listed = await self._upstream.check_token(token, index_digest)
            self._valid_requests[token, index_digest] = is_listed
        if is_listed:
            self._listed_digests[index_digest] = None
        else:
            self._listed_digests.pop(index_digest, None)
        if len(self._listed_digests) > _MAX_LISTED_FILES:
            del self._listed_digests[next(iter(self._listed_digests))]
        _token.set(token)

    async def _probe_upstream(self, url: str, timeout_s: float) -> str | None:
        """Return the failure, if any. The path has no route, so status 404 is expected."""
        try:
            with contextlib.suppress(RefusedError):
                async with asyncio.timeout(timeout_s):
                    await self._upstreams[url].fetch_body("ping", 0)
        except TimeoutError:
            return f"{url} did not answer within {timeout_s:g} s"
        except RollexError as error:
            return str(error)
        return None
