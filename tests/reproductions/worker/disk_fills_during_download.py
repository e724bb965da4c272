"""If the disk fills while a delta is being downloaded, the worker never frees its cached weights.

The data directory is a 200 MB tmpfs in a private mount namespace. Another program takes all its
free space during a download. The worker is then restarted, too.
--control takes the same space between two downloads.
"""

import os
import shutil
import signal
import subprocess
import sys
import time
from contextlib import suppress

from worker_harness import IS_CONTROL, SYNTHETIC_RUN_SETTINGS, poll_until, run_scenario, wait_until

RECOVERY_TIMEOUT_S = 40


def check_full_disk(cluster):
    directory = cluster.directory / "worker"

    def has_partial_download():
        with suppress(OSError):
            statuses = [path.stat() for path in directory.glob("weights/*.download")]
            return any(512 * each.st_blocks < each.st_size / 2 for each in statuses)

    def check_progress(label):
        first_version = cluster.get_published_version()
        has_progress = poll_until(
            lambda: cluster.get_published_version() >= first_version + 7, RECOVERY_TIMEOUT_S
        )
        cached_bytes = sum(512 * path.stat().st_blocks for path in directory.glob("weights/*"))
        print(
            f"got, {label}: versions {first_version} to {cluster.get_published_version()}; "
            f"exit_code={cluster.processes['worker'].poll()} cached_bytes={cached_bytes} "
            f"free_bytes={shutil.disk_usage(directory).free}",
            flush=True,
        )
        return has_progress

    directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "none", directory], check=True)
    try:
        cluster.start_servers(SYNTHETIC_RUN_SETTINGS | {"gateway.weight_egress_mbit_s": 16})
        cluster.start_trainer(model_bytes=10_000_000, changed_share=0.15, step_s=3)
        flags = ["--invite", cluster.create_invite(), "--no-peers", "--dedicated", "--cores", 1]
        cluster.start_worker("worker", *flags)
        wait_until(lambda: len(list(directory.glob("weights/*.delta"))) >= 2, "two deltas")
        wait_until(has_partial_download, "a download", interval_s=0.005)
        if IS_CONTROL:
            wait_until(lambda: not list(directory.glob("weights/*.download")), "its end")
        # The signals make the timing repeatable.
        cluster.signal_process_group("worker", signal.SIGSTOP)
        time.sleep(0.1)
        with (directory / "other-program").open("wb") as file:
            os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(directory).free - 65536)
        cluster.signal_process_group("worker", signal.SIGCONT)
        print("expected: the worker deletes cached weights, and 7 more versions are published")
        has_progress = check_progress("after the disk filled")
        if not has_progress:
            print("  ", [x for x in cluster.read_log("worker").splitlines() if "retried" in x][-1:])
            cluster.kill_process("worker")
            cluster.start_worker("worker")
            check_progress("after a restart")
            print("  ", cluster.read_log("worker").splitlines()[-1][:250])
        return not has_progress
    finally:
        if "worker" in cluster.processes:
            cluster.kill_process("worker")
        subprocess.run(["umount", "--lazy", directory], check=False)


if "IS_IN_MOUNT_NAMESPACE" not in os.environ:
    user_flags = ["--map-root-user"] if os.geteuid() else []
    os.environ["IS_IN_MOUNT_NAMESPACE"] = "1"
    os.execvp("unshare", ["unshare", "--mount", *user_flags, sys.executable, *sys.argv])
run_scenario(check_full_disk)
