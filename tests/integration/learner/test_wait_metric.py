"""The metric behind the alert for a starved learner."""

import asyncio

from prometheus_client import REGISTRY

from tests.support.learners import create_learner_harness
from tests.support.waiting import wait_until


def read_wait_s():
    return REGISTRY.get_sample_value("rollex_learner_wait_seconds_total")


async def test_wait_is_counted_before_it_ends():
    harness = await create_learner_harness()
    initial_wait_s = read_wait_s()
    step = asyncio.create_task(harness.collect_samples())
    await wait_until(lambda: read_wait_s() > initial_wait_s + 1.5)
    assert not step.done()
    step.cancel()
    await asyncio.wait([step])
