"""A worker whose completions keep the scorer busy, as programs that sleep do."""

import asyncio
from functools import partial
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from rollex.execution.inline import InlineRunner
from rollex.protocol.commands import AddBan
from rollex.protocol.samples import SampleState
from rollex.verifier import slots
from rollex.verifier.service import VerifierOptions, run_verifier
from tests.support.exchange import NO_AUDITS
from tests.support.volunteers import cancel_task, create_inline_runner, open_memory_cluster
from tests.support.waiting import wait_until


class BlockingScorer(InlineRunner):
    """Scoring one of `slow_ids` takes a permit."""

    def __init__(self, *arguments, slow_ids, permits, **options):
        super().__init__(*arguments, **options)
        self._slow_ids, self._permits = slow_ids, permits

    async def score_payloads(self, jobs, payloads):
        for job in jobs:
            if job.sample_id in self._slow_ids:
                await self._permits.acquire()
        return await super().score_payloads(jobs, payloads)


@pytest.mark.parametrize("batch_size", [1, 4])
async def test_slow_samples_delay_no_other_worker_and_end_with_a_ban(batch_size, monkeypatch):
    monkeypatch.setattr(slots, "BATCH_TIMEOUT_S", 0.1)
    async with open_memory_cluster() as cluster:
        slow = cluster.add_volunteer()
        await slow.submit_samples(10)
        await cluster.add_volunteer().submit_samples(5)
        permits = asyncio.Semaphore(0)
        runner_type = partial(BlockingScorer, slow_ids=slow.acknowledged_ids, permits=permits)
        create_runner = partial(
            create_inline_runner, runner_type=runner_type, slot_count=2, batch_size=batch_size
        )
        verifier = asyncio.create_task(
            run_verifier(VerifierOptions(), cluster.ledger, cluster.stores, create_runner)
        )
        try:
            await wait_until(lambda: cluster.state.state_counts[SampleState.VERIFIED] == 5)
            await cluster.ledger.submit(AddBan(0, ""))
            await asyncio.sleep(2 * slots.MIN_SLOW_SCORING_S)
            permits.release()
            [process] = cluster.state.verification.verifiers.values()
            await wait_until(lambda: not process.assignments[False].assigned_at_ms)
        finally:
            await cancel_task(verifier)


async def test_sample_that_is_slow_to_score_is_reexecuted():
    class SleepingScorer(InlineRunner):
        async def score_payloads(self, jobs, payloads):
            await asyncio.sleep(2 * slots.MIN_SLOW_SCORING_S)
            return await super().score_payloads(jobs, payloads)

    async with open_memory_cluster(verification=replace(NO_AUDITS, max_audit_rate=1e-9)) as cluster:
        await cluster.add_volunteer().submit_samples()
        create_runner = partial(create_inline_runner, runner_type=SleepingScorer)
        verifier = asyncio.create_task(
            run_verifier(VerifierOptions(), cluster.ledger, cluster.stores, create_runner)
        )
        await wait_until(lambda: cluster.state.totals.reexecuted_count)
        await cancel_task(verifier)


async def test_scorer_that_is_always_slow_soon_causes_no_reexecution():
    verifier_slots = slots.VerifierSlots(1)
    assert not any([verifier_slots.record_scoring_time(0, 5.0) for _ in range(200)][100:])


def list_batch_sizes(verifier_slots, worker_ids):
    samples = [Mock(worker_id=worker_id) for worker_id in worker_ids]
    return [len(samples[part]) for part in verifier_slots.split_rescores(samples)]


async def test_batches_follow_the_scorers_speed_and_omit_slow_workers():
    verifier_slots = slots.VerifierSlots(1, batch_size=2)
    assert list_batch_sizes(verifier_slots, range(5)) == [2, 2, 1]
    for _ in range(100):
        verifier_slots.record_batch_time(10, 0.001)
    assert list_batch_sizes(verifier_slots, range(200)) == [128, 72]

    assert verifier_slots.record_scoring_time(7, 10.0)
    assert list_batch_sizes(verifier_slots, [1, 2, 7, 7, 3, 4]) == [2, 1, 1, 2]

    verifier_slots.record_batch_time(1, 1.0)
    assert list_batch_sizes(verifier_slots, range(3)) == [1, 1, 1]
