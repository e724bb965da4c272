"""Edited and repeated startup calls, and calls that take several commands."""

import pytest

from rollex import RefusedError
from rollex.exchange.migration import complete_format_6
from rollex.protocol.commands import ChangeTask
from rollex.protocol.run import PluginSpec
from rollex.protocol.task_changes import TaskChange
from tests.integration.learner.test_idempotency_keys import get_sampling, get_weights
from tests.integration.learner.test_replayed_calls import publish_weights
from tests.support.known_issues import mark_known_issue
from tests.support.learners import create_learner_harness

PROBLEM_COUNT = 8


async def set_values(harness, value):
    await harness.learner.change_task(max_tokens=value)
    await harness.learner.set_problem_weights({3: value})


async def get_values(harness):
    return (await get_sampling(harness)).max_tokens, *get_weights(harness, 3)


@pytest.mark.parametrize("checkpoint_version", [0, 2])
@pytest.mark.parametrize("has_operator_change", [False, True])
async def test_edit_takes_effect_although_the_launch_replays(
    checkpoint_version, has_operator_change
):
    harness = await create_learner_harness()
    await set_values(harness, 9)
    for version in range(1, 5):
        is_checkpoint = version == checkpoint_version
        await (harness.publish_version() if is_checkpoint else publish_weights(harness))
    if has_operator_change:
        harness.apply(ChangeTask(TaskChange(4, max_tokens=7)))
    for value in (5, 5, 9):
        await harness.restart_learner()
        assert harness.learner.is_replaying
        await set_values(harness, value)
        assert await get_values(harness) == (value, value)
    harness.apply(ChangeTask(TaskChange(4, max_tokens=7)))
    await harness.restart_learner()
    await set_values(harness, 9)
    assert await get_values(harness) == (7, 9)


@pytest.mark.parametrize("step_kind", ["none", "checkpointed", "replayed"])
async def test_edit_that_sets_further_values_can_be_reverted(step_kind):
    async def restart():
        if step_kind == "checkpointed":
            await harness.publish_version()
        await harness.restart_learner()

    harness = await create_learner_harness()
    await set_values(harness, 9)
    if step_kind == "replayed":
        await publish_weights(harness)
    await restart()
    await harness.learner.change_task(max_tokens=5, temperature=0.5)
    await harness.learner.set_problem_weights({3: 5, 4: 5})
    assert await get_values(harness) == (5, 5)
    await restart()
    await set_values(harness, 9)
    assert await get_values(harness) == (9, 9)
    harness.apply(ChangeTask(TaskChange(harness.root.version, max_tokens=7)))
    await restart()
    await set_values(harness, 9)
    assert await get_values(harness) == (7, 9)


@pytest.mark.parametrize("step_kind", ["none", "checkpointed", "replayed"])
@pytest.mark.parametrize("edit_has_override", [False, True])
async def test_override_still_follows_edited_defaults(step_kind, edit_has_override):
    async def set_defaults(value):
        await harness.learner.change_task(max_tokens=value, temperature=value / 10)
        await harness.learner.set_problem_weights({3: value, 4: value})

    harness = await create_learner_harness()
    for default, has_override in [(9, True), (7, edit_has_override), (9, True), (9, True)]:
        await set_defaults(default)
        if has_override:
            await set_values(harness, 5)
        assert await get_values(harness) == (5 if has_override else default,) * 2
        assert (await get_sampling(harness)).temperature == default / 10
        assert get_weights(harness, 4) == [default]
        if step_kind != "none":
            await (
                publish_weights(harness) if step_kind == "replayed" else harness.publish_version()
            )
        await harness.restart_learner()


async def test_repeat_restates_only_the_values_that_its_launch_has_overwritten():
    async def set_initial_values():
        await harness.learner.change_task(max_tokens=9, temperature=0.9)
        await harness.learner.set_problem_weights({3: 9, 4: 9})

    harness = await create_learner_harness()
    await set_initial_values()
    await harness.publish_version()
    harness.apply(ChangeTask(TaskChange(1, max_tokens=7)))
    await harness.learner.set_problem_weights({3: 7})
    await harness.publish_version()
    for _ in range(2):
        await harness.restart_learner()
        await harness.learner.change_task(temperature=0.5)
        await harness.learner.change_task(from_version=50, max_tokens=5)
        await harness.learner.set_problem_weights({4: 5})
        await set_initial_values()
        assert await get_values(harness) == (7, 7)
        assert ((await get_sampling(harness)).temperature, *get_weights(harness, 4)) == (0.9, 9)


@pytest.mark.parametrize("step_count", [0, 1])
async def test_return_to_a_startup_value_still_follows_an_edited_call(step_count):
    harness = await create_learner_harness()
    for middle_value in (5, 7):
        for value in (9, middle_value, 9):
            await harness.learner.change_task(max_tokens=value)
        assert (await get_sampling(harness)).max_tokens == 9
        for _ in range(step_count):
            await harness.publish_version()
        await harness.restart_learner()


async def test_launch_that_ends_after_a_new_call_of_other_values_retires_no_key():
    harness = await create_learner_harness()
    await set_values(harness, 9)
    await harness.publish_version()
    harness.apply(ChangeTask(TaskChange(1, max_tokens=7)))
    await harness.learner.set_problem_weights({3: 7, 5: 7})
    await harness.restart_learner()
    await harness.learner.change_task(temperature=0.5)
    await harness.learner.set_problem_weights({4: 5})
    await harness.restart_learner()
    await set_values(harness, 9)
    assert await get_values(harness) == (7, 7)


@pytest.mark.parametrize("is_upgraded", [False, True])
@pytest.mark.parametrize("replayed_value", [3, 30])
async def test_first_replayed_step_of_a_schedule_undoes_no_later_step(replayed_value, is_upgraded):
    harness = await create_learner_harness()
    for step in range(4):
        await set_values(harness, 2 + step)
        await (harness.publish_version() if step == 0 else publish_weights(harness))
    if is_upgraded:
        harness.root.step_values = {}
        complete_format_6(harness.exchange.state)
    await harness.restart_learner()
    await set_values(harness, replayed_value)
    assert await get_values(harness) == (5, 5)


def upgrade_state(harness):
    harness.root.step_values = {}
    complete_format_6(harness.exchange.state)


@pytest.mark.parametrize("checkpoint_version", [0, 2])
async def test_edit_at_an_upgrade_takes_effect_once(checkpoint_version):
    harness = await create_learner_harness()
    await set_values(harness, 9)
    for version in range(1, 5):
        is_checkpoint = version == checkpoint_version
        await (harness.publish_version() if is_checkpoint else publish_weights(harness))
    upgrade_state(harness)
    await harness.restart_learner()
    await set_values(harness, 5)
    assert await get_values(harness) == (5, 5)
    while harness.learner.is_replaying:
        await publish_weights(harness)
    await harness.publish_version()
    harness.apply(ChangeTask(TaskChange(5, max_tokens=7)))
    await harness.restart_learner()
    await set_values(harness, 5)
    assert await get_values(harness) == (7, 5)


@pytest.mark.parametrize("has_operator_change", [False, True])
async def test_replayed_call_at_an_upgrade_undoes_no_change_of_its_own_step(has_operator_change):
    harness = await create_learner_harness()
    await set_values(harness, 9)
    await harness.publish_version()
    await set_values(harness, 5)
    if has_operator_change:
        harness.apply(ChangeTask(TaskChange(1, max_tokens=7)))
    await publish_weights(harness)
    upgrade_state(harness)
    await harness.restart_learner()
    await set_values(harness, 5)
    assert await get_values(harness) == (7 if has_operator_change else 5, 5)


@mark_known_issue("0.7.0 did not record in which step a problem's weight was overwritten")
async def test_edit_of_weights_at_an_upgrade_takes_effect_after_a_curriculum():
    harness = await create_learner_harness()
    for weights in ({3: 9, 4: 9}, {4: 0}):
        await harness.learner.set_problem_weights(weights)
        await harness.publish_version()
    await publish_weights(harness)
    upgrade_state(harness)
    await harness.restart_learner()
    await harness.learner.set_problem_weights({3: 5, 4: 5})
    assert get_weights(harness, 3) == [5]


@pytest.mark.parametrize("is_named", [False, True])
@pytest.mark.parametrize("is_in_open_step", [False, True])
async def test_restated_value_of_the_checkpoint_undoes_no_later_step(is_named, is_in_open_step):
    harness = await create_learner_harness()
    await set_values(harness, 9)
    await harness.publish_version()
    await publish_weights(harness)
    keys = [{"idempotency_key": name} if is_named else {} for name in ("task", "weights")]
    await harness.learner.change_task(max_tokens=5, **keys[0])
    await harness.learner.set_problem_weights({3: 5}, **keys[1])
    if not is_in_open_step:
        await publish_weights(harness)
    await harness.restart_learner()
    await harness.learner.change_task(max_tokens=7, temperature=0.5)
    await harness.learner.set_problem_weights({3: 7, 4: 7})
    assert await get_values(harness) == (5, 5)
    assert ((await get_sampling(harness)).temperature, *get_weights(harness, 4)) == (0.5, 7)


@pytest.mark.parametrize("call", ["scheduled at startup", "scheduled in a step", "named"])
async def test_restated_value_undoes_no_change_that_began_after_the_checkpoint(call):
    harness = await create_learner_harness()
    await harness.learner.change_task(max_tokens=9)
    if call == "scheduled at startup":
        await harness.learner.change_task(from_version=3, max_tokens=5)
    await publish_weights(harness)
    if call == "scheduled in a step":
        await harness.learner.change_task(from_version=3, max_tokens=5)
    await harness.publish_version()
    if call == "named":
        await harness.learner.change_task(idempotency_key="step 2", max_tokens=5)
    for _ in range(2):
        await publish_weights(harness)
    await harness.restart_learner()
    await harness.learner.change_task(max_tokens=7)
    assert (await get_sampling(harness)).max_tokens == 5


async def test_restated_value_undoes_no_change_that_was_scheduled_before_an_upgrade():
    harness = await create_learner_harness()
    await harness.learner.change_task(from_version=2, max_tokens=5)
    harness.root.step_values = {}
    complete_format_6(harness.exchange.state)
    await harness.publish_version()
    for _ in range(2):
        await publish_weights(harness)
    await harness.restart_learner()
    await harness.learner.change_task(max_tokens=7)
    assert (await get_sampling(harness)).max_tokens == 5


@pytest.mark.parametrize("is_weight", [False, True])
async def test_schedule_that_returns_to_its_startup_value_in_a_first_step_is_refused(is_weight):
    async def set_value(value, **options):
        if is_weight:
            await harness.learner.set_problem_weights({3: value}, **options)
        else:
            await harness.learner.change_task(max_tokens=value, **options)

    harness = await create_learner_harness()
    for value in (9, 5):
        await set_value(value)
        await harness.publish_version()
    await harness.restart_learner()
    with pytest.raises(RefusedError, match="may be a repeat or a change"):
        await set_value(9)
    assert (await get_values(harness))[is_weight] == 5
    await set_value(9, idempotency_key="step 2")
    assert (await get_values(harness))[is_weight] == 9


@mark_known_issue("the call has the history of a startup call, which must not undo a curriculum")
async def test_first_reset_of_a_curriculum_in_a_first_step_is_applied_or_refused():
    harness, reset = await create_learner_harness(), {3: 1, 4: 1}
    for weights in (reset, {3: 0}):
        await harness.learner.set_problem_weights(weights)
        await harness.publish_version()
    await harness.restart_learner()
    try:
        await harness.learner.set_problem_weights(reset)
    except RefusedError:
        return
    assert get_weights(harness, 3) == [1]


@pytest.mark.parametrize("name", [None, "solved"])
@pytest.mark.parametrize("part_size", [1, 3])
async def test_refused_call_in_parts_changes_nothing(monkeypatch, name, part_size):
    monkeypatch.setattr("rollex.learner.task_changes.MAX_SAMPLES_PER_COMMAND", part_size)
    environment = PluginSpec("synthetic", {"problem_count": PROBLEM_COUNT})
    harness = await create_learner_harness(environment=environment)
    learner, indexes = harness.learner, range(PROBLEM_COUNT)
    await learner.set_problem_weights({0: 0, 1: 5})

    with pytest.raises(RefusedError, match="weight 0"):
        await learner.set_problem_weights(dict.fromkeys(indexes[1:], 0), idempotency_key=name)

    assert get_weights(harness, *indexes) == [0, 5, *[1] * 6]
    await learner.set_problem_weights(dict.fromkeys(indexes[:-1], 0), idempotency_key=name)
    assert get_weights(harness, *indexes) == [*[0] * 7, 1]
    await learner.set_problem_weights(dict.fromkeys(indexes, 0) | {2: 1})
    assert get_weights(harness, *indexes) == [0, 0, 1, *[0] * 5]
