"""The pace at which workers hear of a version."""

import asyncio
import time
from types import SimpleNamespace

import pytest

from rollex.gateway.announcements import pace_workers

WORKER_COUNT = 1000


@pytest.mark.parametrize(("step_duration_s", "expected_spread_s"), [(30, 3), (1, 0.25)])
async def test_short_steps_shorten_the_announcement(
    monkeypatch, step_duration_s, expected_spread_s
):
    clock = SimpleNamespace(now=0.0)

    async def advance_clock(delay_s):
        clock.now += delay_s

    with monkeypatch.context() as patch:
        patch.setattr(time, "monotonic", lambda: clock.now)
        patch.setattr(asyncio, "sleep", advance_clock)
        workers = [worker async for worker in pace_workers(range(WORKER_COUNT), step_duration_s)]

    assert workers == list(range(WORKER_COUNT))
    assert clock.now == pytest.approx(expected_spread_s)


async def test_slow_event_loop_does_not_lengthen_the_announcement(monkeypatch):
    clock = SimpleNamespace(now=0.0)

    async def run_slow_iteration(delay_s):
        clock.now += max(delay_s, 0.5)

    with monkeypatch.context() as patch:
        patch.setattr(time, "monotonic", lambda: clock.now)
        patch.setattr(asyncio, "sleep", run_slow_iteration)
        workers = [worker async for worker in pace_workers(range(WORKER_COUNT), 30)]

    assert workers == list(range(WORKER_COUNT))
    assert clock.now <= 3.5
