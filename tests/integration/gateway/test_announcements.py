"""The pace at which workers hear of a version."""

import asyncio
import time
from types import SimpleNamespace

import pytest

from rollex.gateway.announcements import Announcer


@pytest.mark.parametrize(
    ("step_s", "loop_lag_s", "expected_spread_s"),
    [
        (30, 0, 0.4),
        (1, 0, 0.25),
        (30, 0.004, 0.4),
        # Each of the 24 later bursts waits for four times the 10 ms of excess lag.
        (30, 0.015, 0.4 + 24 * 0.04),
        (1, 0.015, 0.25 + 0.6),
    ],
)
async def test_the_step_and_the_loop_lag_set_the_pace(
    monkeypatch, step_s, loop_lag_s, expected_spread_s
):
    clock = SimpleNamespace(now=0.0)

    async def advance_clock(delay_s):
        clock.now += delay_s + loop_lag_s

    with monkeypatch.context() as patch:
        patch.setattr(time, "monotonic", lambda: clock.now)
        patch.setattr(asyncio, "sleep", advance_clock)
        announcer = Announcer()
        clock.now = step_s
        workers = [worker async for worker in announcer.pace_workers(1, range(100))]

    assert workers == list(range(100))
    assert clock.now - step_s == pytest.approx(expected_spread_s + loop_lag_s)
