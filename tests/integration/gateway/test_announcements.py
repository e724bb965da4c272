"""The pace at which workers hear of a version."""

import asyncio
import time
from types import SimpleNamespace

import pytest

from rollex.gateway.announcements import Announcer

WORKER_COUNT = 1000


@pytest.mark.parametrize(
    ("step_s", "base_busy_share", "cpu_per_worker_s", "expected_spread_s"),
    [
        (30, 0, 0, 3),
        (1, 0, 0, 0.25),
        (30, 0.3, 0.001, 3),
        # The 3.2 s of CPU time fit into the 40% that remain of the allowed 70%.
        (30, 0.3, 0.0032, 8),
        # A loop that is always busy approaches the limit of 12 s, but starts with 0.1 s of credit.
        (30, 1, 0, 11.2),
    ],
)
async def test_the_step_and_the_cpu_load_set_the_pace(
    monkeypatch, step_s, base_busy_share, cpu_per_worker_s, expected_spread_s
):
    clock, workers = SimpleNamespace(now=0.0, cpu_s=0.0), []

    async def advance_clock(delay_s):
        clock.now += delay_s
        clock.cpu_s += base_busy_share * delay_s

    with monkeypatch.context() as patch:
        patch.setattr(time, "monotonic", lambda: clock.now)
        patch.setattr(time, "thread_time", lambda: clock.cpu_s)
        patch.setattr(asyncio, "sleep", advance_clock)
        announcer = Announcer()
        clock.now = step_s
        async for worker in announcer.pace_workers(1, range(WORKER_COUNT)):
            workers.append(worker)
            clock.cpu_s += cpu_per_worker_s

    assert workers == list(range(WORKER_COUNT))
    assert clock.now - step_s == pytest.approx(expected_spread_s, rel=0.05)
