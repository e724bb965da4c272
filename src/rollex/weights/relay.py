"""A relay: a cache between gateways and workers that holds no credentials and needs no trust."""

import contextlib
import logging
import random
from collections.abc import AsyncGenerator, AsyncIterator, Sequence
from ssl import SSLContext

from aiohttp import web
from msgspec import Struct

from rollex.protocol.errors import RollexError
from rollex.protocol.swarm import Priority
from rollex.weights.cache import ChunkCache
from rollex.weights.http_source import HttpSource
from rollex.weights.index import FileIndex
from rollex.weights.pacing import Pacer
from rollex.weights.parallel import Bytes
from rollex.weights.server import MAX_STREAMS_PER_PROCESS, ChunkServer
from rollex.weights.sources import ChunkSource
from rollex.weights.transport import HttpTransport

logger = logging.getLogger(__name__)


class RelayOptions(Struct, frozen=True, kw_only=True):
    # Gateways or other relays.
    upstream_urls: Sequence[str]
    cache_bytes: int
    egress_bytes_per_s: float | None = None
    # Authenticates the upstreams. None: the system's authorities.
    upstream_ssl: SSLContext | None = None


class FailoverSource(ChunkSource):
    """Uses one source until it fails, then the next. A call tries each source once."""

    def __init__(self, sources: Sequence[ChunkSource]) -> None:
        self._sources = list(sources)

    async def fetch_index(self, index_digest: bytes) -> FileIndex:
        *others, last = self._sources
        for source in others:
            try:
                return await source.fetch_index(index_digest)
            except RollexError as error:
                self._demote_source(source, error)
        return await last.fetch_index(index_digest)

    async def stream_chunks(
        self, index_digest: bytes, index: FileIndex, chunks: range, priority: Priority
    ) -> AsyncGenerator[Bytes, None]:
        sources = list(self._sources)
        for source in sources:
            stream = source.stream_chunks(index_digest, index, chunks, priority)
            try:
                async with contextlib.aclosing(stream):
                    async for data in stream:
                        chunks = chunks[index.count_chunks(len(data)) :]
                        yield data
                return
            except RollexError as error:
                if not chunks:
                    return
                if source is sources[-1]:
                    raise
                self._demote_source(source, error)

    def _demote_source(self, source: ChunkSource, error: RollexError) -> None:
        logger.info("trying the next upstream: %s", error)
        self._sources.remove(source)
        self._sources.append(source)


@contextlib.asynccontextmanager
async def open_relay(options: RelayOptions) -> AsyncIterator[list[web.RouteDef]]:
    """Yield the routes of a relay, for the caller to serve."""
    transport = HttpTransport(ssl=options.upstream_ssl or True)
    # Shuffled, so that the relays of a fleet do not all read from its first gateway.
    urls = [url.rstrip("/") for url in options.upstream_urls]
    random.shuffle(urls)
    for url in urls:
        transport.add_gateway(url)
    upstream = FailoverSource([HttpSource(transport, url) for url in urls])
    cache = ChunkCache(upstream, options.cache_bytes)
    pacer = Pacer(options.egress_bytes_per_s)
    try:
        yield ChunkServer(cache, pacer.send_bytes, MAX_STREAMS_PER_PROCESS).create_routes()
    finally:
        await cache.close()
        await transport.close()
