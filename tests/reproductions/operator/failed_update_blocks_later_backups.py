"""The files of one interrupted update make every later update of a backup directory fail.

The directory's file system holds two and a half backups, and the update needs two. --control
interrupts no update. The script runs in a mount namespace of its own, for a tmpfs.
"""

import os
import subprocess
import sys

from deployment import wait_until
from scenario import run_script

CHECKPOINT_MB = 100


def has_bug(scenario, is_control):
    def measure_used_mb():
        statistics = os.statvfs(path)
        return (statistics.f_blocks - statistics.f_bfree) * statistics.f_frsize // 10**6

    def publish_checkpoint(version):
        scenario.start_trainer(until_version=version, checkpoint_mb=CHECKPOINT_MB)
        scenario.wait_for_trainer()

    def update_backup():
        result = scenario.run_command("backup", "create", path, host=host, is_checked=False)
        print(f"exit code {result.returncode}, {measure_used_mb()} MB used: {result.stderr}")
        return result.returncode

    host, path = scenario.ledger_hosts[0], scenario.directory / "backup"
    path.mkdir()
    size_option = f"size={CHECKPOINT_MB * 2_500_000}"
    subprocess.run(["mount", "-t", "tmpfs", "-o", size_option, "tmpfs", path], check=True)
    try:
        scenario.start_servers()
        scenario.start_worker("worker", scenario.create_invite())
        publish_checkpoint(1)
        scenario.run_command("backup", "create", path, host=host)
        publish_checkpoint(2)
        flags = ["--config", scenario.get_host_directory(host)]
        scenario.spawn_process("update", [scenario.rollex, "backup", "create", path, *flags])
        if is_control:
            scenario.processes["update"].wait(120)
        else:
            wait_until(lambda: measure_used_mb() > 1.6 * CHECKPOINT_MB, "the copy", 120, 0.001)
            scenario.kill_processes("update")
        exit_codes = []
        for version in (3, 4, 5):
            publish_checkpoint(version)
            exit_codes.append(update_backup())
    finally:
        subprocess.run(["umount", "--lazy", path], check=True)
    print(f"expected exit codes [0, 0, 0]; got {exit_codes}")
    return any(exit_codes)


if "--in-namespace" not in sys.argv:
    os.execvp("unshare", ["unshare", "-rm", sys.executable, *sys.argv, "--in-namespace"])
run_script(has_bug)
