"""A trainer restarts during a slow `rollex run add-set`, which then commits deleted chunks.

After a put of over 240 s, each chunk is staged separately, and the command names all of them with
the receipts of the last. A new session releases the earlier ones. This takes about six minutes.
The operator's links to the stores are cut for 245 s, or with --slow-link carry 40 kB/s each.
With --control, the trainer restarts only after the command.
"""

import asyncio
import contextlib
import json
import os
import socket
import sys
import time
from functools import partial
from pathlib import Path

from storage_harness import (
    HOST,
    IS_CONTROL,
    ROLLEX_PATH,
    STORES,
    log_message,
    run_scenario,
    wait_until,
)

from rollex.protocol.queries import GetStatus

IS_LINK_SLOW = "--slow-link" in sys.argv
OUTAGE_S, SLOW_BYTES_PER_S, BYTES_PER_S = 245, 40_000, 1_000_000
TRAINER_PATH = Path(__file__).resolve().parents[1] / "operator" / "trainer.py"


class StoreProxy:
    def __init__(self):
        self.bytes_per_s = SLOW_BYTES_PER_S if IS_LINK_SLOW else BYTES_PER_S
        self.sent_bytes, self.outage_ends_at = 0, 0.0

    async def forward_bytes(self, reader, writer, is_upload):
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while data := await reader.read(8192):
                if is_upload:
                    self.sent_bytes += len(data)
                    await asyncio.sleep(len(data) / self.bytes_per_s)
                if self.sent_bytes > 10**6 and not (IS_LINK_SLOW or self.outage_ends_at):
                    self.outage_ends_at = time.monotonic() + OUTAGE_S
                if time.monotonic() < self.outage_ends_at:
                    return
                writer.write(data)
                await writer.drain()

    async def handle_connection(self, port, reader, writer):
        store_reader, store_writer = await asyncio.open_connection(HOST, port)
        await asyncio.gather(
            self.forward_bytes(reader, store_writer, True),
            self.forward_bytes(store_reader, writer, False),
        )


async def start_proxy(cluster):
    proxy, config = StoreProxy(), cluster.get_config_path("operator").read_text()
    for port in map(cluster.ports.get, STORES):
        handler = partial(proxy.handle_connection, port)
        server = await asyncio.start_server(handler, HOST, port + 20, limit=8192)
        server.sockets[0].setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16384)
        cluster.exit_stack.callback(server.close)
        config = config.replace(f"{HOST}:{port}", f"{HOST}:{port + 20}")
    cluster.get_config_path("remote").write_text(config)
    return proxy


async def run_test(cluster):
    async def get_pinned_bytes():
        return (await cluster.clients.ledger.query(GetStatus())).pinned_bytes

    async def has_staged_chunks():
        return upload.done() or await get_pinned_bytes() > initial_bytes + 200_000

    async def restart_trainer():
        await cluster.kill_processes("trainer")
        options = {"until_version": 10**6, "config_path": str(cluster.get_config_path("trainer"))}
        cluster.spawn_process("trainer", [sys.executable, TRAINER_PATH, json.dumps(options)])

    await cluster.start_cluster()
    await restart_trainer()
    await wait_until(lambda: cluster.read_trainer_events("session"), "session 1")
    proxy, initial_bytes = await start_proxy(cluster), await get_pinned_bytes()
    rows = ({"question": os.urandom(250).hex(), "answer": "#### 1"} for _ in range(20_000))
    (cluster.directory / "added.jsonl").write_text("\n".join(map(json.dumps, rows)))
    arguments = ["run", "add-set", "added", "math", "path=added.jsonl"]
    upload = asyncio.create_task(cluster.run_command(*arguments, source="remote", timeout_s=600))
    await wait_until(has_staged_chunks, "staged chunks", 420)
    log_message(f"{await get_pinned_bytes() - initial_bytes} bytes are staged")
    if not IS_CONTROL:
        await restart_trainer()
        await wait_until(lambda: len(cluster.read_trainer_events("session")) == 2, "session 2")
    proxy.bytes_per_s = BYTES_PER_S
    log_message(f"add-set: {await upload}")
    await asyncio.sleep(3)
    backup = await cluster.run_command("backup", "create", "backup.tar", is_checked=False)
    log_message(f"backup exited with {backup.returncode}: {backup.stderr[-400:]}")
    await restart_trainer()
    flags = ["--data-dir=worker", "--name=worker", "--cores=1", "--no-peers", "--dedicated"]
    cluster.spawn_process("worker", [ROLLEX_PATH, "worker", f"--invite={cluster.invite}", *flags])
    await asyncio.sleep(30)
    log_message(f"version {cluster.get_published_version()} after 30 s with a worker")
    print((cluster.directory / "worker.log").read_text()[-500:], flush=True)
    await cluster.run_command(*arguments)
    retry = await cluster.run_command("backup", "create", "retry.tar", is_checked=False)
    log_message(f"after a repeated add-set, backup exited with {retry.returncode}")
    return backup.returncode != 0


run_scenario(run_test)
