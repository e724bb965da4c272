"""The order and the pace in which workers hear of a version."""

import asyncio
import time
from types import SimpleNamespace

import pytest

from rollex.gateway.announcements import Announcer


@pytest.mark.parametrize(
    ("step_s", "loop_lag_s", "expected_spread_s"),
    [
        (30, 0, 0.4),
        (1, 0, 0.1),
        (30, 0.004, 0.4),
        # Each of the 24 later bursts waits for four times the 10 ms of excess lag.
        (30, 0.015, 0.4 + 24 * 0.04),
        (1, 0.015, 0.1 + 0.6),
    ],
)
async def test_serving_workers_hear_first_at_a_pace_that_the_step_and_the_loop_lag_set(
    monkeypatch, step_s, loop_lag_s, expected_spread_s
):
    clock, sent = SimpleNamespace(now=0.0), []

    async def advance_clock(delay_s):
        clock.now += delay_s + loop_lag_s

    def create_channel(index):
        return SimpleNamespace(offers_weights=index >= 90, send_frame=lambda _: sent.append(index))

    with monkeypatch.context() as patch:
        patch.setattr(time, "monotonic", lambda: clock.now)
        patch.setattr(asyncio, "sleep", advance_clock)
        announcer = Announcer()
        clock.now = step_s
        await announcer.send_announcement(b"", 1, [create_channel(index) for index in range(100)])

    assert sent == [*range(90, 100), *range(90)]
    assert clock.now - step_s == pytest.approx(expected_spread_s + loop_lag_s)
