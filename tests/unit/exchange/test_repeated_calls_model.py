"""Random histories of a trainer that restarts and repeats some of its task changes and weights."""

import random

import pytest

from rollex.protocol.commands import ChangeTask, SetProblemWeights
from rollex.protocol.task_changes import TaskChange, quantize_weight
from tests.support.exchange import Harness

# A call is a dict. Its keys are problem indexes, or indexes into this tuple.
TASK_KEYS = ("max_tokens", "temperature", "group_size")
HISTORY_COUNT = 1000

pytestmark = pytest.mark.parametrize("is_weight", [False, True])


def draw_calls(generator, key_count):
    return [
        {
            key: generator.randint(2, 4)
            for key in generator.sample(range(key_count), generator.randint(1, 2))
        }
        for _ in range(4)
    ]


def run_actions(actions, is_weight, from_version=None):
    """Return the value of each key after `actions`, which are calls and the names of events."""
    harness, first_step = Harness(problem_count=4, group_size=4, min_batch_samples=4), 0
    for action in actions:
        step = harness.root.version
        version, flags = from_version or step, (False, step == first_step)
        if action == "restart":
            harness.epoch, first_step = harness.open_session().epoch, step
        elif action == "restart_and_replay":
            harness.epoch, first_step = harness.open_session().epoch, None
        elif action == "publish":
            harness.publish()
        elif action == "operator":
            harness.apply(ChangeTask(TaskChange(version, group_size=1)))
        elif is_weight:
            digest = repr(sorted(action.items())).encode()
            harness.apply(SetProblemWeights(harness.epoch, action, *flags, digest))
        else:
            change = TaskChange(version, **{TASK_KEYS[key]: action[key] for key in action})
            harness.apply(ChangeTask(change, harness.epoch, *flags, version == step))
    if is_weight:
        weights = harness.root.problem_weights.items()
        return {index: weight / quantize_weight(1) for index, (_, weight) in weights}
    return {
        TASK_KEYS.index(key): value
        for change in harness.root.task_schedule.changes
        for key, value in change.get_values().items()
    }


def run_launches(launches, is_weight, restart):
    return run_actions([action for calls in launches for action in (restart, *calls)], is_weight)


def compute_expected_value(launches, key):
    """A launch may repeat each earlier call once without effect, until a new call sets `key`."""
    value, earlier_calls = None, []
    for calls in launches:
        own_calls = [call for call in calls if key in call]
        for call in own_calls:
            if call in earlier_calls:
                earlier_calls.remove(call)
            else:
                value, earlier_calls = call[key], []
        earlier_calls += own_calls
    return value


def test_each_key_follows_the_model(is_weight):
    for generator in map(random.Random, range(HISTORY_COUNT)):
        calls = draw_calls(generator, 3)
        launches = [generator.choices(calls, k=generator.randint(1, 4)) for _ in range(3)]
        values = run_launches(launches, is_weight, "restart_and_replay")
        for key in range(3):
            assert values.get(key) == compute_expected_value(launches, key), (key, launches)


@pytest.mark.parametrize("restart", ["restart", "restart_and_replay"])
def test_crashes_of_a_deterministic_trainer_change_no_value(restart, is_weight):
    for generator in map(random.Random, range(HISTORY_COUNT)):
        calls = generator.choices(draw_calls(generator, 3), k=6)
        launches = [calls[: generator.randint(1, 6)] for _ in range(3)]
        expected = {key: value for call in max(launches, key=len) for key, value in call.items()}
        assert run_launches(launches, is_weight, restart) == expected, launches


@pytest.mark.parametrize("from_version", [None, 50])
def test_restarts_of_ranks_with_startup_calls_change_no_value(from_version, is_weight):
    for generator in map(random.Random, range(HISTORY_COUNT)):
        startup_calls, rank_count = [{0: 9, 1: 9}], generator.randint(1, 2)
        calls = generator.choices(draw_calls(generator, 3), k=3)
        actions = [*startup_calls * rank_count, "publish", {0: 8}, "publish"]
        if generator.random() < 0.5:
            actions += ["restart", *startup_calls * rank_count]
        actions += calls * rank_count
        expected = run_actions(actions, is_weight, from_version)
        for _ in range(2):
            actions += ["restart", *(startup_calls + calls[: generator.randint(0, 3)]) * rank_count]
        assert run_actions(actions, is_weight, from_version) == expected, str(actions)


@pytest.mark.parametrize("from_version", [None, 50])
def test_calls_do_not_affect_other_keys(from_version, is_weight):
    for generator in map(random.Random, range(HISTORY_COUNT)):
        calls, other_calls = draw_calls(generator, 2)[:3], [{2: 2}, {2: 3}]
        choices = [*calls, *other_calls, "restart"] * 2 + ["publish", "operator"]
        actions = generator.choices(choices, k=12)
        values = run_actions(actions, is_weight, from_version)
        for omitted_calls, keys in ((calls, [2]), (other_calls, [0, 1])):
            kept_actions = [each for each in actions if each not in omitted_calls]
            expected = run_actions(kept_actions, is_weight, from_version)
            assert [*map(values.get, keys)] == [*map(expected.get, keys)], str(actions)
