"""Follows one ledger node's memory and disk use over 1,000 versions, one a second.

Samples are short and the retention limit is low, so that what grows per sample is not hidden by
payloads. Run from the repository root: python -m benchmarks.ledger_growth
"""

import contextlib
import json
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import psutil

DURATION_S = 1080
OVERRIDES = [
    f"duration_s={DURATION_S}",
    f"measure_until_s={DURATION_S - 20}",
    "learner.step_interval_s=1",
    "learner.checkpoint_every_steps=1",
    "learner.max_batch_samples=4000",
    "samples.tokens={median=200, sigma=0.5, min=16, max=2048}",
    "samples.score_ms={median=0.5, sigma=0.5}",
    "adversaries=[]",
    "run.retention.payload_limit_mb=50",
]
REPORT_INTERVAL_S = 120


def measure_node(driver, directory):
    """Return the resident bytes of node 0's replica and store, and the bytes in its directory."""
    rss_bytes, disk_bytes = {"replica-0.json": 0, "store-0.json": 0}, 0
    for process in driver.children():
        with contextlib.suppress(psutil.Error, IndexError):
            if (name := Path(process.cmdline()[-1]).name) in rss_bytes:
                # A replica's state is in its child, the applier.
                members = (process, *process.children())
                rss_bytes[name] = sum(member.memory_info().rss for member in members)
    for path in (directory / "data/ledger-0").rglob("*"):
        with contextlib.suppress(FileNotFoundError):
            disk_bytes += 512 * path.stat().st_blocks
    return *rss_bytes.values(), disk_bytes


def run_workload(directory):
    """Return the time and `measure_node`'s values for each second of the run, and its report."""
    command = [sys.executable, "-m", "rollex", "bench", "run", "benchmarks/workloads/soak.toml"]
    command += [f"--set={override}" for override in OVERRIDES]
    command += [f"--directory={directory / 'run'}", f"--report={directory / 'report.json'}"]
    started_at, rows = time.monotonic(), []
    with subprocess.Popen(command, stdout=sys.stderr) as process:
        driver = psutil.Process(process.pid)
        while process.poll() is None and time.monotonic() - started_at < DURATION_S:
            rows.append((time.monotonic() - started_at, *measure_node(driver, directory / "run")))
            time.sleep(1)
    return rows, json.loads((directory / "report.json").read_text())


def main():
    with tempfile.TemporaryDirectory() as name:
        rows, report = run_workload(Path(name))
    print("seconds  replica MB  store MB  disk MB")
    for start_s in range(0, DURATION_S, REPORT_INTERVAL_S):
        window = [row for row in rows if start_s <= row[0] < start_s + REPORT_INTERVAL_S]
        _, *means = (statistics.mean(column) / 1e6 for column in zip(*window, strict=True))
        print(f"{start_s:7} {means[0]:11.0f} {means[1]:9.0f} {means[2]:8.0f}")
    # The first windows fill the retention limit.
    times, *columns = zip(*[row for row in rows if row[0] >= 2 * REPORT_INTERVAL_S], strict=True)
    samples_per_s = report["metrics"]["goodput_per_hour"] / 3600
    print(f"{samples_per_s:.0f} samples per second")
    for name, column in zip(("replica memory", "store memory", "disk"), columns, strict=True):
        slope = statistics.linear_regression(times, column).slope
        print(f"{name} grows by {slope / samples_per_s:.0f} bytes per sample")


if __name__ == "__main__":
    main()
