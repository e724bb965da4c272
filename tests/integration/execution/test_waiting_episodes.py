"""A worker's decode loop, while an episode waits for its tool."""

import asyncio

import pytest

from rollex.execution.decode_loop import DecodeLoop
from rollex.execution.engine import Engine
from rollex.execution.interface import Failure, Job
from rollex.execution.progress import DecodeProgress
from rollex.policies.synthetic import SyntheticPolicy
from rollex.protocol.manifests import Weights
from rollex.protocol.payloads import decode_payload
from rollex.protocol.run import PluginSpec, Problem, SamplingParameters
from rollex.protocol.seeds import ALL_POSITIONS, build_position_seeds
from rollex.protocol.segments import Segment
from tests.support.waiting import wait_until

VERSIONS = [Weights(version, bytes([version]) * 32, b"") for version in range(2)]
TOOL = PluginSpec("synthetic", {"call_count": 2})
WHOLE = (Segment(0, ALL_POSITIONS),)


class LocalEngine:
    def __init__(self):
        self.engine = Engine(SyntheticPolicy(20), None, SamplingParameters(64))
        self.progress = DecodeProgress()
        self.loop = DecodeLoop(self, self.progress)
        self.loop.load_weights(VERSIONS[0])
        self.tool_may_answer, self.has_pending_crash = asyncio.Event(), False

    async def decode_steps(self, *arguments):
        await asyncio.sleep(0)
        if self.has_pending_crash:
            self.has_pending_crash, self.engine._batch = False, None
            return Failure("the engine crashed")
        return self.engine.decode_steps(*arguments)

    async def report_scores(self, jobs, payloads, *, is_idle):
        return payloads

    async def run_tool(self, job, payload):
        await self.tool_may_answer.wait()
        return self.engine.continue_episode(job, payload, may_run_code=False)

    async def generate_sample(self, sample_id, tool=None, reservations=WHOLE):
        seeds = build_position_seeds(0, bytes(8))
        job = Job(sample_id, 0, Problem("a", None, tool), 0, None, b"", seeds, reservations)
        [output] = await self.loop.generate_payloads([job])
        return decode_payload(output.payload).generation

    async def start_episode(self, reservations=WHOLE):
        task = asyncio.create_task(self.generate_sample(0, TOOL, reservations))
        await wait_until(lambda: self.progress.suspended_ids == {0})
        return task


@pytest.fixture
async def engine():
    engine = LocalEngine()
    yield engine
    await engine.loop.close()


@pytest.mark.parametrize("has_crash", [False, True])
async def test_other_sequences_go_on_and_a_restart_discards_the_pending_answer(engine, has_crash):
    episode = await engine.start_episode()
    engine.has_pending_crash = has_crash
    assert len((await engine.generate_sample(1)).token_ids) == 20
    assert not episode.done()
    engine.tool_may_answer.set()
    assert [each.position for each in (await episode).observations] == [16, 32]
    assert not engine.progress.suspended_ids


@pytest.mark.parametrize(("old_count", "is_switch_delayed"), [(16, False), (20, True)])
async def test_switch_waits_only_for_reserved_tokens(engine, old_count, is_switch_delayed):
    episode = await engine.start_episode((Segment(0, old_count), Segment(1, 100)))
    unload = asyncio.create_task(engine.loop.unload_weights(1))
    done, _ = await asyncio.wait([unload], timeout=0.05 if is_switch_delayed else None)
    assert bool(done) != is_switch_delayed
    engine.tool_may_answer.set()
    await unload
    engine.loop.load_weights(VERSIONS[1])
    assert (await episode).segments == (Segment(0, old_count), Segment(1, 48 - old_count))


async def test_cancelled_episode_leaves_nothing_behind(engine):
    (await engine.start_episode()).cancel()
    await wait_until(lambda: not engine.progress.suspended_ids)
    engine.tool_may_answer.set()
    assert len((await engine.generate_sample(1, TOOL)).observations) == 2
    assert 0 not in engine.engine._batch.count_tokens()
