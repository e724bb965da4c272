"""`claim_samples` and `seal_batch`, when calls wait, fail or are cancelled."""

import asyncio
import itertools
import random
from unittest.mock import AsyncMock

import pytest

from rollex.exchange.cell.verification.audits import start_probation_audits
from rollex.protocol.commands import AddBan
from rollex.protocol.errors import UnavailableError
from rollex.protocol.samples import SampleState
from tests.support.exchange import check_invariants
from tests.support.learners import PAYLOAD, PayloadStores, create_learner_harness


async def create_learner(group_size):
    harness = await create_learner_harness(group_size=group_size)
    return harness, harness.ledger, harness.learner


def add_samples(harness, count, missing_share=0.0):
    """Verify about `count` samples with various rewards. A missing one leaves its group open."""
    rng, harness.volunteer = random.Random(count), harness.add_volunteer(slot_count=1000)
    for _ in range(count):
        lease = harness.volunteer.take_lease()
        if rng.random() >= missing_share:
            harness.deliver_samples([lease], [rng.random()])


def describe_batch(batch):
    return batch.index, [(s.record, s.advantage) for s in batch.samples], batch.statistics


@pytest.mark.parametrize(("group_size", "expected_count"), [(8, 2048), (7, 2044), (300, 1800)])
async def test_large_batch_has_whole_groups_and_is_replayed_unchanged(group_size, expected_count):
    harness, _, learner = await create_learner(group_size)
    add_samples(harness, 2400)
    batch = await learner.seal_batch(await learner.claim_samples(10_000, min_count=1000))

    assert len(batch.samples) == expected_count
    assert {statistics.count for statistics in batch.statistics.values()} == {group_size}
    [replayed] = [batch async for batch in learner.read_sealed_batches()]
    assert describe_batch(replayed) == describe_batch(batch)
    check_invariants(harness.state)


@pytest.mark.parametrize("count", [129, 256, 1000])
async def test_incomplete_groups_reach_min_count_and_at_most_one_is_split(count):
    harness, _, learner = await create_learner(group_size=16)
    add_samples(harness, 1600, missing_share=0.2)
    claim = await learner.claim_samples(count, min_count=count, allow_partial=True)

    assert len(claim.samples) == count
    group_ids = {sample.record.task_id // 16 for sample in claim.samples}
    assert sum(bool(harness.state.scheduling.groups[key].verified_ids) for key in group_ids) <= 1


async def test_concurrent_claims_are_full_and_disjoint():
    harness, _, learner = await create_learner(group_size=8)
    add_samples(harness, 256)
    claims = await asyncio.gather(*(learner.claim_samples(64) for _ in range(4)))
    assert len({sample.record.sample_id for claim in claims for sample in claim.samples}) == 256


async def test_claim_waits_for_all_of_min_count():
    harness, _, learner = await create_learner(group_size=1)
    add_samples(harness, 299)
    claiming = asyncio.create_task(learner.claim_samples(2048, min_count=300, wait_s=60))
    await asyncio.sleep(0.05)
    assert not harness.state.state_counts[SampleState.CLAIMED]
    add_samples(harness, 1)
    assert len((await claiming).samples) == 300


async def test_more_than_256_claims_may_be_open():
    harness, _, learner = await create_learner(group_size=1)
    add_samples(harness, 300)
    assert all([(await learner.claim_samples(1)).samples for _ in range(300)])


async def test_samples_of_a_claim_that_is_cancelled_while_waiting_go_to_the_next_claim():
    harness, _, learner = await create_learner(1)
    add_samples(harness, 400)
    await learner.seal_batch(await learner.claim_samples(300))
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(learner.claim_samples(2048, min_count=300, wait_s=60), 1)
    batch = await learner.seal_batch(await learner.claim_samples(2048))
    assert len(batch.samples) == 100


async def cancel_claim(learner, max_count, loop_iteration_count):
    """Return the claim if it finished within `loop_iteration_count`, and otherwise None."""
    claiming = asyncio.create_task(learner.claim_samples(max_count))
    for _ in range(loop_iteration_count):
        await asyncio.sleep(0)
    claiming.cancel()
    await asyncio.wait([claiming])
    return None if claiming.cancelled() else claiming.result()


@pytest.mark.parametrize("cancellation_count", [1, 2])
async def test_claim_that_is_cancelled_at_any_await_loses_no_sample(cancellation_count):
    for loop_iteration_count in itertools.count():
        harness, _, learner = await create_learner(group_size=1)
        add_samples(harness, 150)
        for _ in range(cancellation_count):
            if await cancel_claim(learner, 2048, loop_iteration_count):
                return
        batch = await learner.seal_batch(await learner.claim_samples(2048))
        assert len(batch.samples) == 150
        check_invariants(harness.state)


async def test_samples_of_a_failed_claim_are_divided_among_smaller_claims(monkeypatch):
    harness, _, learner = await create_learner(group_size=1)
    add_samples(harness, 300)
    with monkeypatch.context() as patch, pytest.raises(UnavailableError):
        patch.setattr(PayloadStores, "get_blobs", AsyncMock(side_effect=UnavailableError("")))
        await learner.claim_samples(2048)
    batches = [await learner.seal_batch(await learner.claim_samples(200)) for _ in range(2)]
    assert [len(batch.samples) for batch in batches] == [200, 100]


async def test_ban_during_a_read_does_not_block_the_claim_while_a_store_is_down(monkeypatch):
    monkeypatch.setattr("rollex.ledger.client.blobs.STALLED_READ_INTERVAL_S", 0.01)
    harness, ledger, learner = await create_learner(group_size=1)
    add_samples(harness, 3)
    add_samples(harness, 5)
    read_counts = []

    async def get_blobs(_stores, digests):
        """Every read is slow, and one of a deleted blob waits for the third store."""
        read_counts.append(len(digests))
        await asyncio.sleep(0.05)
        if len(digests) == 8:
            await ledger.submit(AddBan(harness.state.samples[1].worker_id, "test"))
            await asyncio.Future()
        return [PAYLOAD] * len(digests)

    monkeypatch.setattr(PayloadStores, "get_blobs", get_blobs)
    claim = await asyncio.wait_for(learner.claim_samples(8), 5)
    assert read_counts == [8, 5]
    assert len((await learner.seal_batch(claim)).samples) == 5


async def test_buffered_sample_that_is_reexecuted_and_claimed_again_is_listed_once(monkeypatch):
    harness, _, learner = await create_learner(1)
    add_samples(harness, 20)
    with monkeypatch.context() as patch, pytest.raises(UnavailableError):
        patch.setattr(PayloadStores, "get_blobs", AsyncMock(side_effect=UnavailableError("")))
        await learner.claim_samples(2048)
    start_probation_audits(harness.state, list(harness.state.samples))
    harness.verify_all()
    claim = await learner.claim_samples(2048)
    assert len(claim.samples) == len((await learner.seal_batch(claim)).samples) == 20
