"""A link of limited bandwidth, as TCP proxies on loopback."""

import asyncio
import contextlib

from rollex.transport.addresses import parse_address


class SlowLink:
    """All connections share `bytes_per_s` equally, and `byte_count` totals both directions."""

    def __init__(self, bytes_per_s):
        self.bytes_per_s = bytes_per_s
        self.byte_count = 0
        self._lock = asyncio.Lock()
        self._servers, self._tasks = [], []

    async def open_proxy(self, address):
        """Return an address that forwards to `address`."""

        def accept_client(reader, writer):
            self._tasks.append(asyncio.create_task(self._serve_client(address, reader, writer)))

        server = await asyncio.start_server(accept_client, "127.0.0.1", 0)
        self._servers.append(server)
        return f"127.0.0.1:{server.sockets[0].getsockname()[1]}"

    async def aclose(self):
        for server in self._servers:
            server.close()
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    async def _serve_client(self, address, reader, writer):
        with contextlib.closing(writer), contextlib.suppress(ConnectionError):
            server_reader, server_writer = await asyncio.open_connection(*parse_address(address))
            await asyncio.gather(
                self._forward_bytes(reader, server_writer),
                self._forward_bytes(server_reader, writer),
            )

    async def _forward_bytes(self, reader, writer):
        with contextlib.closing(writer), contextlib.suppress(ConnectionError):
            while data := await reader.read(8192):
                async with self._lock:
                    await asyncio.sleep(len(data) / self.bytes_per_s)
                self.byte_count += len(data)
                if writer.is_closing():
                    return
                writer.write(data)
