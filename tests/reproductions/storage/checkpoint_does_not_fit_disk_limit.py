"""`disk_limit_mb` reserves no space for the next checkpoint, so its upload never ends.

Each node has a tmpfs of its own (needs `unshare`), and `disk_limit_mb` is its size. The first
argument is a key of CASES. With --control, the file systems are twice as large as the limit.
"""

import asyncio
import json
import os
import shutil
import subprocess
import sys
import time

from storage_harness import IS_CONTROL, SERVERS, enter_namespace, log_message, run_scenario

LIMIT_MB, STALL_TIMEOUT_S, CHECKPOINT_COUNT = 400, 90, 4
# Each case is (max_batch_samples, trainer options). A payload has about 64 kB.
CASES = {
    # A checkpoint in every step. Samples fill the blobs' share of the limit during the step.
    "backlog": (4000, {"checkpoint_bytes": 80_000_000, "step_s": 30}),
    # A checkpoint whenever `is_checkpoint_due()`.
    "due": (64, {"checkpoint_bytes": 150_000_000, "checkpoint_interval": 10**6}),
    # As "backlog", but checkpoint 0 has a third of the size, like one without Adam's moments.
    "growth": (
        4000,
        {"checkpoint_bytes": 120_000_000, "initial_checkpoint_bytes": 40_000_000, "step_s": 30},
    ),
    # One checkpoint fits in the limit, and two do not.
    "large": (64, {"checkpoint_bytes": 200_000_000}),
}


def list_used_mb(cluster):
    return [shutil.disk_usage(cluster.get_node_directory(i)).used // 10**6 for i in range(3)]


async def wait_for_checkpoints(cluster):
    """Return False after STALL_TIMEOUT_S without a version. An error of the trainer is no stall."""
    started_at, peak_mb = time.monotonic(), 0
    while cluster.processes["trainer"].poll() is None:
        events = cluster.read_trainer_events("published")
        peak_mb = max(peak_mb, *list_used_mb(cluster))
        is_done = sum(event["has_checkpoint"] for event in events) >= CHECKPOINT_COUNT
        idle_s = time.monotonic() - max([started_at, *(event["time"] for event in events)])
        if is_done or idle_s > STALL_TIMEOUT_S:
            log_message(f"{len(events)} versions; MB used {list_used_mb(cluster)}, peak {peak_mb}")
            return is_done
        await asyncio.sleep(0.2)
    log_message((cluster.directory / "trainer.log").read_text()[-400:])
    return True


async def run_test(cluster):
    case = next((argument for argument in sys.argv[1:] if argument in CASES), "backlog")
    max_batch_samples, options = CASES[case]
    options |= json.loads(os.environ.get("TRAINER_OPTIONS", "{}"))
    for path in map(cluster.get_node_directory, range(3)):
        path.mkdir(parents=True)
        size_option = f"size={LIMIT_MB * 10**6 * (2 if IS_CONTROL else 1)}"
        subprocess.run(["mount", "-t", "tmpfs", "-o", size_option, "tmpfs", path], check=True)
        cluster.exit_stack.callback(subprocess.run, ["umount", "--lazy", path])
    settings = {"retention.disk_limit_mb": LIMIT_MB, "max_batch_samples": max_batch_samples}
    await cluster.start_cluster(settings, token_count=8000)
    cluster.start_trainer(**options)
    cluster.start_workers(4, 32)
    has_progress = await wait_for_checkpoints(cluster)
    if not has_progress:
        print((await cluster.run_command("status", is_checked=False)).stdout)
        print((cluster.directory / "trainer.log").read_text()[-600:])
    if not has_progress and "--restart" in sys.argv:
        log_message("restarting the ledger and the trainer, and waiting for receipts to expire")
        await cluster.kill_processes("trainer", *SERVERS)
        cluster.start_roles(*SERVERS)
        cluster.start_trainer(**options)
        version = cluster.get_published_version()
        await asyncio.sleep(400)
        log_message(f"{cluster.get_published_version() - version} versions after the restart")
        print((await cluster.run_command("status", is_checked=False)).stdout)
    print(f"expected: {CHECKPOINT_COUNT} checkpoints, or an error that names the size needed")
    print(f"got: has_progress={has_progress}")
    return not has_progress


enter_namespace("--mount")
run_scenario(run_test)
