"""Workers on 1 Mbit/s links report a healthy relay as failed, and starve on the gateway's egress.

A TCP proxy limits each connection to the relay to 1 Mbit/s, which is enough for one version per
step. The gateway has 2 Mbit/s for weights. --control limits each connection to 4 Mbit/s instead.
"""

import socket
import threading
import time
from contextlib import suppress

from worker_harness import (
    HOST,
    IS_CONTROL,
    ROLLEX_PATH,
    SYNTHETIC_RUN_SETTINGS,
    run_scenario,
    wait_until,
)

LINK_BYTES_PER_S = 500_000 if IS_CONTROL else 125_000
WORKER_COUNT = 6
STEP_S = 15
OBSERVATION_S = 180


def copy_stream(source, target, bytes_per_s):
    due_at = 0.0
    with suppress(OSError):
        while data := source.recv(8192):
            due_at = max(due_at, time.monotonic() - 0.05) + len(data) / bytes_per_s
            time.sleep(max(0, due_at - time.monotonic()))
            target.sendall(data)
    for each in (source, target):
        with suppress(OSError):
            each.shutdown(socket.SHUT_RDWR)


def run_proxy(listener, target_port):
    while True:
        client, _ = listener.accept()
        with suppress(OSError):
            server = socket.create_connection((HOST, target_port))
            for each in (client, server):
                each.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            for arguments in ((client, server, 1e9), (server, client, LINK_BYTES_PER_S)):
                threading.Thread(target=copy_stream, args=arguments, daemon=True).start()


def check_slow_links(cluster):
    proxy_port, relay_port = cluster.base_port + 9, cluster.base_port + 10
    listener = socket.create_server((HOST, proxy_port))
    threading.Thread(target=run_proxy, args=(listener, relay_port), daemon=True).start()
    settings = {
        "gateway.relays": [{"url": f"http://{HOST}:{proxy_port}", "egress_mbit_s": 1000}],
        "gateway.weight_egress_mbit_s": 2,
    }
    cluster.start_servers(SYNTHETIC_RUN_SETTINGS | settings)
    relay_flags = ["--upstream", cluster.gateway_urls[0], "--listen", f"{HOST}:{relay_port}"]
    cluster.start_process("relay", [ROLLEX_PATH, "relay", *relay_flags])
    # Each delta has about 1.5 MB.
    cluster.start_trainer(model_bytes=2_000_000, changed_share=3, step_s=STEP_S)
    flags = ["--invite", cluster.create_invite(), "--no-peers", "--dedicated", "--cores", 1]
    names = [f"worker-{index}" for index in range(WORKER_COUNT)]
    for name in names:
        cluster.start_worker(name, *flags)
    wait_until(lambda: cluster.get_published_version() >= 0, "version 0")
    for _ in range(OBSERVATION_S // STEP_S):
        time.sleep(STEP_S)
        versions = [cluster.read_worker_status(name).get("installed_version") for name in names]
        published_version = cluster.get_published_version()
        print(f"published {published_version}, installed {versions}", flush=True)
    sizes = {path.stat().st_size for path in cluster.directory.glob("worker-*/weights/*")}
    failure_count = sum(cluster.read_log(name).count("failed: TimeoutError") for name in names)
    stale_count = sum(version is None or published_version - version > 4 for version in versions)
    print(f"file sizes: {min(sizes)} to {max(sizes)}")
    print("expected: no relay failure, and every worker within max_lag 4")
    print(f"got: {failure_count} relay failures; {stale_count} of {WORKER_COUNT} workers are stale")
    return stale_count > 0


run_scenario(check_slow_links)
