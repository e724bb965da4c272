"""The chunks of a killed trainer's checkpoint take the space that is reserved for the next one.

Each node has a tmpfs (needs `unshare`) whose size is `disk_limit_mb`. The replayed step has another
checkpoint, as in nondeterministic training. With --control, the kill precedes the upload.
"""

import json
import shutil
import subprocess
import sys
import time
from pathlib import Path

from storage_harness import IS_CONTROL, enter_namespace, run_scenario, wait_until

LIMIT_MB, CHECKPOINT_MB, MAX_STALL_S = 200, 76, 60
TRAINER_PATH = Path(__file__).resolve().parents[1] / "operator" / "trainer.py"


async def run_test(cluster):
    def list_used_mb():
        return sorted(shutil.disk_usage(path).used // 10**6 for path in directories)

    for path in (directories := [*map(cluster.get_node_directory, range(3))]):
        path.mkdir(parents=True)
        size_option = f"size={LIMIT_MB * 10**6}"
        subprocess.run(["mount", "-t", "tmpfs", "-o", size_option, "tmpfs", path], check=True)
        cluster.exit_stack.callback(subprocess.run, ["umount", "--lazy", path])
    await cluster.start_cluster({"retention.disk_limit_mb": LIMIT_MB})
    options = {"checkpoint_mb": CHECKPOINT_MB, "until_version": 3}
    options["config_path"] = str(cluster.get_config_path("trainer"))
    command = [sys.executable, TRAINER_PATH, json.dumps(options)]
    cluster.spawn_process("trainer", command)
    await wait_until(lambda: cluster.read_trainer_events("session"), "the session")
    cluster.start_workers(2, 32)
    if not IS_CONTROL:
        await wait_until(lambda: list_used_mb()[1] > 1.7 * CHECKPOINT_MB, "the upload", 90, 0.002)
    await cluster.kill_processes("trainer")
    print(f"killed at version {cluster.get_published_version()}; MB used: {list_used_mb()}")
    cluster.spawn_process("trainer", command)
    started_at = time.monotonic()
    await wait_until(lambda: cluster.get_published_version() == 3, "version 3", 420)
    elapsed_s = time.monotonic() - started_at
    print(f"version 3 after {elapsed_s:.0f} s; MB used: {list_used_mb()}")
    return elapsed_s > MAX_STALL_S


enter_namespace("--mount")
run_scenario(run_test)
