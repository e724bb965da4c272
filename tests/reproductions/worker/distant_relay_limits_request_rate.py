"""A relay answers at most 100 requests for each round trip to its upstream, even from its cache.

That round trip takes 0.2 s, and 600 readers each request a cached file 32 times, as for a delta.
With --control there is no latency. RELAY_ROLLEX selects another `rollex` program for the relay.
"""

import asyncio
import os
import sys
import threading
import time
from pathlib import Path

import distant_relay_delays_first_snapshot as proxy

from rollex.protocol.queries import GetRun

sys.path.append(str(Path(__file__).resolve().parents[1] / "storage"))
from storage_harness import HOST, IS_CONTROL, ROLLEX_PATH, run_scenario, wait_until

READER_COUNT, PIECE_COUNT, MAX_DURATION_S = 600, 32, 30


async def run_test(cluster):
    async def fetch_repeatedly(worker, count):
        headers = {"Authorization": f"Bearer {worker.download_token}"}
        for _ in range(count):
            async with cluster.http_session.get(url, headers=headers) as response:
                response.raise_for_status()
                await response.read()

    await cluster.start_cluster()
    proxy_port, relay_port = (int(os.environ["PORT_BASE"]) + offset for offset in (30, 31))
    server = proxy.run_proxy(proxy_port, cluster.ports["gateway"])
    threading.Thread(target=asyncio.run, args=(server,), daemon=True).start()
    flags = ["--upstream", f"http://{HOST}:{proxy_port}", "--listen", f"{HOST}:{relay_port}"]
    cluster.spawn_process("relay", [os.environ.get("RELAY_ROLLEX", ROLLEX_PATH), "relay", *flags])
    cluster.start_trainer(step_s=30)
    cluster.start_workers(READER_COUNT, 1, generation_s=300)
    await wait_until(lambda: all(hasattr(w, "download_token") for w in cluster.workers), "tokens")
    await cluster.stop_workers()
    digest = (await cluster.clients.ledger.query(GetRun())).manifest.artifacts[0].file.index_digest
    url = f"http://{HOST}:{relay_port}/v1/weights/{digest.hex()}/chunks/0-1"
    await fetch_repeatedly(cluster.workers[0], 1)
    if not IS_CONTROL:
        proxy.ROUND_TRIP_S = 0.2
        proxy.has_latency.set()
    started_at = time.monotonic()
    await asyncio.gather(*(fetch_repeatedly(worker, PIECE_COUNT) for worker in cluster.workers))
    duration_s = time.monotonic() - started_at
    print(f"{duration_s:.0f} s, {READER_COUNT * PIECE_COUNT / duration_s:.0f} requests a second")
    return duration_s > MAX_DURATION_S


run_scenario(run_test)
