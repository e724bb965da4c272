"""Exits with 1 if a sole gateway with a third of the CPU time that it needs stops acknowledging.

1,200 machines of `beacon` use one gateway. From 40 s on, SIGSTOP and SIGCONT limit its process to
CPU_SHARE of the time that it used before. With --control there is no limit. It takes 3 minutes,
and its ports are chosen by `rollex bench`.
"""

import os
import signal
import sys
import tempfile
import time
from pathlib import Path

import psutil

from rollex.bench.history.files import read_history
from rollex.bench.history.records import Result, Reveal

CPU_SHARE = float(os.environ.get("CPU_SHARE", "0.33"))
INTERVAL_S, LIMIT_START_S, LIMIT_END_S = 15, 40, 160
WORKLOAD_PATH = Path(__file__).absolute().parents[2] / "benchmarks/workloads/beacon.toml"
SETTINGS = {
    "duration_s": 170,
    "measure_from_s": LIMIT_START_S,
    "measure_until_s": LIMIT_END_S,
    "environment.gateway_count": 1,
    "fleet.worker_count": 1200,
    "fleet.account_count": 600,
    "learner.step_interval_s": INTERVAL_S,
    "learner.min_batch_samples": 200,
    "model.weight_byte_scale": 0.0001,
}


def read_cpu_time_s(process):
    """Unlike `cpu_times`, this has a resolution far below 10 ms."""
    return int(Path(f"/proc/{process.pid}/schedstat").read_text().split()[0]) / 1e9


def limit_cpu_time(process, core_share, duration_s):
    started_at, initial_s, is_stopped = time.monotonic(), read_cpu_time_s(process), False
    try:
        while (elapsed_s := time.monotonic() - started_at) < duration_s:
            if (read_cpu_time_s(process) - initial_s > core_share * elapsed_s) != is_stopped:
                is_stopped = not is_stopped
                process.send_signal(signal.SIGSTOP if is_stopped else signal.SIGCONT)
            time.sleep(0.004)
    finally:
        process.send_signal(signal.SIGCONT)


def measure_rates(directory):
    """Return the acknowledgements a second in each interval of the run."""
    workload_path, log_path = directory / "workload.toml", directory / "bench.log"
    workload_path.write_text(WORKLOAD_PATH.read_text().partition("[[adversaries]]")[0] + "[pass]\n")
    command = [Path(sys.executable).with_name("rollex"), "bench", "run", workload_path]
    command += [f"--directory={directory}/run", *(f"--set={k}={v}" for k, v in SETTINGS.items())]
    with log_path.open("w") as log, psutil.Popen(command, stdout=log, stderr=log) as bench:
        while ", running" not in log_path.read_text():
            if bench.poll() is not None:
                print(log_path.read_text())
                sys.exit(2)
            time.sleep(0.5)
        started_at = time.monotonic()
        [gateway] = [p for p in bench.children(True) if "gateway-0.0" in " ".join(p.cmdline())]
        time.sleep(INTERVAL_S)
        initial_s = read_cpu_time_s(gateway)
        time.sleep(LIMIT_START_S - INTERVAL_S)
        core_share = (read_cpu_time_s(gateway) - initial_s) / (LIMIT_START_S - INTERVAL_S)
        if "--control" not in sys.argv:
            limit_cpu_time(gateway, CPU_SHARE * core_share, LIMIT_END_S - LIMIT_START_S)
    sample_ids = [set() for _ in range(LIMIT_END_S // INTERVAL_S)]
    for reveal in read_history(directory / "run/history").get_records(Reveal):
        index = int((reveal.returned_at - started_at) // INTERVAL_S)
        if reveal.result is Result.OK and 0 <= index < len(sample_ids):
            sample_ids[index].add(reveal.sample_id)
    return [len(ids) // INTERVAL_S for ids in sample_ids]


with tempfile.TemporaryDirectory(dir="/var/tmp") as name:
    rates = measure_rates(Path(name))
min_rate = 0.5 * CPU_SHARE * rates[1]
print(f"acknowledgements a second: {rates}; expected a mean of {min_rate:.0f} in the last two")
sys.exit(int(sum(rates[-2:]) / 2 < min_rate))
