"""A worker's runner whose attention cache holds fewer sequences than it has leases."""

import asyncio

import pytest
from msgspec.structs import replace

from rollex.execution.decode_loop import DecodeLoop
from rollex.execution.engine import Engine
from rollex.execution.interface import Job, Output
from rollex.execution.progress import DecodeProgress
from rollex.policies.int8.device import Device
from rollex.policies.int8.engine import Int8Engine
from rollex.policies.int8.probe import create_seeded_weights
from rollex.policies.int8.reference import ReferenceBackend
from rollex.protocol.run import Problem, SamplingParameters
from rollex.protocol.seeds import ALL_POSITIONS, build_position_seeds
from rollex.protocol.segments import Segment
from tests.support.int8_models import create_policy
from tests.support.waiting import wait_until

WHOLE = (Segment(0, ALL_POSITIONS),)
SPLIT = (Segment(0, 3), Segment(1, ALL_POSITIONS - 3))


class LocalEngine:
    def __init__(self):
        policy = create_policy(stop_ids=())
        device = Device("test", ReferenceBackend, 0, 8, 64)
        policy._engine = Int8Engine(policy.architecture, device, page_count=2, batch_size=8)
        self.versions = [create_seeded_weights(policy.architecture, seed) for seed in range(2)]
        self.engine = Engine(policy, None, SamplingParameters(8))

    async def decode_steps(self, *arguments):
        await asyncio.sleep(0)
        return self.engine.decode_steps(*arguments)

    async def report_scores(self, jobs, payloads, *, is_idle):
        return payloads


@pytest.fixture
async def engine():
    engine, progress = LocalEngine(), DecodeProgress()
    engine.loop, engine.sequences = DecodeLoop(engine, progress), progress.sequences
    engine.loop.load_weights(engine.versions[0])
    yield engine
    await engine.loop.close()


def start_jobs(engine, reservations):
    job = Job(0, 0, Problem("a b"), 0, position_seeds=build_position_seeds(0, bytes(8)))
    jobs = [replace(job, sample_id=i, reservations=each) for i, each in enumerate(reservations)]
    return [asyncio.create_task(engine.loop.generate_payloads([job])) for job in jobs]


async def wait_until_suspended(engine):
    await wait_until(lambda: [each.token_count for each in engine.sequences.values()] == [3, 3, 0])
    await wait_until(lambda: engine.loop._decode_task.done())


async def test_jobs_wait_for_memory_and_give_the_same_samples(engine):
    results = await asyncio.gather(*start_jobs(engine, [WHOLE] * 7))
    assert len({output.payload for [output] in results}) == 1
    assert engine.loop.capacity == 2


async def test_job_longer_than_the_whole_cache_exceeds_memory(engine):
    job = Job(0, 0, Problem("a b"), 0, SamplingParameters(200), reservations=WHOLE)
    [failure] = await engine.loop.generate_payloads([job])
    assert failure.exceeds_memory


async def test_waiting_job_does_not_block_a_change_of_version(engine):
    tasks = start_jobs(engine, [SPLIT] * 3)
    await wait_until_suspended(engine)
    await engine.loop.unload_weights(1)
    engine.loop.load_weights(engine.versions[1])
    [first], [second], [waiting] = await asyncio.gather(*tasks)
    assert isinstance(first, Output)
    assert first == second
    assert waiting.lacks_weights


async def test_cancelled_job_frees_its_memory(engine):
    tasks = start_jobs(engine, [SPLIT, SPLIT, WHOLE])
    await wait_until_suspended(engine)
    tasks[0].cancel()
    assert isinstance((await tasks[2])[0], Output)
    tasks[1].cancel()
