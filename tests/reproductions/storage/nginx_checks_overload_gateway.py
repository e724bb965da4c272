"""The access checks of an nginx relay make its gateway disconnect workers.

3,000 readers each request a cached piece 32 times, as for one delta. With --control, nginx stores
each answer for 10 s, as in 0.5.0. The script needs `nginx`.
"""

import asyncio
import os
import re
import time
from collections import Counter
from pathlib import Path

import psutil
from storage_harness import HOST, IS_CONTROL, run_scenario

from rollex.protocol.queries import GetRun

WORKER_COUNT, READER_COUNT, PIECE_COUNT = 150, 3000, 32
CONFIG_PATH = Path(__file__).resolve().parents[3] / "deploy/nginx-relay.conf"
CACHE_DIRECTIVES = """proxy_cache rollex; proxy_cache_key "$rollex_file $http_authorization";
proxy_ignore_headers Cache-Control; proxy_cache_valid 200 10s;"""


def start_nginx(cluster, port):
    text = CONFIG_PATH.read_text().replace("/var/lib/nginx", str(cluster.directory))
    text = text.replace("192.0.2.1:7443", f"{HOST}:{cluster.ports['gateway']}")
    text = text.replace("listen 7490", f"listen {HOST}:{port} backlog=4096")
    text = text.replace("https://", "http://")
    text = text.replace("internal;", "internal;" + CACHE_DIRECTIVES * IS_CONTROL)
    (path := cluster.directory / "nginx.conf").write_text(
        "daemon off; master_process off; pid nginx.pid; events { worker_connections 16384; }\n"
        f"http {{ access_log off;\n{text}}}"
    )
    cluster.spawn_process("nginx", ["nginx", "-e", "stderr", "-p", cluster.directory, "-c", path])


async def run_test(cluster):
    async def fetch_pieces(token, count):
        reader, writer = await asyncio.open_connection(HOST, port)
        for _ in range(count):
            sent_at = time.monotonic()
            writer.write(f"{request_line}Host: a\r\nAuthorization: Bearer {token}\r\n\r\n".encode())
            head = await reader.readuntil(b"\r\n\r\n")
            await reader.readexactly(int(re.search(rb"Content-Length: (\d+)", head)[1]))
            counts[head[9:12].decode()] += 1
            counts["over 5 s"] += time.monotonic() - sent_at > 5
            if b"Connection: close" in head:
                break
        writer.close()

    await cluster.start_cluster({"min_batch_samples": 100, "max_batch_samples": 2000})
    start_nginx(cluster, port := int(os.environ["PORT_BASE"]) + 30)
    cluster.start_trainer(step_s=30)
    cluster.start_workers(WORKER_COUNT, 1, generation_s=4)
    await cluster.wait_for_acknowledgements(2 * WORKER_COUNT)
    digest = (await cluster.clients.ledger.query(GetRun())).manifest.artifacts[0].file.index_digest
    request_line, counts = f"GET /v1/weights/{digest.hex()}/chunks/0-1 HTTP/1.1\r\n", Counter()
    tokens = [worker.download_token for worker in cluster.workers] * (READER_COUNT // WORKER_COUNT)
    await fetch_pieces(tokens[0], 1)
    gateway = psutil.Process(cluster.processes["gateway"].pid)
    for _ in range(2):
        started_at, initial_s = time.monotonic(), sum(gateway.cpu_times()[:2])
        await asyncio.gather(*(fetch_pieces(token, PIECE_COUNT) for token in tokens))
        cpu_s = sum(gateway.cpu_times()[:2]) - initial_s
        print(f"{time.monotonic() - started_at:.0f} s; gateway CPU time {cpu_s:.1f} s; {counts}")
        await asyncio.sleep(5)
    log = (cluster.directory / "gateway.log").read_text()
    print(*(warnings := re.findall(r"overloaded: .* workers", log)), sep="\n")
    return bool(warnings or counts["over 5 s"])


run_scenario(run_test)
