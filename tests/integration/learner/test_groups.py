"""`stream_batches` computes advantages on whole groups, and says when it cannot."""

import asyncio
import time

import msgspec
import numpy as np
import pytest

from rollex.protocol.queries import GetStatus
from tests.support.learners import create_learner_harness

REWARDS = [1.0, 1.0, 1.0, 1.0, 0.0, 0.0, 1.0, 1.0]
ADVANTAGES = list((np.array(REWARDS) - np.mean(REWARDS)) / np.std(REWARDS))


async def create_harness(batch_size, **settings):
    sizes = {"group_size": 8, "min_batch_samples": batch_size, "max_batch_samples": batch_size}
    return await create_learner_harness(**sizes | settings)


async def expire_long_polls(harness, monkeypatch, duration_s):
    """Move the clock to the end of each long poll that has to wait, for `duration_s` in all."""
    get_time, elapsed_s = time.monotonic, 0

    async def skip_wait(request, wait_s):
        nonlocal elapsed_s
        await asyncio.sleep(0)
        elapsed_s += 0 if harness.exchange.is_ready(request) else wait_s

    monkeypatch.setattr(time, "monotonic", lambda: get_time() + elapsed_s)
    with monkeypatch.context() as patch:
        patch.setattr(harness.ledger, "_wait_until_ready", skip_wait)
        while elapsed_s < duration_s:
            await asyncio.sleep(0)


def assert_advantages(samples, expected):
    assert [sample.advantage for sample in samples] == pytest.approx(expected, abs=1e-4)


async def test_step_that_fills_slowly_gets_whole_groups(monkeypatch):
    harness = await create_harness(8)
    leases = harness.lease_tasks(8)
    harness.deliver_samples(leases[:4], REWARDS[:4])
    step = asyncio.create_task(harness.collect_samples())
    await expire_long_polls(harness, monkeypatch, 600)
    harness.deliver_samples(leases[4:], REWARDS[4:])
    assert_advantages(await step, ADVANTAGES)


async def test_group_in_its_last_fresh_step_is_not_split_while_the_step_waits(monkeypatch):
    harness = await create_harness(8, max_lag=1)
    leases = harness.lease_tasks(8)
    harness.deliver_samples(leases[:4], REWARDS[:4])
    await harness.publish_version()
    step = asyncio.create_task(harness.collect_samples())
    await expire_long_polls(harness, monkeypatch, 10)
    harness.deliver_samples(leases[4:], REWARDS[4:])
    assert_advantages(await step, ADVANTAGES)


async def test_group_that_spans_two_steps_has_the_advantages_of_the_whole_group():
    harness = await create_harness(4)
    harness.deliver_samples(harness.lease_tasks(8), REWARDS)
    samples = await harness.collect_samples()
    await harness.publish_version()
    assert_advantages(samples + await harness.collect_samples(), ADVANTAGES)


async def test_group_waits_for_the_reexecution_of_a_withheld_member():
    harness = await create_harness(8)
    leases = harness.lease_tasks(8)
    harness.deliver_samples(leases, REWARDS)
    claim = await harness.learner.claim_samples(8)
    assert (await harness.learner.seal_batch(claim, [leases[-1].sample_id])).samples == []
    harness.verify_all()
    assert_advantages(await harness.collect_samples(), ADVANTAGES)


async def test_status_has_the_shares_of_split_groups_and_of_groups_without_signal():
    harness = await create_harness(12, max_lag=2, min_batch_samples=8)
    harness.deliver_samples(harness.lease_tasks(8)[:4], REWARDS[:4])
    harness.deliver_samples(harness.lease_tasks(8), REWARDS)
    for _ in range(2):
        await harness.publish_version()
    assert len(await harness.collect_samples()) == 12
    await harness.publish_version()
    status = await harness.ledger.query(GetStatus())
    assert (status.split_share, status.zero_signal_share) == (4 / 12, 4 / 12)


async def test_group_size_1_is_reported_to_give_no_gradient(caplog):
    await create_harness(8, group_size=1)
    assert "run.group_size is 1" in caplog.text


@pytest.mark.parametrize("has_sealed_batch", [False, True])
async def test_lower_max_lag_starts_at_the_first_step_without_a_sealed_sample(has_sealed_batch):
    harness = await create_harness(8)
    harness.deliver_samples(harness.lease_tasks(8))
    for _ in range(3):
        await harness.publish_version()
    if has_sealed_batch:
        await harness.collect_samples()
    harness.settings = msgspec.structs.replace(harness.settings, max_lag=1)
    for _ in range(2):
        resume = await harness.restart_learner()
        status = await harness.ledger.query(GetStatus())
        assert resume.max_lag_start_step == status.max_lag_start_step == 3 + has_sealed_batch
    for step in (3, 4):
        harness.advance_time()
        harness.volunteer = harness.add_volunteer()
        harness.skip_reissue_wait()
        for _ in range(8):
            harness.deliver_samples(harness.volunteer.request_grant(1).leases)
        lag = max(step - sample.record.version for sample in await harness.collect_samples())
        assert (lag <= status.max_lag) == (step >= status.max_lag_start_step)
        await harness.publish_version()
