"""No version is published without a sealed batch, whichever calls the trainer uses."""

import asyncio
import contextlib

import pytest
from msgspec.structs import replace

from rollex.learner.batches import Rank, TrainerState
from rollex.learner.client import LearnerClient
from rollex.learner.threads import enter_in_thread
from rollex.protocol.commands import OpenSession, StageUploads
from rollex.protocol.errors import CorruptDataError, RefusedError
from rollex.protocol.settings import RetentionSettings
from tests.support.cluster import build_trainer_state
from tests.support.exchange import create_upload
from tests.support.learners import create_learner_harness
from tests.support.waiting import wait_until

BATCH_SIZE, STEP_SIZE = 4, 16


async def create_harness():
    sizes = {"min_batch_samples": STEP_SIZE, "max_batch_samples": STEP_SIZE}
    harness = await create_learner_harness(group_size=BATCH_SIZE, **sizes)
    harness.deliver_samples(harness.lease_tasks(2 * STEP_SIZE), [0.0, 1.0] * STEP_SIZE)
    return harness


def describe_batch(batch):
    return batch.step, batch.index, [(s.record.sample_id, s.advantage) for s in batch.samples]


async def seal_batches(learner, count):
    return [
        describe_batch(await learner.seal_batch(await learner.claim_samples(BATCH_SIZE)))
        for _ in range(count)
    ]


async def test_claims_and_seals_replay_published_steps_and_the_open_one():
    harness = await create_harness()
    state = TrainerState(build_trainer_state(1).weights)
    published = await seal_batches(harness.learner, 4)
    await harness.learner.publish_version(state)
    unpublished = await seal_batches(harness.learner, 2)

    await harness.restart_learner()
    assert await seal_batches(harness.learner, 4) == published
    await harness.learner.publish_version(state)
    batches = await seal_batches(harness.learner, 4)
    assert batches[:2] == unpublished
    assert [(index, len(samples)) for _, index, samples in batches[2:]] == [(2, 4), (3, 4)]
    await harness.publish_version()
    assert harness.root.step_sample_count == STEP_SIZE


async def test_replayed_step_is_not_published_without_one_of_its_batches():
    harness = await create_harness()
    state = TrainerState(build_trainer_state(1).weights)
    await seal_batches(harness.learner, 4)
    await harness.learner.publish_version(state)
    await harness.restart_learner()
    await seal_batches(harness.learner, 2)
    with pytest.raises(RefusedError, match=r"batches \[2, 3\] are sealed"):
        await harness.learner.publish_version(state)


async def test_claim_that_is_taken_ahead_does_not_end_a_replay():
    harness = await create_harness()
    states, expected = [TrainerState(build_trainer_state(n).weights) for n in (1, 2)], []
    for state in states:
        expected += await seal_batches(harness.learner, 2)
        await harness.learner.publish_version(state)
    await harness.restart_learner()
    learner, claims, batches = harness.learner, [], []
    for state in [*states, build_trainer_state(3)]:
        while len(batches) < 2 * (learner.step + 1):
            while len(claims) < 2:
                claims.append(await learner.claim_samples(BATCH_SIZE))
            if (batch := await learner.seal_batch(claims.pop(0))).samples:
                batches.append(describe_batch(batch))
        await learner.publish_version(state)
    assert batches[:4] == expected
    assert len({key for _, _, samples in batches for key, _ in samples}) == 6 * BATCH_SIZE


async def test_open_claims_get_different_sealed_batches_and_each_is_returned_once():
    harness = await create_harness()
    expected = await seal_batches(harness.learner, 2)
    await harness.restart_learner()
    learner = harness.learner
    claims = [await learner.claim_samples(BATCH_SIZE) for _ in range(3)]
    assert len((await learner.seal_batch(claims[2])).samples) == BATCH_SIZE
    with pytest.raises(RefusedError, match=r"batches \[0, 1\] are sealed"):
        await harness.publish_version()
    for claim, batch in zip(claims, expected, strict=False):
        withheld_ids = [claim.samples[0].record.sample_id]
        assert describe_batch(await learner.seal_batch(claim, withheld_ids)) == batch
        assert (await learner.seal_batch(claim)).samples == []
    await harness.publish_version()


async def test_claims_follow_the_batches_that_read_sealed_batches_has_yielded():
    harness = await create_harness()
    expected = await seal_batches(harness.learner, 2)
    await harness.restart_learner()
    assert [describe_batch(b) async for b in harness.learner.read_sealed_batches()] == expected
    assert [index for _, index, _ in await seal_batches(harness.learner, 2)] == [2, 3]


@pytest.mark.parametrize("rank_index", [0, 1])
async def test_rank_that_leaves_a_replay_early_cannot_finish_the_step(rank_index):
    harness = await create_harness()
    await seal_batches((await harness.start_ranks(2))[rank_index], 2)
    ranks = await harness.start_ranks(2)
    states = [build_trainer_state(1), None]
    other = asyncio.create_task(ranks[1 - rank_index].publish_version(states[1 - rank_index]))
    await anext(ranks[rank_index].stream_batches())
    with pytest.raises(RefusedError, match=rf"batches \[1\] .* rank {rank_index} has not received"):
        await ranks[rank_index].publish_version(states[rank_index])
    assert harness.root.version == 0

    await seal_batches(ranks[rank_index], 1)
    assert await ranks[rank_index].publish_version(states[rank_index]) == await other == 1


async def test_rank_with_other_batch_settings_divides_a_step_as_rank_0_does():
    harness = await create_harness()
    sealed = await seal_batches(harness.learner, 3)
    outdated = replace(harness.settings, min_batch_samples=2, max_batch_samples=2)
    ranks = [LearnerClient(s, harness.ledger, harness.stores) for s in (harness.settings, outdated)]
    replayed_ids = []
    for index, rank in enumerate(ranks):
        await rank.open_session(None, Rank(index, 2, 1000))
        async for batch in rank.read_sealed_batches():
            replayed_ids += [sample.record.sample_id for sample in batch.samples]
    assert replayed_ids == [sample_id for _, _, samples in sealed for sample_id, _ in samples]


async def test_rank_that_lists_fewer_cells_than_rank_0_cannot_join():
    harness = await create_harness()
    harness.apply(OpenSession(1000, harness.settings, rank_count=2, cell_count=2))
    with pytest.raises(RefusedError, match="rank 1 lists 1 cells, but that of rank 0 lists 2"):
        await harness.learner.open_session(None, Rank(1, 2, 1000))
    assert [*harness.root.rank_nonces] == [0]


async def test_batch_with_a_part_in_an_unlisted_cell_is_not_replayed_without_it():
    harness = await create_harness()
    await seal_batches(harness.learner, 1)
    batches = harness.root.batches[0]
    batches[0] = replace(batches[0], cell_indexes=(0, 1), sample_count=2 * BATCH_SIZE)
    await harness.restart_learner()
    with pytest.raises(CorruptDataError, match=r"hold 8 samples .* but 4 were read"):
        await harness.collect_samples()


def open_threaded_learner(harness):
    """As `connect_learner` does, give the client a thread and an event loop of its own."""

    @contextlib.asynccontextmanager
    async def open_learner():
        await harness.restart_learner()
        yield harness.learner
        await harness.learner.close()

    return enter_in_thread(open_learner())


async def cancel_after_return(monkeypatch, call):
    """Block this loop until `call` has returned on the client's loop, and then cancel it."""
    futures, submit = [], asyncio.run_coroutine_threadsafe

    def record_future(*arguments):
        futures.append(submit(*arguments))
        return futures[-1]

    with monkeypatch.context() as patch:
        patch.setattr(asyncio, "run_coroutine_threadsafe", record_future)
        task = asyncio.ensure_future(call)
        await asyncio.sleep(0)
    futures[0].result(timeout=60)
    task.cancel()
    await asyncio.wait([task])
    assert task.cancelled()


@pytest.mark.parametrize("sealed_count", [0, 1])
async def test_claim_that_is_cancelled_after_it_has_returned_goes_to_the_next_claim(
    monkeypatch, sealed_count
):
    harness = await create_harness()
    await seal_batches(harness.learner, sealed_count)
    async with open_threaded_learner(harness) as learner:
        await cancel_after_return(monkeypatch, learner.claim_samples(BATCH_SIZE))
        [(_, _, samples)] = await seal_batches(learner, 1)
    assert [sample_id for sample_id, _ in samples] == [1, 2, 3, 4]


@pytest.mark.parametrize("is_streaming", [False, True])
async def test_batch_that_a_cancellation_has_dropped_blocks_the_publication(
    monkeypatch, is_streaming
):
    harness = await create_harness()
    async with open_threaded_learner(harness) as learner:
        if is_streaming:
            call = anext(learner.stream_batches(seal_size=BATCH_SIZE))
        else:
            call = learner.seal_batch(await learner.claim_samples(BATCH_SIZE))
        await cancel_after_return(monkeypatch, call)
        with pytest.raises(RefusedError, match=r"batches \[0\] are sealed"):
            await harness.publish_version()
        assert [index for _, index, _ in await seal_batches(learner, 1)] == [0]
        await harness.publish_version()


@pytest.mark.parametrize("options", [{}, {"min_count": BATCH_SIZE, "wait_s": 3600}])
async def test_trainer_gets_more_than_min_batch_samples_at_the_disk_limit(options, monkeypatch):
    monkeypatch.setattr("rollex.learner.client.POLL_S", 0.01, raising=False)
    retention = RetentionSettings(disk_limit_mb=100)
    harness = await create_learner_harness(
        min_batch_samples=1, max_batch_samples=STEP_SIZE, retention=retention
    )
    harness.apply(StageUploads(1, [create_upload("upload", 100_000_000)]))
    harness.state.scheduling.step_duration_ms = 100
    harness.time_ms = harness.ledger.time_ms = 1000

    async def seal_step():
        sealed_count = 0
        while sealed_count < STEP_SIZE:
            claim = await harness.learner.claim_samples(BATCH_SIZE, **options)
            sealed_count += len((await harness.learner.seal_batch(claim)).samples)

    def supply_samples():
        harness.deliver_samples(harness.volunteer.request_grant(1).leases)
        return sealing.done()

    sealing = asyncio.create_task(seal_step())
    await wait_until(supply_samples)
    await sealing
    assert harness.state.totals.acknowledged_count == STEP_SIZE
