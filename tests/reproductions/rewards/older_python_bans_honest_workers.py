"""Servers on Python 3.11.2 give 0 to `#### 18 dollars`, and ban a worker on a later Python.

$SERVER_PYTHON is the servers' interpreter, by default /usr/bin/python3, which is 3.11.2 on
Debian 12. It uses this interpreter's packages, so both need the same minor version.
With `--control`, the servers use this interpreter.
"""

import asyncio
import os
import subprocess
import sys
import sysconfig
from pathlib import Path
from unittest import mock

from rewards_harness import (
    IS_CONTROL,
    TIMEOUT_S,
    build_math_row,
    read_rewards,
    run_scenario,
    start_servers,
    worker_harness,
)


def create_installation(directory, interpreter):
    """Return the path of a `rollex` program that runs on `interpreter`."""
    subprocess.run([interpreter, "-m", "venv", "--without-pip", directory], check=True)
    (package_directory,) = directory.glob("lib/*/site-packages")
    (package_directory / "shared.pth").write_text(
        f"import site; site.addsitedir({sysconfig.get_path('purelib')!r})\n"
    )
    source = Path(worker_harness.ROLLEX_PATH).read_text().partition("\n")[2]
    program_path = directory / "bin" / "rollex"
    program_path.write_text(f"#!{directory}/bin/python\n{source}")
    program_path.chmod(0o755)
    return str(program_path)


async def read_rewards_until_worker_exits(cluster):
    task = asyncio.create_task(read_rewards(cluster))
    while not task.done() and cluster.processes["worker"].poll() is None:
        await asyncio.wait([task], timeout=0.2)
    return None if task.cancel() else task.result()


def check_scenario(cluster):
    interpreter = os.environ.get("SERVER_PYTHON", "/usr/bin/python3")
    program_path = create_installation(
        cluster.directory / "servers", sys.executable if IS_CONTROL else interpreter
    )
    with mock.patch.object(worker_harness, "ROLLEX_PATH", program_path):
        start_servers(cluster, "math", [build_math_row("18", "#### 18 dollars")])
    cluster.start_worker("worker", "--invite", cluster.create_invite())
    rewards = asyncio.run(asyncio.wait_for(read_rewards_until_worker_exits(cluster), TIMEOUT_S))
    print(f"rewards: {rewards}")
    print(cluster.run_command("ban", "list").stdout, cluster.read_log("worker")[-300:])
    return rewards != {0: 1.0}


if __name__ == "__main__":
    run_scenario(check_scenario)
