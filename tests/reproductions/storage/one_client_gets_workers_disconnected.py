"""One client without a token makes a gateway disconnect the workers of other addresses.

For 30 s, the client pipelines access checks on 2,000 connections from one address.
With --pings, it sends WebSocket pings on 6,000 instead. With --control, it has 64 connections.
"""

import asyncio
import contextlib
import re
import sys
import time

from storage_harness import HOST, IS_CONTROL, run_scenario

from rollex.protocol.messages import SESSION_PATH

IS_PING = "--pings" in sys.argv
WORKER_COUNT, CONNECTION_COUNT = 150, 64 if IS_CONTROL else 6000 if IS_PING else 2000
ACCESS_CHECK = f"GET /v1/weights/{'0' * 64}/access HTTP/1.1\r\nHost: a\r\n\r\n".encode()
UPGRADE = (
    f"GET {SESSION_PATH} HTTP/1.1\r\nHost: a\r\nUpgrade: websocket\r\nConnection: upgrade\r\n"
    f"Sec-WebSocket-Key: {'A' * 22}==\r\nSec-WebSocket-Version: 13\r\n\r\n"
).encode()
REQUEST = b"\x89\x80\0\0\0\0" * 100 if IS_PING else ACCESS_CHECK * 10


async def send_requests(port, deadline):
    request_count = 0
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError, EOFError), contextlib.ExitStack() as stack:
            async with asyncio.timeout(deadline - time.monotonic()):
                reader, writer = await asyncio.open_connection(
                    HOST, port, local_addr=("127.0.0.2", 0)
                )
                stack.callback(writer.close)
                writer.write(UPGRADE if IS_PING else ACCESS_CHECK)
                await reader.readuntil(b"\r\n\r\n")
                while True:
                    writer.write(REQUEST)
                    request_count += 1
                    for _ in range(10):
                        await (reader.readexactly(20) if IS_PING else reader.readuntil(b"\r\n\r\n"))
    return request_count


async def run_test(cluster):
    async def observe_gateway(label, interval_count):
        for _ in range(interval_count):
            initial_count = len(cluster.acknowledgements)
            await asyncio.sleep(5)
            count = len(cluster.acknowledgements) - initial_count
            open_count = sum(hasattr(w, "socket") and not w.socket.closed for w in cluster.workers)
            print(f"{label}: {open_count} workers, {count / 5:.0f} acknowledgements a second")

    await cluster.start_cluster({"min_batch_samples": 100, "max_batch_samples": 2000})
    cluster.start_trainer(step_s=5)
    cluster.start_workers(WORKER_COUNT, 1, generation_s=4)
    await cluster.wait_for_acknowledgements(WORKER_COUNT)
    await observe_gateway("before", 2)
    port, deadline = cluster.ports["gateway"], time.monotonic() + 30
    clients = asyncio.gather(*(send_requests(port, deadline) for _ in range(CONNECTION_COUNT)))
    await observe_gateway("during", 6)
    print(f"the client sent {sum(await clients) * len(REQUEST) * 8 / 30e6:.1f} Mbit/s")
    await observe_gateway("after", 6)
    log = (cluster.directory / "gateway.log").read_text()
    print(*(warnings := re.findall(r"overloaded: .* workers", log)), sep="\n")
    return bool(warnings)


run_scenario(run_test)
