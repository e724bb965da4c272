"""Lets the processes of one gateway read each step delta from the ledger once.

The first process to bind a Unix socket serves its cache to the others. They check every chunk, and
read from the ledger while that process fails.
"""

import asyncio
import contextlib
import logging
import os
import socket
import struct
import time
from collections.abc import AsyncGenerator, Container
from contextlib import aclosing

from rollex.protocol.errors import CorruptDataError, RollexError
from rollex.protocol.swarm import Priority
from rollex.weights.cache.sources import MAX_BLOB_BATCH_BYTES, ChunkSource
from rollex.weights.format.index import FileIndex
from rollex.weights.parallel import Bytes

logger = logging.getLogger(__name__)

READ_TIMEOUT_S = 2.0
# After a timeout, so that a paused process delays one read and not each.
_RETRY_DELAY_S = 30.0
# The index digest, and the first and the last chunk + 1. The reply is their bytes.
_REQUEST = struct.Struct("<32sII")
_PEER_CREDENTIALS = struct.Struct("3i")


class SiblingSource(ChunkSource):
    """Set `cache` to the process's cache of this source before the first read."""

    cache: ChunkSource

    def __init__(self, ledger_source: ChunkSource, socket_name: str) -> None:
        self.shared_digests: Container[bytes] = ()
        self._ledger_source = ledger_source
        # An abstract address is released when its process ends.
        self._address = "\0" + socket_name
        self._server: asyncio.Server | None = None
        self._is_serving = False
        self._retry_at = 0.0

    async def fetch_index(self, index_digest: bytes) -> FileIndex:
        return await self._ledger_source.fetch_index(index_digest)

    async def stream_chunks(
        self, index_digest: bytes, index: FileIndex, chunks: range, priority: Priority
    ) -> AsyncGenerator[Bytes, None]:
        for run in index.split_chunks(chunks, MAX_BLOB_BATCH_BYTES):
            if (data := await self._read_from_sibling(index_digest, index, run)) is not None:
                yield data
                continue
            stream = self._ledger_source.stream_chunks(index_digest, index, run, priority)
            async with aclosing(stream):
                async for part in stream:
                    yield part

    def close(self) -> None:
        if self._server is not None:
            self._server.close()

    async def _read_from_sibling(
        self, index_digest: bytes, index: FileIndex, chunks: range
    ) -> bytes | None:
        if index_digest not in self.shared_digests or time.monotonic() < self._retry_at:
            return None
        if self._is_serving or await self._start_server():
            return None
        try:
            async with asyncio.timeout(READ_TIMEOUT_S):
                reader, writer = await asyncio.open_unix_connection(self._address)
                with contextlib.closing(writer):
                    writer.write(_REQUEST.pack(index_digest, chunks.start, chunks.stop))
                    data = await reader.readexactly(index.count_bytes(chunks))
            if index.find_valid(chunks, memoryview(data)) != chunks:
                raise CorruptDataError("a chunk does not match its digest")
        except (OSError, EOFError, CorruptDataError) as error:
            logger.info("reading weights from the ledger, not from another process: %r", error)
            self._retry_at = time.monotonic() + _RETRY_DELAY_S
            return None
        return data

    async def _start_server(self) -> bool:
        listener = socket.socket(socket.AF_UNIX)
        try:
            listener.bind(self._address)
            listener.listen()
        except OSError:
            listener.close()
            return False
        self._is_serving = True
        self._server = await asyncio.start_unix_server(self._serve_request, sock=listener)
        return True

    async def _serve_request(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError, EOFError, RollexError):
            # An abstract address has no permissions, and the weights are not for other users.
            credentials = writer.get_extra_info("socket").getsockopt(
                socket.SOL_SOCKET, socket.SO_PEERCRED, _PEER_CREDENTIALS.size
            )
            if _PEER_CREDENTIALS.unpack(credentials)[1] != os.getuid():
                return
            async with asyncio.timeout(READ_TIMEOUT_S):
                index_digest, start, stop = _REQUEST.unpack(await reader.readexactly(_REQUEST.size))
                index = await self.cache.fetch_index(index_digest)
                chunks = range(index.chunk_count)[start:stop]
                stream = self.cache.stream_chunks(index_digest, index, chunks, Priority.FORWARDED)
                async with aclosing(stream):
                    async for data in stream:
                        writer.write(data)
                        await writer.drain()
