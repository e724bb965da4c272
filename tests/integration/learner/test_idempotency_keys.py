"""A task change with a named key takes effect once. Default keys are in test_replayed_calls.py."""

import lzma
import random
from pathlib import Path

import pytest
from msgspec import msgpack

from rollex import ConfigError, RefusedError, TrainerState
from rollex.exchange.machine import Exchange
from rollex.exchange.root import idempotency
from rollex.protocol.commands import ChangeTask, SetProblemWeights
from rollex.protocol.queries import GetStatus
from rollex.protocol.run import PluginSpec
from rollex.protocol.task_changes import UNIT_WEIGHT, TaskChange
from tests.support.cluster import build_trainer_state
from tests.support.learners import create_learner_harness

SETS = {
    "exam": {"name": "arithmetic", "options": {"problem_count": 8}, "is_held_out": True},
    "train": {"name": "synthetic", "options": {"problem_count": 8}},
}
# The snapshot and the blobs that `run_released_trainer` left under 0.6.0.
RELEASED_RUN_PATH = Path(__file__).parent / "data/task-calls-of-0.6.0.msgpack.xz"


async def get_sampling(harness):
    return (await harness.ledger.query(GetStatus())).task.sampling


def get_weights(harness, *indexes):
    return [harness.state.problem_weights.get_weight(index) / UNIT_WEIGHT for index in indexes]


@pytest.mark.parametrize("has_checkpoint", [False, True])
async def test_key_takes_effect_once_in_any_step_and_launch(has_checkpoint):
    harness = await create_learner_harness()
    await harness.publish_version()
    for _ in range(3):
        assert await harness.learner.change_task(idempotency_key="start", temperature=0.8) == 1
        await harness.learner.set_problem_weights({3: 2}, idempotency_key="weights")
        if harness.learner.step == 1 and not harness.learner.is_replaying:
            assert (await get_sampling(harness)).temperature == 0.8
            assert get_weights(harness, 3) == [2]
            harness.apply(ChangeTask(TaskChange(1, temperature=0.5)))
            await harness.learner.set_problem_weights({3: 0})
        assert ((await get_sampling(harness)).temperature, *get_weights(harness, 3)) == (0.5, 0)
        state = build_trainer_state(harness.learner.step + 1)
        await harness.learner.publish_version(
            state if has_checkpoint else TrainerState(state.weights)
        )
        await harness.restart_learner()
    await harness.learner.set_problem_weights({3: 2}, idempotency_key="weights again")
    assert get_weights(harness, 3) == [2]


async def test_schedule_with_names_returns_to_its_startup_value():
    harness = await create_learner_harness()
    for step, temperature in enumerate((0.8, 0.5, 0.8)):
        if step == 2:
            await harness.restart_learner()
        await harness.learner.change_task(idempotency_key=str(step), temperature=temperature)
        await harness.publish_version()
    assert (await get_sampling(harness)).temperature == 0.8


async def test_ignored_repeat_of_a_startup_call_logs_a_warning(caplog):
    harness = await create_learner_harness()
    for _ in range(2):
        await harness.restart_learner()
        await harness.learner.change_task(temperature=0.8)
        await harness.publish_version()
    assert caplog.text.count("pass a new idempotency_key") == 1


async def test_key_is_refused_with_other_arguments_and_a_refusal_uses_no_key():
    harness = await create_learner_harness()
    learner = harness.learner
    with pytest.raises(RefusedError, match="group_size"):
        await learner.change_task(idempotency_key="key", group_size=1000)
    await learner.change_task(idempotency_key="key", temperature=0.8, max_tokens=9)
    await learner.change_task(idempotency_key="key", max_tokens=9, temperature=0.8)
    for values in ({"temperature": 0.5}, {"temperature": 0.8, "from_version": 7}):
        with pytest.raises(RefusedError, match="'key' was used with other arguments"):
            await learner.change_task(idempotency_key="key", max_tokens=9, **values)
    with pytest.raises(RefusedError, match="'key' was used with other arguments"):
        await learner.set_problem_weights({3: 0}, idempotency_key="key")
    for name in ("", "k" * 101, "\ud800", 7):
        with pytest.raises(ConfigError, match="1 to 100 printable characters"):
            await learner.change_task(idempotency_key=name, temperature=0.5)
    assert harness.root.task_schedule.changes == (TaskChange(0, 9, 0.8),)


async def test_repeat_finishes_a_call_of_which_only_some_parts_took_effect(monkeypatch):
    monkeypatch.setattr("rollex.learner.task_changes.MAX_SAMPLES_PER_COMMAND", 1)
    harness = await create_learner_harness()
    submit = harness.ledger.submit

    async def fail_second_part(command, **options):
        if isinstance(command, SetProblemWeights) and 4 in command.weights:
            raise ConnectionError
        return await submit(command, **options)

    with monkeypatch.context() as patch:
        patch.setattr(harness.ledger, "submit", fail_second_part)
        with pytest.raises(ConnectionError):
            await harness.learner.set_problem_weights({3: 2, 4: 2}, idempotency_key="key")
    await harness.learner.set_problem_weights({3: 0})
    await harness.restart_learner()
    await harness.learner.set_problem_weights({3: 2, 4: 2}, idempotency_key="key")
    assert get_weights(harness, 3, 4) == [0, 2]


async def test_key_tables_are_bounded_and_forget_no_key(monkeypatch):
    monkeypatch.setattr(idempotency, "MAX_NAMED_KEY_COUNT", 2)
    monkeypatch.setattr(idempotency, "MAX_DEFAULT_KEY_COUNT", 4)
    harness = await create_learner_harness()
    for index in range(10):
        await harness.learner.set_problem_weights({min(index, 3): 2})
        await harness.learner.change_task(idempotency_key=str(index % 2), max_tokens=index % 2 + 1)
    with pytest.raises(RefusedError, match="at most 2 idempotency keys"):
        await harness.learner.change_task(idempotency_key="third", max_tokens=3)
    with pytest.raises(RefusedError, match="can have 4 different calls"):
        await harness.learner.set_problem_weights({4: 2})
    assert get_weights(harness, 4) == [1]
    assert (len(harness.root.startup_keys), len(harness.root.open_step_keys)) == (4, 4)
    await harness.publish_version()
    assert not harness.root.open_step_keys


async def test_crashes_and_ranks_of_a_deterministic_trainer_change_no_value():
    for generator in map(random.Random, range(40)):
        choices = [{key: generator.randint(2, 3)} for key in (3, 3, 4)] + [{3: 4, 4: 4}]
        calls, expected = generator.choices(choices, k=6), {3: 1, 4: 1}
        harness, counts = await create_learner_harness(), generator.choices(range(1, 7), k=3)
        if generator.random() < 0.5:
            await harness.publish_version()
        for count in counts:
            for rank in await harness.start_ranks(generator.randint(1, 2)):
                for weights in calls[:count]:
                    await rank.set_problem_weights(weights)
        for weights in calls[: max(counts)]:
            expected |= weights
        assert get_weights(harness, 3, 4) == [*expected.values()], (calls, counts)


async def test_weights_of_held_out_problems_are_refused(monkeypatch):
    monkeypatch.setattr("rollex.learner.task_changes.MAX_SAMPLES_PER_COMMAND", 1)
    harness = await create_learner_harness(environment=PluginSpec("mix", SETS))
    last_index = len(harness.learner.problems) - 1
    with pytest.raises(RefusedError, match="held-out set 'exam'"):
        await harness.learner.set_problem_weights({last_index: 2, 0: 0})
    with pytest.raises(RefusedError, match="held-out set 'exam'"):
        harness.apply(SetProblemWeights(harness.learner.epoch, {0: 2}))
    assert not harness.root.problem_weights


async def make_startup_calls(learner):
    await learner.change_task(temperature=0.8)
    await learner.change_task(from_version=50, max_tokens=80)
    await learner.set_problem_weights({len(learner.problems) - 1: 2})


async def run_released_trainer():
    harness = await create_learner_harness(environment=PluginSpec("mix", SETS))
    learner, last_index = harness.learner, len(harness.learner.problems) - 1
    await make_startup_calls(learner)
    await harness.publish_version()
    harness.apply(ChangeTask(TaskChange(1, temperature=0.5)))
    harness.apply(ChangeTask(TaskChange(50, max_tokens=50)))
    await learner.set_problem_weights({last_index: 3, 0: 0, 1: 9})
    await harness.publish_version()
    for value in (4, 5):
        await learner.set_problem_weights({last_index - 1: value})
        await learner.change_task(from_version=60, max_tokens=value)
    return lzma.compress(msgpack.encode((harness.exchange.encode_snapshot(), harness.stores.blobs)))


async def test_calls_under_0_6_0_are_repeats_and_its_held_out_weights_are_reset():
    harness = await create_learner_harness(environment=PluginSpec("mix", SETS))
    snapshot, harness.stores.blobs = msgpack.decode(lzma.decompress(RELEASED_RUN_PATH.read_bytes()))
    harness.exchange.state = Exchange.decode_snapshot(snapshot).state
    assert get_weights(harness, 0, 1) == [1, 1]
    await harness.restart_learner()
    learner, last_index = harness.learner, len(harness.learner.problems) - 1
    await make_startup_calls(learner)
    await learner.set_problem_weights({last_index - 1: 4})
    await learner.change_task(from_version=60, max_tokens=4)
    assert get_weights(harness, last_index - 1, last_index) == [5, 3]
    expected = TaskChange(1, temperature=0.5), TaskChange(50, 50), TaskChange(60, 5)
    assert harness.root.task_schedule.changes == expected
