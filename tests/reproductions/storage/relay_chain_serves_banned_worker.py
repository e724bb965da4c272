"""Two relays in a chain serve a banned worker for about 19 s instead of 11 s.

The second renews its permission from the first one's cache. With --control there is one relay.
"""

import asyncio
import contextlib
import os
import time

import aiohttp
from storage_harness import HOST, IS_CONTROL, ROLLEX_PATH, run_scenario, wait_until

from rollex.protocol.queries import GetRun

MAX_DURATION_S = 13


async def run_test(cluster):
    async def is_served(relay_url):
        url = f"{relay_url}/v1/weights/{digest.hex()}/chunks/0-1"
        headers = {"Authorization": f"Bearer {worker.download_token}"}
        async with cluster.http_session.get(url, headers=headers) as response:
            await response.read()
            if response.status != 403:
                response.raise_for_status()
            return response.ok

    async def is_chain_ready():
        with contextlib.suppress(aiohttp.ClientError):
            return await is_served(urls[-1])

    await cluster.start_cluster()
    urls = [f"http://{HOST}:{cluster.ports['gateway']}"]
    for index in range(1 if IS_CONTROL else 2):
        address = f"{HOST}:{int(os.environ['PORT_BASE']) + 30 + index}"
        command = [ROLLEX_PATH, "relay", "--upstream", urls[-1], "--listen", address]
        cluster.spawn_process(f"relay-{index}", command)
        urls.append(f"http://{address}")
    cluster.start_trainer(step_s=30)
    cluster.start_workers(1, 1, generation_s=300)
    [worker] = cluster.workers
    await wait_until(lambda: hasattr(worker, "download_token"), "a token")
    await cluster.stop_workers()
    digest = (await cluster.clients.ledger.query(GetRun())).manifest.artifacts[0].file.index_digest
    await wait_until(is_chain_ready, "the relays")
    # The file stays cached, and the permissions expire.
    await asyncio.sleep(11)
    assert await is_served(urls[1])
    checked_at = time.monotonic()
    await cluster.run_command("ban", "add", "0", "--reason=abuse")
    banned_at = time.monotonic()
    await asyncio.sleep(checked_at + 9 - banned_at)
    while await is_served(urls[-1]) and time.monotonic() < banned_at + 30:
        await asyncio.sleep(0.2)
    duration_s = time.monotonic() - banned_at
    print(f"served for {duration_s:.1f} s after the ban")
    return duration_s > MAX_DURATION_S


run_scenario(run_test)
