"""`backup create` ends with a traceback that names no path if TMPDIR cannot hold a replica's files.

--control makes it large enough. The script runs in a mount namespace of its own, for a tmpfs.
"""

import os
import subprocess
import sys

from scenario import run_script


def has_bug(scenario, is_control):
    scenario.start_ledger_nodes()
    scenario.train_until_version(0)
    (path := scenario.directory / "temporary").mkdir()
    size_option = "size=1g" if is_control else "size=4k"
    subprocess.run(["mount", "-t", "tmpfs", "-o", size_option, "tmpfs", path], check=True)
    try:
        scenario.environment["TMPDIR"], host = str(path), scenario.ledger_hosts[0]
        result = scenario.run_command("backup", "create", "backup.tar", host=host, is_checked=False)
    finally:
        subprocess.run(["umount", "--lazy", path], check=True)
    print(f"exit code {result.returncode}: {result.stderr[-500:]}")
    return "Traceback" in result.stderr or result.returncode != (0 if is_control else 1)


if "--in-namespace" not in sys.argv:
    os.execvp("unshare", ["unshare", "-rm", sys.executable, *sys.argv, "--in-namespace"])
run_script(has_bug)
