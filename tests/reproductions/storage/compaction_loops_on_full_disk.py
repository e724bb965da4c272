"""Compaction copies the same blobs without end between recycled packs that are 91% full.

Each node has a tmpfs (needs `unshare`). The script uploads blobs with the ledger's client, and
another file then leaves 4.5% of the disk free. With --control, there is no such file.
"""

import asyncio
import os
import re
import shutil
import subprocess

from storage_harness import HOST, IS_CONTROL, enter_namespace, run_scenario, wait_until

from rollex.cluster.config.schema import load_config
from rollex.cluster.monitoring import load_admin_token
from rollex.protocol.commands import EndStaging, StageUploads

DISK_BYTES, BLOB_COUNT = 100 * 10**6, 16


async def run_test(cluster):
    async def stage_blobs(staging_id, size):
        for _ in range(BLOB_COUNT):
            upload = await cluster.clients.blobs.put_blobs([os.urandom(size)], is_bulk=True)
            await cluster.clients.ledger.submit(StageUploads(staging_id, [upload]))

    for path in (directories := [*map(cluster.get_node_directory, range(3))]):
        path.mkdir(parents=True)
        size_option = f"size={DISK_BYTES}"
        subprocess.run(["mount", "-t", "tmpfs", "-o", size_option, "tmpfs", path], check=True)
        cluster.exit_stack.callback(subprocess.run, ["umount", "--lazy", path])
    await cluster.start_cluster({"retention.disk_limit_mb": DISK_BYTES / 1e6})
    cluster.start_trainer()
    await wait_until(lambda: cluster.read_trainer_events("session"), "the session")
    await stage_blobs(1, 2_200_000)
    await cluster.clients.ledger.submit(EndStaging(1))
    await asyncio.sleep(3)
    await stage_blobs(2, 2_000_000)
    for path in [] if IS_CONTROL else directories:
        free_bytes = shutil.disk_usage(path).free
        (path / "padding").write_bytes(bytes(free_bytes - int(0.045 * DISK_BYTES)))
    await asyncio.sleep(10)
    url = f"http://{HOST}:{cluster.admin_ports['store-0']}/metrics"
    token = load_admin_token(load_config(cluster.get_config_path("operator")))
    headers = {"Authorization": f"Bearer {token}"}
    async with cluster.http_session.get(url, headers=headers) as response:
        match = re.search(r"\nrollex_store_compacted_bytes_total (\S+)", await response.text())
    print(f"store 0 compacted {float(match[1]) / 1e6:.0f} MB in 10 s without uploads")
    return float(match[1]) > DISK_BYTES


enter_namespace("--mount")
run_scenario(run_test)
