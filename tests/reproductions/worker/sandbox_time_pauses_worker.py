"""With --max-owner-load, generated programs that time out pause a worker on an idle machine.

The worker has all usable cores but the first. In its mount namespace, /proc/stat has the real
times of those cores and shows the others as idle. With --control, the programs sleep until
they time out. It needs `unshare` and three otherwise idle cores.
"""

import math
import os
import sys
import threading
import time
from pathlib import Path

from worker_harness import IS_CONTROL, ROLLEX_PATH, HarnessError, poll_until, run_scenario

sys.path.insert(0, str(Path(__file__).absolute().parents[1] / "rewards"))
from rewards_harness import start_servers

PROGRAM = "import time\ndef f(x):\n    while True:\n        {statement}\n"


def write_cpu_times(descriptor, cores):
    names = {f"cpu{core}" for core in cores}
    lines = Path("/proc/stat").read_text().splitlines()
    rows = [line.split() for line in lines]
    busy_ticks = sum(sum(map(int, row[1:4])) for row in rows if row[0] in names)
    total_ticks = int(time.time() * os.sysconf("SC_CLK_TCK") * os.cpu_count())
    boot_line = next(line for line in lines if line.startswith("btime"))
    text = f"cpu  {busy_ticks:020} 0 0 {total_ticks - busy_ticks:020} 0 0 0 0 0 0\n{boot_line}\n"
    os.pwrite(descriptor, text.encode(), 0)


def update_cpu_times(descriptor, cores):
    while True:
        write_cpu_times(descriptor, cores)
        time.sleep(0.05)


def check_scenario(cluster):
    server_core, *cores = sorted(os.sched_getaffinity(0))[:3]
    os.sched_setaffinity(0, {server_core})
    program = PROGRAM.format(statement="time.sleep(1)" if IS_CONTROL else "pass")
    row = {"text": program.encode().hex(), "test_list": ["assert f(1) == 2"]}
    start_servers(cluster, "python", [row])
    cluster.start_trainer()
    descriptor = os.open(cluster.directory / "stat", os.O_CREAT | os.O_WRONLY)
    threading.Thread(target=update_cpu_times, args=(descriptor, cores), daemon=True).start()
    limit_percent = math.ceil(50 / os.cpu_count())
    command = [
        *("unshare", "-rm", "sh", "-c", 'mount --bind stat /proc/stat && exec "$@"', "sh"),
        *("taskset", "-c", ",".join(map(str, cores)), ROLLEX_PATH, "worker", "--cores", 2),
        *("--data-dir", "worker", "--invite", cluster.create_invite()),
        *("--max-owner-load", limit_percent),
    ]
    cluster.start_process("worker", command)
    is_paused = poll_until(
        lambda: "other programs" in str(cluster.read_worker_status("worker")), 60
    )
    if "model-generated code" not in cluster.read_log("worker"):
        raise HarnessError(f"the worker runs no sandbox: {cluster.read_log('worker')}")
    print(cluster.run_command("worker", "status", "--data-dir", "worker").stdout)
    return bool(is_paused)


if __name__ == "__main__":
    run_scenario(check_scenario)
