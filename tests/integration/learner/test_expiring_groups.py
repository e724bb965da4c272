"""When a step takes the incomplete groups that would go stale in the next."""

import asyncio
import time
from types import SimpleNamespace

import pytest

from rollex.learner import claims, steps
from rollex.protocol.commands import ClaimScope
from tests.support.learners import create_learner_harness
from tests.support.scenario import WAIT_TIMEOUT_S
from tests.support.waiting import wait_until


async def create_expiring_groups(**settings):
    """Return two groups' leases, of which three members each are in their last fresh step."""
    harness = await create_learner_harness(group_size=4, max_lag=1, max_context_lag=4, **settings)
    leases = harness.lease_tasks(8)
    harness.deliver_samples(leases[:3] + leases[4:7])
    await harness.publish_version()
    return harness, leases


async def test_they_count_toward_the_minimum_of_a_busy_trainer(monkeypatch):
    monkeypatch.setattr(claims, "MIN_BUSY_TRAINING_S", 0)
    harness, _ = await create_expiring_groups(min_batch_samples=6)
    assert len(await harness.collect_samples()) == 6


async def test_one_long_wait_does_not_make_a_busy_trainer_wait_for_whole_groups(monkeypatch):
    monkeypatch.setattr(claims, "MIN_BUSY_TRAINING_S", 0)
    harness = await create_learner_harness(group_size=4, max_lag=1, min_batch_samples=6)
    await harness.publish_version()
    leases = harness.lease_tasks(8)
    harness.deliver_samples(leases[:3] + leases[4:7])
    monkeypatch.setattr(claims, "MIN_BUSY_TRAINING_S", 3600)
    await harness.publish_version()
    assert len(await asyncio.wait_for(harness.collect_samples(), WAIT_TIMEOUT_S)) == 6


async def test_trainer_that_mostly_waits_waits_for_whole_groups(monkeypatch):
    monkeypatch.setattr(claims, "MIN_BUSY_TRAINING_S", 3600)
    harness, leases = await create_expiring_groups(min_batch_samples=6)
    step = asyncio.create_task(harness.collect_samples())
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(asyncio.shield(step), 0.3)
    harness.deliver_samples([leases[3], leases[7]])
    assert len(await step) == 8


def patch_step_clock(monkeypatch, batch_s):
    """The step's clock advances only in its pauses, and by its `batch_s` for each batch."""
    clock = SimpleNamespace(now_s=0.0, batch_s=batch_s, monotonic=lambda: clock.now_s)

    async def advance_clock(_planner, deadline):
        clock.now_s = max(clock.now_s, deadline)

    def record_slow_seal(planner, sample_count, record_seal=steps.StepPlanner.record_seal):
        clock.now_s += clock.batch_s
        record_seal(planner, sample_count)

    monkeypatch.setattr(steps, "time", clock)
    monkeypatch.setattr(steps.StepPlanner, "_sleep_until", advance_clock)
    monkeypatch.setattr(steps.StepPlanner, "record_seal", record_slow_seal)
    return clock


@pytest.mark.parametrize("batch_s", [0, 1, 2, 3])
async def test_timed_step_that_defers_them_takes_all_before_it_ends(monkeypatch, batch_s):
    patch_step_clock(monkeypatch, batch_s)
    harness = await create_learner_harness(
        group_size=4, max_lag=1, min_batch_samples=1, max_batch_samples=256
    )
    leases = harness.lease_tasks(64)
    harness.deliver_samples([lease for lease in leases if lease.task_id % 4])
    await harness.publish_version()
    harness.deliver_samples(harness.lease_tasks(4))
    assert len(await harness.collect_samples(duration_s=32)) == 52


async def test_timed_step_that_defers_them_ends_although_its_seals_become_slow(monkeypatch):
    clock = patch_step_clock(monkeypatch, batch_s=0)
    harness = await create_learner_harness(
        group_size=4, max_lag=1, min_batch_samples=1, max_batch_samples=256
    )
    expiring = [lease for lease in harness.lease_tasks(32) if lease.task_id % 4]
    harness.deliver_samples(expiring)
    await harness.publish_version()
    harness.deliver_samples(harness.lease_tasks(4))
    sample_ids = set()
    async for batch in harness.learner.stream_batches(duration_s=32):
        sample_ids |= {sample.record.sample_id for sample in batch.samples}
        assert clock.now_s <= 32 + 3 * clock.batch_s
        if clock.now_s > 24:
            # From here on, more than a batch arrives during each seal.
            clock.batch_s = 4
            harness.deliver_samples(harness.lease_tasks(32))
    assert sample_ids >= {lease.sample_id for lease in expiring}


@pytest.mark.parametrize("max_lag", [0, 1])
async def test_late_step_that_defers_them_takes_all_that_fit_and_ends(monkeypatch, max_lag):
    clock = patch_step_clock(monkeypatch, batch_s=0)
    harness = await create_learner_harness(
        group_size=4, max_lag=max_lag, min_batch_samples=1, max_batch_samples=32
    )
    # As in a run whose fleet has outgrown the step.
    harness.exchange.state.cell.scheduling.task_limit = 64
    leases = harness.lease_tasks(40)
    for _ in range(max_lag):
        await harness.publish_version()
    # An expiring part of a group leaves room for no whole one at the step's end.
    harness.deliver_samples(leases[: 1 if max_lag else 4])

    def defer_groups(planner, *arguments, initialize=steps.StepPlanner.__init__, **keywords):
        initialize(planner, *arguments, **keywords)
        planner._has_deferred_expiring_groups = True

    monkeypatch.setattr(steps.StepPlanner, "__init__", defer_groups)
    sample_count = 0
    async with asyncio.timeout(WAIT_TIMEOUT_S):
        async for batch in harness.learner.stream_batches(duration_s=32):
            if not sample_count:
                clock.now_s = 33
                harness.deliver_samples(leases[4:])
                if max_lag:
                    await harness.learner._buffer.add_samples(36, ClaimScope.EXPIRING)
            sample_count += len(batch.samples)
    assert sample_count > 32 - 4


async def test_timed_step_of_a_busy_trainer_ends_on_time_although_every_claim_is_full(monkeypatch):
    harness = await create_learner_harness(group_size=4, min_batch_samples=4, max_batch_samples=128)
    await harness.publish_version()
    harness.deliver_samples(harness.lease_tasks(8))
    get_time, batch_count = time.monotonic, 0
    monkeypatch.setattr(time, "monotonic", lambda: get_time() + 400 * batch_count)
    async for batch in harness.learner.stream_batches(duration_s=4000):
        assert len(batch.samples) == 8
        batch_count += 1
        harness.deliver_samples(harness.lease_tasks(8))
    assert batch_count == 10


async def test_last_batch_of_a_backlog_fits_the_step_and_has_the_expiring_groups(monkeypatch):
    harness = await create_learner_harness(
        group_size=2, max_lag=2, min_batch_samples=2, max_batch_samples=256
    )
    expiring = harness.lease_tasks(2)[0]
    await harness.publish_version()
    await harness.publish_version()
    for _ in range(4):
        harness.deliver_samples(harness.lease_tasks(32))
    get_time, sample_ids = time.monotonic, []
    monkeypatch.setattr(time, "monotonic", lambda: get_time() + 100 * len(sample_ids))
    async for batch in harness.learner.stream_batches(duration_s=5400):
        if not sample_ids:
            await wait_until(lambda: harness.learner._buffer.sample_count == 128 - 16)
        sample_ids += [sample.record.sample_id for sample in batch.samples]
        if len(sample_ids) == 48:
            harness.deliver_samples([expiring])
            await harness.learner._buffer.poll_ready_count(0, wait_s=0)
    assert 53 <= len(sample_ids) <= 58 and expiring.sample_id in sample_ids
