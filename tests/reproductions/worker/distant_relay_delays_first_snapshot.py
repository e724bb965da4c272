"""A new worker's snapshot takes one round trip between relay and gateway for each piece.

Once a first worker has filled the relay's cache, a TCP proxy gives that link a round trip of 0.1 s.
With --control it has no latency. RELAY_ROLLEX selects another `rollex` program for the relay.
"""

import asyncio
import contextlib
import os
import threading
import time

from worker_harness import (
    HOST,
    IS_CONTROL,
    ROLLEX_PATH,
    SYNTHETIC_RUN_SETTINGS,
    run_scenario,
    wait_until,
)

ROUND_TRIP_S = 0.1
MODEL_BYTES, MAX_DOWNLOAD_S = 64_000_000, 20
has_latency = threading.Event()


async def copy_with_latency(reader, writer):
    queue = asyncio.Queue()

    async def write_when_due():
        while item := await queue.get():
            await asyncio.sleep(item[0] - time.monotonic())
            writer.write(item[1])
        writer.close()

    task = asyncio.create_task(write_when_due())
    with contextlib.suppress(OSError):
        while data := await reader.read(2**20):
            queue.put_nowait((time.monotonic() + has_latency.is_set() * ROUND_TRIP_S / 2, data))
    queue.put_nowait(None)
    await task


async def run_proxy(port, target_port):
    async def handle_connection(reader, writer):
        with contextlib.suppress(OSError):
            target_reader, target_writer = await asyncio.open_connection(HOST, target_port)
            await asyncio.gather(
                copy_with_latency(reader, target_writer), copy_with_latency(target_reader, writer)
            )

    await (await asyncio.start_server(handle_connection, HOST, port)).serve_forever()


def measure_download_s(cluster, name, flags):
    def is_installed():
        return cluster.read_worker_status(name).get("installed_version") is not None

    cluster.start_worker(name, *flags)
    wait_until(lambda: [*cluster.directory.glob(f"{name}/weights/*")], "the download's start")
    started_at = time.monotonic()
    wait_until(is_installed, "the snapshot", 240)
    return time.monotonic() - started_at


def check_first_snapshot(cluster):
    proxy_port, relay_port = cluster.base_port + 9, cluster.base_port + 10
    settings = {
        "gateway.relays": [{"url": f"http://{HOST}:{relay_port}", "egress_mbit_s": 9000}],
    }
    cluster.start_servers(SYNTHETIC_RUN_SETTINGS | settings)
    proxy = run_proxy(proxy_port, cluster.gateway_ports[0])
    threading.Thread(target=asyncio.run, args=(proxy,), daemon=True).start()
    flags = ["--upstream", f"http://{HOST}:{proxy_port}", "--listen", f"{HOST}:{relay_port}"]
    cluster.start_process("relay", [os.environ.get("RELAY_ROLLEX", ROLLEX_PATH), "relay", *flags])
    cluster.start_trainer(model_bytes=MODEL_BYTES, step_s=600)
    flags = ["--invite", cluster.create_invite(), "--no-peers", "--dedicated", "--cores", 1]
    wait_until(lambda: cluster.get_published_version() >= 0, "version 0")
    measure_download_s(cluster, "first", flags)
    cluster.kill_process("first")
    if not IS_CONTROL:
        has_latency.set()
    duration_s = measure_download_s(cluster, "second", flags)
    print(f"the snapshot took {duration_s:.0f} s; expected at most {MAX_DOWNLOAD_S} s")
    return duration_s > MAX_DOWNLOAD_S


if __name__ == "__main__":
    run_scenario(check_first_snapshot)
