"""A rank prepares batches ahead of a trainer that only collects them, but seals none ahead."""

import asyncio
import math

import pytest

from rollex.learner import read_ahead, seal_queue, steps
from rollex.learner.client import LearnerClient
from rollex.ledger.client.cells import CellClients
from rollex.protocol import commands
from rollex.protocol.samples import SampleState
from tests.support.exchange import check_invariants
from tests.support.learners import create_learner_harness
from tests.support.volunteers import MemoryLedger
from tests.support.waiting import wait_until

SEAL_SIZE = 4
STEP_SIZE = 32
VERIFIED = SampleState.VERIFIED


@pytest.fixture(autouse=True)
def remove_time_limits(monkeypatch):
    monkeypatch.setattr(seal_queue, "MAX_COLLECTION_S", math.inf)
    monkeypatch.setattr(seal_queue, "MAX_IDLE_S", 3600)


async def create_harness(cell_count):
    """The open step's samples are read. Each batch has one sample of `harness.other`."""
    harness = await create_learner_harness(
        group_size=1, min_batch_samples=1, max_batch_samples=STEP_SIZE, max_lag=4
    )
    remotes = [CellClients(MemoryLedger(), harness.stores)] * (cell_count - 1)
    harness.learner = LearnerClient(harness.settings, harness.ledger, harness.stores, None, remotes)
    await harness.learner.open_session(None)
    harness.other, volunteer = harness.add_volunteer(), harness.volunteer
    for index in range(2 * STEP_SIZE):
        harness.volunteer = volunteer if index % SEAL_SIZE else harness.other
        harness.deliver_samples(harness.lease_tasks(1))
    await harness.collect_samples(seal_size=SEAL_SIZE)
    await wait_until(lambda: harness.learner._buffer.has_read_samples(STEP_SIZE))
    await harness.publish_version()
    return harness


async def take_first_batch(harness, monkeypatch):
    """Its seal is answered only once the queue is full. Return it, and the stream."""
    submit, queue = harness.ledger.submit, harness.learner._seal_queue

    async def delay_seal(command, **options):
        if isinstance(command, commands.CommitBatch | commands.SealBatch):
            await wait_until(lambda: not queue.has_room)
        if isinstance(command, commands.CommitBatch):
            prepared = harness.state.batches.prepared_batches
            await wait_until(lambda: len(prepared) > seal_queue.MAX_QUEUED_COUNT)
        return await submit(command, **options)

    batches = harness.learner.stream_batches(seal_size=SEAL_SIZE)
    with monkeypatch.context() as patch:
        patch.setattr(harness.ledger, "submit", delay_seal)
        return await anext(batches), batches


@pytest.mark.parametrize("cell_count", [1, 2])
async def test_batches_are_sealed_only_when_asked_for_and_fill_the_step(cell_count, monkeypatch):
    harness = await create_harness(cell_count)
    first, batches = await take_first_batch(harness, monkeypatch)
    assert len(harness.root.batches[1]) == 1
    sizes = [len(first.samples)] + [len(batch.samples) async for batch in batches]
    assert sizes == [SEAL_SIZE] * (STEP_SIZE // SEAL_SIZE)
    await harness.learner.close()


@pytest.mark.parametrize("cell_count", [1, 2])
async def test_ban_excludes_prepared_samples_and_the_others_are_not_read_again(
    cell_count, monkeypatch
):
    harness = await create_harness(cell_count)
    _, batches = await take_first_batch(harness, monkeypatch)
    harness.apply(commands.AddBan(harness.other.worker_id, "test"))
    monkeypatch.setattr(harness.stores, "get_blobs", None)
    worker_ids = [sample.record.worker_id async for batch in batches for sample in batch.samples]
    honest_count = (STEP_SIZE // SEAL_SIZE - 1) * (SEAL_SIZE - 1)
    assert worker_ids == [harness.volunteer.worker_id] * honest_count
    await harness.publish_version()
    check_invariants(harness.state)
    assert harness.state.state_counts[SampleState.CLAIMED] == 0
    await harness.learner.close()


@pytest.mark.parametrize("cell_count", [1, 2])
@pytest.mark.parametrize("next_call", ["claim", "publish", "stream"])
async def test_samples_of_an_abandoned_loop_go_to_later_claims(cell_count, next_call, monkeypatch):
    harness = await create_harness(cell_count)
    await take_first_batch(harness, monkeypatch)
    learner, sample_ids = harness.learner, []
    if next_call == "publish":
        await harness.publish_version()
    while len(sample_ids) < STEP_SIZE - SEAL_SIZE:
        if next_call == "claim":
            claim = await learner.claim_samples(STEP_SIZE, min_count=1, wait_s=60)
            samples = (await learner.seal_batch(claim)).samples
        else:
            samples = (await harness.collect_samples())[SEAL_SIZE * (learner.step == 1) :]
            await harness.publish_version()
        sample_ids += [sample.record.sample_id for sample in samples]
    assert sorted(sample_ids) == [*range(STEP_SIZE + SEAL_SIZE + 1, 2 * STEP_SIZE + 1)]
    await learner.close()


async def test_batches_that_are_not_asked_for_do_not_stay_prepared(monkeypatch):
    harness = await create_harness(2)
    monkeypatch.setattr(seal_queue, "MAX_IDLE_S", 0.01)
    _, batches = await take_first_batch(harness, monkeypatch)
    await wait_until(lambda: not harness.state.batches.prepared_batches)
    monkeypatch.setattr(seal_queue, "MAX_IDLE_S", 3600)
    assert sum([len(batch.samples) async for batch in batches]) == STEP_SIZE - SEAL_SIZE
    await harness.learner.close()


async def test_trainer_that_trains_inside_its_loop_has_nothing_prepared(monkeypatch):
    monkeypatch.setattr(seal_queue, "MAX_COLLECTION_S", 0)
    harness = await create_harness(2)
    submit = harness.ledger.submit

    async def submit_slowly(command, **options):
        await asyncio.sleep(0.01)
        return await submit(command, **options)

    monkeypatch.setattr(harness.ledger, "submit", submit_slowly)
    async for _ in harness.learner.stream_batches(seal_size=SEAL_SIZE):
        assert not harness.learner._seal_queue.count_samples()
    await harness.learner.close()


@pytest.mark.parametrize("are_seals_brief", [False, True])
async def test_groups_that_expire_in_the_next_step_are_read_before_it(are_seals_brief, monkeypatch):
    monkeypatch.setattr(read_ahead, "_EXPIRING_LEAD_SHARE", 1e6 if are_seals_brief else 0)
    harness = await create_learner_harness(group_size=4, min_batch_samples=4, max_lag=2)
    counts, waiting = harness.state.state_counts, []
    for _ in range(2):
        waiting.append(harness.lease_tasks(4)[0])
        harness.deliver_samples([waiting[-1], *harness.lease_tasks(8)])
        assert len(await harness.collect_samples(seal_size=4)) == 8
        if len(waiting) == 1:
            await harness.publish_version()
    await wait_until(lambda: counts[SampleState.CLAIMED] >= are_seals_brief)
    await asyncio.sleep(0.05)
    states = [harness.get_sample_state(lease).name for lease in waiting]
    assert states == ["CLAIMED" if are_seals_brief else "VERIFIED", "VERIFIED"]
    await harness.publish_version()
    harness.deliver_samples(harness.lease_tasks(4))
    assert len(await harness.collect_samples()) == 5
    await harness.learner.close()


@pytest.mark.parametrize("has_screen", [False, True])
async def test_burst_claims_nothing_after_its_expiring_groups(has_screen, monkeypatch):
    monkeypatch.setattr(steps, "MAX_SAMPLES_PER_COMMAND", SEAL_SIZE)
    monkeypatch.setattr(steps, "_MAX_EXPIRING_CLAIM_AGE_S", math.inf)
    harness = await create_learner_harness(
        group_size=2, min_batch_samples=2, max_batch_samples=128, max_lag=1
    )
    harness.deliver_samples(harness.lease_tasks(2))
    await harness.collect_samples()
    harness.deliver_samples(harness.lease_tasks(2)[:1])
    harness.deliver_samples(harness.lease_tasks(64))
    await wait_until(lambda: harness.learner._buffer.has_read_samples(64))
    await harness.publish_version()
    sample_count = 0
    async for batch in harness.learner.stream_batches((lambda _: ()) if has_screen else None):
        if not sample_count:
            await wait_until(lambda: has_screen or not harness.state.state_counts[VERIFIED])
            harness.deliver_samples(harness.lease_tasks(16))
            await wait_until(lambda: not has_screen or harness.state.state_counts[VERIFIED] <= 1)
            await asyncio.sleep(0.1)
        sample_count += len(batch.samples)
    assert sample_count == 65 + 16 * has_screen
    assert len(await harness.collect_samples()) == 65 + 16
    await harness.learner.close()
