"""The shipped decode loop on a simulated engine, in virtual time."""

import asyncio
import contextlib
import selectors

import pytest

from rollex.bench.fleet.calls import MachineLog
from rollex.bench.fleet.misbehavior import Misbehavior
from rollex.bench.fleet.runner import SleepingRunner
from rollex.bench.fleet.slots import SlotMeter
from rollex.bench.metrics.truth import Progress, SampleTruth
from rollex.bench.workload.fleet import draw_fleet
from rollex.execution.decode_loop import DECODE_CALL_S
from rollex.execution.interface import Failure
from rollex.policies.interface import Agreement
from rollex.protocol.manifests import Weights
from rollex.protocol.payloads import decode_payload
from tests.support.plugins import create_job
from tests.support.workloads import create_fleet_context, load_quiet_workload

# A server has 4 slots of 100 tokens a second, and takes 2 s for a prompt and 0.1 s for a score.
OVERRIDES = (
    "duration_s=9000",
    "measure_from_s=0",
    "measure_until_s=9000",
    "classes.2.concurrency=4",
    "classes.2.seconds_per_sample={median=20}",
    "samples.tokens={median=2000, sigma=0.5, min=1000}",
    "samples.prompt_tokens=2000",
    "samples.prefill_cost_share=0.1",
    "samples.score_ms={median=100}",
    "model.switch_s=0.5",
)
VERSIONS = [Weights(version, bytes([version]) * 32, b"") for version in range(4)]


class SkippingSelector(selectors.SelectSelector):
    """Advances `time_s` instead of waiting, and overshoots by `delay_s`."""

    time_s = delay_s = 0.0

    def select(self, timeout):
        self.time_s += timeout and timeout + self.delay_s
        return []


class Server:
    def __init__(self, context):
        self.context, self.samples = context, context.samples
        self.selector = SkippingSelector()
        self.loop = asyncio.SelectorEventLoop(self.selector)
        self.loop.time = context.clock.get_time_s = lambda: self.selector.time_s
        context.clock.start(0)
        machines = draw_fleet(context.workload).machines
        machine = next(machine for machine in machines if machine.hardware.class_name == "server")
        log = MachineLog(context, machine)
        self.slot_seconds = log.truth.slot_seconds
        self.meter = SlotMeter(machine, log)
        self.runner = SleepingRunner(machine, log, self.meter, Misbehavior(None, log))
        self.loop.call_soon(self.runner.load_weights, VERSIONS[0])

    async def generate_sample(self, sample_id, start_s=0, token_counts=None):
        await asyncio.sleep(start_s)
        self.samples[sample_id] = SampleTruth(0, sample_id, sample_id, 0, 0, 0, 0)
        job = create_job(sample_id, self.context.problems[sample_id], token_counts)
        return (await self.runner.generate_payloads([job]))[0]

    def run_together(self, *coroutines):
        tasks = map(self.loop.create_task, coroutines)
        return self.loop.run_until_complete(asyncio.gather(*tasks, return_exceptions=True))


@pytest.fixture
def server(tmp_path):
    context = create_fleet_context(load_quiet_workload(*OVERRIDES), tmp_path)
    server = Server(context)
    with contextlib.closing(context.recorder), contextlib.closing(server.loop):
        yield server


def test_samples_join_and_leave_the_batch_independently(server):
    server.run_together(*(server.generate_sample(index, start_s=index) for index in range(4)))
    for sample in server.samples.values():
        delay_s = sample.ended_at_s - sample.started_at_s - (2 + sample.token_count / 100 + 0.1)
        assert -1e-6 < delay_s <= 2 * DECODE_CALL_S
    token_count = sum(sample.token_count for sample in server.samples.values())
    expected = {"prefill": 4 * 2, "generating": token_count / 100}
    assert {use: server.slot_seconds[use] for use in expected} == pytest.approx(expected)
    assert "scoring" not in server.slot_seconds


def test_only_scoring_in_excess_of_the_slots_takes_slot_time(server):
    server.meter.change_job_count(5)
    server.meter.change_scoring_count(5)
    server.selector.time_s += 2
    server.meter.flush_idle_time()
    assert server.slot_seconds == {"scoring": 2, "disconnected": 6}


def test_running_sample_continues_on_each_new_version(server):
    server.loop.call_at(3, server.runner.load_weights, VERSIONS[1])
    server.loop.call_at(7.5, server.runner.load_weights, VERSIONS[3])
    [output] = server.run_together(server.generate_sample(1, 0, {0: 100, 1: 300, 3: 10_000}))

    generation = decode_payload(output.payload).generation
    assert generation.segments == server.samples[1].segments
    assert [segment.version for segment in generation.segments] == [output.version, 1, 3]
    assert [segment.token_count for segment in generation.segments[:2]] == [100, 300]
    assert server.slot_seconds["suspended"] == pytest.approx(1, abs=0.1)
    assert server.slot_seconds["switching_version"] == pytest.approx(2 * 0.5)
    [replay] = server.context.model.start_replays(server.context.problems[1].prompt, 1, generation)
    for segment in generation.segments:
        comparison = replay.check_segment(VERSIONS[segment.version], segment.token_count)
        assert comparison.agreement is Agreement.MATCH


@pytest.mark.parametrize("other_ids", [[], [2]])
def test_cancelled_sample_stops_and_counts_its_tokens(server, other_ids):
    cancelled = asyncio.wait_for(server.generate_sample(1), 2.5)
    server.run_together(cancelled, asyncio.sleep(3), *map(server.generate_sample, other_ids))
    assert server.samples[1].generated_token_count == pytest.approx(50, abs=2.1)


def test_poisoned_task_fails_alone_and_the_others_restart(server):
    server.context.model.is_poisoned = lambda task_id, _: task_id == 3
    results = server.run_together(*(server.generate_sample(index, index) for index in range(4)))
    assert [isinstance(result, Failure) for result in results] == [False, False, False, True]
    progress = [sample.progress for sample in server.samples.values()]
    assert progress == [Progress.FINISHED] * 3 + [Progress.CRASHED]
    assert server.slot_seconds["poisoned"] == pytest.approx((4 + 1) * 5)


def test_slot_time_adds_up_when_the_driver_is_late(server):
    server.selector.delay_s = 3
    server.run_together(*map(server.generate_sample, range(3)))
    server.meter.change_idle_count(0, 9000)
    assert server.slot_seconds["driver_delay"] > 3
    assert sum(server.slot_seconds.values()) == pytest.approx(4 * 9000)
