"""A node's files exceed `disk_limit_mb` if checkpoints take a large share of it.

The ledger must keep the limit, or refuse it with the size needed. $CHECKPOINT_MB and $LIMIT_MB
override the sizes. With --control, checkpoints are empty.
"""

import asyncio
import contextlib
import os
import time

from storage_harness import IS_CONTROL, HarnessError, run_scenario

LIMIT_MB = float(os.environ.get("LIMIT_MB", 100))
CHECKPOINT_MB = 0 if IS_CONTROL else float(os.environ.get("CHECKPOINT_MB", 42))
STEP_S = float(os.environ.get("STEP_S", 2))
DURATION_S, MIN_VERSION_COUNT = 40, 5


def measure_directory_mb(directory):
    # A recycled pack is renamed, and must count once.
    sizes = {}
    for path in directory.rglob("*"):
        with contextlib.suppress(FileNotFoundError):
            status = path.stat()
            sizes[status.st_ino] = status.st_size
    return sum(sizes.values()) / 1e6


async def run_test(cluster):
    await cluster.start_cluster({"retention.disk_limit_mb": LIMIT_MB})
    cluster.start_trainer(checkpoint_bytes=int(CHECKPOINT_MB * 1e6), step_s=STEP_S)
    cluster.start_workers(2, 32)
    directories, peak_mb = [*map(cluster.get_node_directory, range(3))], 0
    deadline = time.monotonic() + DURATION_S
    while time.monotonic() < deadline and cluster.processes["trainer"].poll() is None:
        peak_mb = max(peak_mb, *map(measure_directory_mb, directories))
        await asyncio.sleep(0.02)
    version = cluster.get_published_version()
    lines = (cluster.directory / "trainer.log").read_text().splitlines()
    refusals = [line for line in lines if "needs at least" in line]
    print(f"limit {LIMIT_MB:g} MB, peak {peak_mb:.1f} MB, {version} versions", *refusals[-1:])
    if version < MIN_VERSION_COUNT and not refusals:
        raise HarnessError(f"only {version} versions were published: {lines[-3:]}")
    return peak_mb > LIMIT_MB


run_scenario(run_test)
