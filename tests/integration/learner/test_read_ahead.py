"""`stream_batches` reads ahead without sealing, and can run a step of fixed length."""

import asyncio
import threading
import time
from unittest.mock import AsyncMock

import pytest

from rollex.cluster.trainer import connect_learner
from rollex.learner.claims import ClaimBuffer
from rollex.learner.reading import SampleReader
from rollex.learner.steps import StepPlanner
from rollex.protocol.commands import AddBan, ClaimScope
from rollex.protocol.samples import SampleState
from rollex.protocol.segments import Segment
from tests.support.cluster import (
    BATCH_SAMPLE_COUNT,
    build_trainer_state,
    open_cluster,
    start_worker,
)
from tests.support.learners import create_learner_harness
from tests.support.scenario import WAIT_TIMEOUT_S
from tests.support.waiting import wait_until

PAYLOAD_SIZE = 800
BATCH_END_TIMES_S = (0, 1000, 2000, 3700, 3900, 4100)


async def create_harness(ready_count, **settings):
    sizes = {"group_size": 4, "min_batch_samples": 32, "max_batch_samples": 32}
    harness = await create_learner_harness(**sizes | settings)
    for _ in range(ready_count):
        harness.deliver_samples(harness.lease_tasks(1))
    return harness


async def wait_for_claimed(harness, count):
    """Also give an excess claim the time to happen."""
    counts = harness.state.state_counts
    await wait_until(lambda: counts[SampleState.CLAIMED] >= count)
    await asyncio.sleep(0.05)
    assert counts[SampleState.CLAIMED] == count


async def test_next_step_is_read_but_not_sealed_while_the_trainer_computes(monkeypatch):
    harness = await create_harness(80)
    await harness.collect_samples()
    await wait_for_claimed(harness, 32)
    assert (
        harness.state.state_counts[SampleState.CONSUMED],
        harness.state.batches.prepared_ids,
    ) == (
        32,
        {},
    )
    await harness.publish_version()
    monkeypatch.setattr(harness.stores, "get_blobs", None)
    assert len(await harness.collect_samples()) == 32


@pytest.mark.parametrize("payload_count", [0, 8])
async def test_memory_limit_bounds_the_read_ahead_but_not_the_step(payload_count):
    harness = await create_harness(80)
    assert (
        len(await harness.collect_samples(read_ahead_mb=payload_count * PAYLOAD_SIZE / 1e6)) == 32
    )
    await wait_for_claimed(harness, payload_count)


@pytest.mark.parametrize("is_banned", [False, True])
async def test_ban_and_lag_exclude_samples_that_were_read_ahead(is_banned):
    harness = await create_harness(64)
    await harness.collect_samples()
    await wait_for_claimed(harness, 32)
    if is_banned:
        harness.apply(AddBan(harness.volunteer.worker_id, ""))
    for _ in range(1 if is_banned else 5):
        await harness.publish_version()
    harness.advance_time()
    harness.volunteer = harness.add_volunteer()
    harness.deliver_samples(harness.lease_tasks(32))
    samples = await harness.collect_samples()
    assert [sample.record.worker_id for sample in samples] == [harness.volunteer.worker_id] * 32


async def test_expiring_samples_displace_those_that_were_read_ahead():
    harness = await create_harness(0, max_lag=3)
    [old_lease, *_] = harness.lease_tasks(4)
    harness.deliver_samples([old_lease])
    for _ in range(2):
        await harness.publish_version()
    harness.deliver_samples(harness.lease_tasks(32))
    await harness.collect_samples()
    harness.deliver_samples(harness.lease_tasks(32))
    await wait_for_claimed(harness, 32)
    await harness.publish_version()
    sample_ids = [sample.record.sample_id for sample in await harness.collect_samples()]
    assert (len(sample_ids), old_lease.sample_id in sample_ids) == (32, True)


async def test_step_has_room_for_expiring_samples_that_are_most_of_it():
    harness = await create_harness(0)
    for _ in range(8):
        harness.deliver_samples(harness.lease_tasks(4)[:3])
    for _ in range(4):
        await harness.publish_version()
    harness.deliver_samples(harness.lease_tasks(32))
    samples = await harness.collect_samples(seal_size=4)
    assert sum(sample.record.version == 0 for sample in samples) == 24


async def test_step_with_spare_capacity_does_not_claim_before_each_seal():
    harness = await create_harness(0, min_batch_samples=4, max_batch_samples=64)
    [early_lease, *_, late_lease] = harness.lease_tasks(32)
    harness.deliver_samples([early_lease])
    for _ in range(4):
        await harness.publish_version()
    harness.deliver_samples(harness.lease_tasks(32))
    claim_indexes, sample_count = [], 0
    async for batch in harness.learner.stream_batches(seal_size=4):
        await wait_until(lambda: not harness.state.batches.complete_sample_count)
        claim_indexes.append(harness.state.batches.last_claims[0][0])
        sample_count += len(batch.samples)
        if len(claim_indexes) == 4:
            harness.deliver_samples([late_lease])
    assert (claim_indexes[6], sample_count) == (claim_indexes[2], 34)


async def test_step_with_spare_capacity_seals_while_it_claims_expiring_groups(monkeypatch):
    harness = await create_harness(0, min_batch_samples=4, max_batch_samples=64)
    harness.deliver_samples(harness.lease_tasks(32)[:1])
    for _ in range(4):
        await harness.publish_version()
    harness.deliver_samples(harness.lease_tasks(32))
    is_claim_blocked, can_claim = asyncio.Event(), asyncio.Event()

    async def add_samples_later(buffer, max_count, scope, *args, add=ClaimBuffer.add_samples):
        if scope is ClaimScope.EXPIRING:
            is_claim_blocked.set()
            await can_claim.wait()
        return await add(buffer, max_count, scope, *args)

    monkeypatch.setattr(ClaimBuffer, "add_samples", add_samples_later)
    sample_count = 0
    async for batch in harness.learner.stream_batches(seal_size=4):
        await wait_until(lambda: not harness.state.batches.complete_sample_count)
        sample_count += len(batch.samples)
        if is_claim_blocked.is_set():
            can_claim.set()
    assert (can_claim.is_set(), sample_count) == (True, 33)


async def test_sample_that_was_read_ahead_is_kept_when_its_first_tokens_become_context():
    sizes = {"group_size": 1, "min_batch_samples": 1, "max_batch_samples": 1}
    harness = await create_harness(1, max_context_lag=8, **sizes)
    lease = harness.volunteer.take_lease(token_count=1)
    await harness.publish_version()
    await harness.collect_samples()
    harness.volunteer.reserve_tokens(lease, {0: 1, 1: 3})
    harness.volunteer.commit(lease, weights_hash=harness.state.weights_hashes[0])
    harness.volunteer.reveal(lease, token_count=4, segments=(Segment(0, 1), Segment(1, 3)))
    harness.rescore_all()
    await wait_for_claimed(harness, 1)
    for _ in range(4):
        await harness.publish_version()
    [sample] = (await harness.learner.seal_batch(await harness.learner.claim_samples(1))).samples
    assert sample.record.context_token_count == 1


async def test_rank_does_not_read_ahead_what_another_needs_for_this_step():
    harness = await create_harness(32, max_lag=1)
    first, second = await harness.start_ranks(2)
    for rank in (first, second):
        assert [len(batch.samples) async for batch in rank.stream_batches()] == [16]
        await wait_for_claimed(harness, 0)


async def test_step_ends_although_a_whole_batch_arrives_during_each_seal():
    harness = await create_harness(16, min_batch_samples=4, max_batch_samples=1024)
    sample_counts = []
    async for batch in harness.learner.stream_batches(seal_size=8, read_ahead_mb=0):
        sample_counts.append(len(batch.samples))
        harness.deliver_samples(harness.lease_tasks(8))
    assert sample_counts == [8, 8]


async def test_step_of_fixed_length_takes_samples_as_they_arrive_until_its_end(monkeypatch):
    harness = await create_harness(4, min_batch_samples=4, max_batch_samples=1024)
    get_time, sample_counts = time.monotonic, []
    monkeypatch.setattr(time, "monotonic", lambda: get_time() + 900 * len(sample_counts))
    async for batch in harness.learner.stream_batches(duration_s=4000):
        sample_counts.append(len(batch.samples))
        harness.deliver_samples(harness.lease_tasks(8))
    assert sample_counts == [4, 8, 8, 8, 8]


@pytest.mark.parametrize(("ready_count", "expected_batch_count"), [(4, 4), (64, 5)])
async def test_only_a_backlog_starts_a_batch_that_outlasts_the_step(
    monkeypatch, ready_count, expected_batch_count
):
    harness = await create_harness(ready_count, min_batch_samples=4, max_batch_samples=1024)
    get_time, batch_count = time.monotonic, 0
    monkeypatch.setattr(time, "monotonic", lambda: get_time() + BATCH_END_TIMES_S[batch_count])
    async for _ in harness.learner.stream_batches(duration_s=4000, seal_size=8):
        batch_count += 1
        harness.deliver_samples(harness.lease_tasks(8))
        if batch_count == 4:
            # Skips the wait for the end of the step.
            monkeypatch.setattr(StepPlanner, "_sleep_until", AsyncMock())
    assert batch_count == expected_batch_count


async def test_step_of_fixed_length_spreads_its_samples_over_duration_s():
    harness = await create_harness(64, min_batch_samples=4)
    batches = harness.learner.stream_batches(duration_s=4000)
    assert len((await anext(batches)).samples) == 4
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(anext(batches), 0.2)


@pytest.mark.parametrize(
    ("sealed_count", "replay_s", "expected_duration_s"),
    [(64, 4000, 4000), (64, 0, 0), (32, 0, 2000), (32, 3000, 4000), (32, 5000, 5000)],
)
async def test_replay_of_the_open_step_counts_toward_duration_s(
    monkeypatch, sealed_count, replay_s, expected_duration_s
):
    harness = await create_harness(sealed_count, min_batch_samples=4, max_batch_samples=64)
    assert len(await harness.collect_samples()) == sealed_count
    await harness.restart_learner()
    get_time, skipped_s = time.monotonic, 0.0

    async def skip_sleep(planner, deadline):
        nonlocal skipped_s
        skipped_s += max(0, min(deadline, planner._ends_at) - time.monotonic())

    monkeypatch.setattr(time, "monotonic", lambda: get_time() + skipped_s)
    monkeypatch.setattr(StepPlanner, "_sleep_until", skip_sleep)
    async for batch in harness.learner.stream_batches(duration_s=4000):
        skipped_s += replay_s * len(batch.samples) / sealed_count
    assert skipped_s == pytest.approx(expected_duration_s, abs=100)


async def test_step_of_fixed_length_still_waits_for_min_batch_samples():
    harness = await create_harness(16)
    step = asyncio.create_task(harness.collect_samples(duration_s=0.01))
    assert not (await asyncio.wait([step], timeout=0.1))[0]
    harness.deliver_samples(harness.lease_tasks(16))
    assert len(await step) == 32


@pytest.mark.parametrize(
    "options", [{"seal_size": 0}, {"duration_s": float("nan")}, {"read_ahead_mb": -1}]
)
async def test_invalid_option_is_named(options):
    harness = await create_harness(32)
    with pytest.raises(ValueError, match=next(iter(options))):
        await harness.collect_samples(**options)


async def test_client_reads_while_the_trainer_blocks_its_event_loop(tmp_path, monkeypatch):
    read_samples, read_count = SampleReader.read_claimed_samples, threading.Semaphore(0)

    async def read_and_count_samples(reader, records):
        samples = await read_samples(reader, records)
        read_count.release(len(samples))
        return samples

    monkeypatch.setattr(SampleReader, "read_claimed_samples", read_and_count_samples)
    async with open_cluster(tmp_path) as cluster, connect_learner(cluster.config_path) as client:
        await client.open_session(lambda: build_trainer_state(0))
        await start_worker(cluster, "worker", "ana")
        assert [batch async for batch in client.stream_batches()]
        for _ in range(2 * BATCH_SAMPLE_COUNT):
            assert read_count.acquire(timeout=WAIT_TIMEOUT_S)
