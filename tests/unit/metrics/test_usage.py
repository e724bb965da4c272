import asyncio
import math
import os
import subprocess
import time
from types import SimpleNamespace

import psutil
import pytest

from rollex.bench.driver.usage import SAMPLE_INTERVAL_S, UsageMonitor
from rollex.bench.workload.machines import Interval
from tests.support.waiting import wait_until


async def test_the_page_tables_of_an_executed_child_are_not_read(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    read_process_ids = []
    read_full_info = psutil.Process.memory_full_info

    def record_read(process: psutil.Process) -> object:
        read_process_ids.append(process.pid)
        return read_full_info(process)

    monkeypatch.setattr(psutil.Process, "memory_full_info", record_read)
    monitor = UsageMonitor(lambda: {"node": [os.getpid()]}, {})
    usage = monitor.usages["node"]
    child = await asyncio.create_subprocess_exec("cat", stdin=subprocess.PIPE)
    task = asyncio.create_task(monitor.run(Interval(0, 1)))
    try:
        # `peak_cores` requires two samples.
        await wait_until(lambda: usage.peak_cores > 0)
    finally:
        task.cancel()
        await child.communicate(b"end")
    assert usage.peak_rss_mb > 0
    assert child.pid not in read_process_ids


async def test_steal_is_averaged_over_the_window(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(psutil, "cpu_times", lambda: SimpleNamespace(steal=2 * time.monotonic()))
    monitor = UsageMonitor(lambda: {"node": []}, {})
    start_s = time.monotonic() + SAMPLE_INTERVAL_S
    task = asyncio.create_task(monitor.run(Interval(start_s, start_s + SAMPLE_INTERVAL_S / 2)))
    await wait_until(lambda: monitor.usages["node"].mean_steal_cores > 1.9)
    await asyncio.sleep(2 * SAMPLE_INTERVAL_S)
    task.cancel()
    assert monitor.usages["node"].mean_steal_cores < 2.1


async def test_shares_are_those_of_the_busiest_process_of_each_role() -> None:
    commands = [("busy", "while :; do :; done"), ("busy", "read line"), ("idle", "read line")]
    children = [
        (await asyncio.create_subprocess_exec("sh", "-c", command, stdin=subprocess.PIPE), role)
        for role, command in commands
    ]
    roles = {child.pid: role for child, role in children}
    monitor = UsageMonitor(lambda: {"node": list(roles)}, {}, lambda: roles)
    task = asyncio.create_task(monitor.run(Interval(0, math.inf)))

    def has_expected_shares() -> bool:
        shares = monitor.usages["node"].process_shares
        return (
            shares.keys() == {"busy", "idle"}
            and shares["idle"]["waiting"] > 0.9
            and shares["busy"]["waiting"] < 0.5
            and shares["busy"]["computing"] > 0
        )

    try:
        await wait_until(has_expected_shares)
    finally:
        task.cancel()
        for child, _ in children:
            child.kill()
            await child.wait()
