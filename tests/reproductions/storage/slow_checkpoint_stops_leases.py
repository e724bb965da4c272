"""A checkpoint's staged chunks count on top of the space that is reserved for them.

The trainer reaches the stores through a slow link, so its upload is staged after 30 s.
With --control, the link is fast.
"""

import asyncio
import time
from functools import partial

from storage_harness import HOST, IS_CONTROL, STORES, run_scenario, wait_until

from rollex.protocol.messages import WaitReason

LIMIT_MB, CHECKPOINT_BYTES, UPLOAD_S = 200, 70 * 10**6, 40


async def run_test(cluster):
    async def forward_bytes(reader, writer):
        while data := await reader.read(2**16):
            if not IS_CONTROL and cluster.get_published_version() >= 1:
                await asyncio.sleep(len(data) * UPLOAD_S / CHECKPOINT_BYTES)
            writer.write(data)
        writer.close()

    async def serve_client(port, reader, writer):
        store_reader, store_writer = await asyncio.open_connection(HOST, port)
        directions = forward_bytes(reader, store_writer), forward_bytes(store_reader, writer)
        await asyncio.gather(*directions, return_exceptions=True)

    await cluster.start_cluster({"retention.disk_limit_mb": LIMIT_MB, "max_batch_samples": 4096})
    config_path = cluster.get_config_path("trainer")
    for port in (cluster.ports[name] for name in STORES):
        server = await asyncio.start_server(partial(serve_client, port), HOST, port + 17)
        cluster.exit_stack.callback(server.close)
        config_path.write_text(config_path.read_text().replace(f":{port}", f":{port + 17}"))
    cluster.start_trainer(checkpoint_bytes=CHECKPOINT_BYTES)
    await wait_until(lambda: cluster.read_trainer_events("session"), "the session")
    cluster.start_workers(2, 8, generation_s=1)
    await wait_until(lambda: cluster.get_published_version() >= 1, "version 1")
    await asyncio.sleep(3)
    stopped_s, deadline = 0.0, time.monotonic() + 3 * UPLOAD_S
    while cluster.get_published_version() < 2 and time.monotonic() < deadline:
        await asyncio.sleep(0.1)
        stopped_s += 0.1 * any(w.wait_reason is WaitReason.DISK_FULL for w in cluster.workers)
    print(f"disk_limit_mb stopped leases for {stopped_s:.0f} s during step 1")
    return stopped_s > 0


run_scenario(run_test)
