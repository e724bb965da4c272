"""Deferred calls yield to other callbacks until their deadline."""

import asyncio
from functools import partial

import pytest

from rollex.gateway import deferred_calls
from tests.support.waiting import wait_until


@pytest.mark.parametrize(
    ("max_delay_s", "expected"), [(3600, [0, "other", 1, 2]), (0, [0, 1, 2, "other"])]
)
async def test_only_overdue_calls_run_beyond_a_slice(monkeypatch, max_delay_s, expected):
    monkeypatch.setattr(deferred_calls, "SLICE_S", 0)
    monkeypatch.setattr(deferred_calls, "MAX_DELAY_S", max_delay_s)
    calls, order = deferred_calls.DeferredCalls(), []
    for index in range(3):
        calls.add_call(partial(order.append, index))
    asyncio.get_running_loop().call_soon(order.append, "other")
    await wait_until(lambda: len(order) == 4)
    assert order == expected


async def test_exception_does_not_stop_later_calls():
    calls, results, errors = deferred_calls.DeferredCalls(), [], []
    asyncio.get_running_loop().set_exception_handler(lambda _, context: errors.append(context))
    calls.add_call(partial(int, "not a number"))
    calls.add_call(partial(results.append, 1))
    await wait_until(lambda: results == [1])
    assert [type(context["exception"]) for context in errors] == [ValueError]
