"""Every wait of a learner ends when its run or its session does."""

import asyncio

import pytest
from msgspec.structs import replace

from rollex.learner.batches import Rank
from rollex.learner.client import LearnerClient
from rollex.ledger.client.cells import CellClients
from rollex.protocol.commands import EndRun, OpenSession
from rollex.protocol.errors import Reason, RefusedError
from tests.support.cluster import build_trainer_state
from tests.support.learners import PayloadStores, create_learner_harness
from tests.support.volunteers import MemoryLedger

TIMEOUT_S = 30


def end_run(harness):
    harness.apply(EndRun(harness.state.run_id, None))


def open_other_session(harness):
    harness.apply(OpenSession(2000, harness.settings))


async def assert_fenced(call):
    with pytest.raises(RefusedError, match=Reason.FENCED):
        await asyncio.wait_for(call, TIMEOUT_S)


@pytest.mark.parametrize("has_next_run", [False, True])
async def test_rank_that_starts_after_the_end_of_its_run_is_fenced(monkeypatch, has_next_run):
    monkeypatch.setattr("rollex.learner.ranks.POLL_S", 0.01)
    harness = await create_learner_harness()
    await harness.learner.open_session(None, Rank(0, 2, 1000))
    end_run(harness)
    if has_next_run:
        await harness.restart_learner()
    late_rank = LearnerClient(harness.settings, harness.ledger, harness.stores)
    await assert_fenced(late_rank.open_session(None, Rank(1, 2, 1000)))


@pytest.mark.parametrize("end_session", [end_run, open_other_session])
@pytest.mark.parametrize("call_name", ["checkpoint", "replay", "own replay", "base", "upload"])
async def test_call_that_waits_for_a_store_is_fenced(monkeypatch, end_session, call_name):
    harness = await create_learner_harness(min_batch_samples=2, max_batch_samples=2)
    if "replay" in call_name:
        harness.deliver_samples(harness.lease_tasks(2))
        await harness.collect_samples()
    if call_name != "upload":
        await harness.restart_learner()

    async def wait_for_store(*_arguments, **_options):
        """With one store down, a read of a blob that the other two have freed never returns."""
        end_session(harness)
        await asyncio.Future()

    monkeypatch.setattr(PayloadStores, "get_blobs", wait_for_store)
    monkeypatch.setattr(PayloadStores, "put_blobs", wait_for_store)
    if call_name == "base":
        harness.learner._source._get_blobs = wait_for_store
    calls = {
        "checkpoint": harness.restart_learner,
        "replay": harness.collect_samples,
        "own replay": lambda: harness.learner.claim_samples(2),
    }
    await assert_fenced(calls.get(call_name, harness.publish_version)())


@pytest.mark.parametrize("end_session", [end_run, open_other_session])
async def test_replay_that_waits_for_a_cell_is_fenced(monkeypatch, end_session):
    harness = await create_learner_harness(min_batch_samples=2, max_batch_samples=2)
    harness.deliver_samples(harness.lease_tasks(2))
    await harness.collect_samples()
    batches = harness.root.batches[0]
    batches[0] = replace(batches[0], cell_indexes=(1,))
    remote = CellClients(MemoryLedger(), harness.stores)
    learner = LearnerClient(harness.settings, harness.ledger, harness.stores, None, [remote])
    await learner.open_session(None)

    async def wait_for_cell(*_arguments, **_options):
        end_session(harness)
        await asyncio.Future()

    monkeypatch.setattr(remote.ledger, "query", wait_for_cell)
    await assert_fenced(anext(learner.stream_batches()))
    await learner.close()


async def test_change_of_a_learner_of_the_previous_run_is_fenced():
    harness = await create_learner_harness()
    previous = harness.learner
    end_run(harness)
    await harness.restart_learner()
    await assert_fenced(previous.change_task(temperature=0.5))
    await assert_fenced(previous.add_problem_set("extra", name="synthetic"))
    await assert_fenced(previous.publish_version(build_trainer_state(1)))
