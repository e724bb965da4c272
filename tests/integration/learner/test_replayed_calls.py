"""What a restarted trainer's repeated calls do: task changes, checkpoints and rank counts."""

import itertools

import pytest
from msgspec.structs import replace

from rollex.exchange.root.artifacts import find_route
from rollex.exchange.root.checkpoints import list_run_points
from rollex.learner.batches import TrainerState
from rollex.protocol.commands import ChangeTask
from rollex.protocol.errors import RefusedError
from rollex.protocol.queries import GetStatus
from rollex.protocol.task_changes import TaskChange, quantize_weight
from rollex.weights.cache.sources import BlobSource
from rollex.weights.files import fetch_weights
from tests.integration.learner.test_ranks import (
    collect_records,
    collect_shares,
    create_harness,
    publish_version,
)
from tests.support.cluster import build_trainer_state
from tests.support.exchange import check_invariants
from tests.support.learners import create_learner_harness


async def publish_weights(harness):
    state = build_trainer_state(harness.learner.step + 1)
    await harness.learner.publish_version(TrainerState(state.weights))


@pytest.mark.parametrize("is_published", [False, True])
async def test_repeated_change_leaves_the_revision_of_the_operator(is_published):
    harness = await create_learner_harness()
    await harness.learner.change_task(from_version=4, temperature=0.8, max_tokens=100)
    if is_published:
        await publish_weights(harness)
    harness.apply(ChangeTask(TaskChange(4, temperature=0.5)))
    for _ in range(2):
        await harness.restart_learner()
        await harness.learner.change_task(from_version=4, temperature=0.8, max_tokens=100)
        assert harness.root.task_schedule.changes == (TaskChange(4, 100, temperature=0.5),)


@pytest.mark.parametrize("is_operator", [False, True])
@pytest.mark.parametrize("step_count", [2, 6, 300])
async def test_change_at_startup_leaves_a_revision_before_the_checkpoint(is_operator, step_count):
    harness = await create_learner_harness()
    await harness.learner.change_task(from_version=4, temperature=0.8)
    await harness.publish_version()
    epoch = None if is_operator else harness.learner.epoch
    harness.apply(ChangeTask(TaskChange(4, temperature=0.5), epoch))
    for _ in range(step_count):
        await harness.learner.change_task(max_tokens=100)
        await harness.publish_version()
    expected_changes = harness.root.task_schedule.changes
    await harness.restart_learner()
    await harness.learner.change_task(from_version=4, temperature=0.8)
    assert harness.root.task_schedule.changes == expected_changes


async def test_new_change_of_a_restarted_trainer_takes_effect():
    harness = await create_learner_harness()
    for temperature in (0.8, 0.5, 0.8):
        await harness.restart_learner()
        await harness.learner.change_task(temperature=temperature)
        assert harness.root.task_schedule.changes == (TaskChange(0, temperature=temperature),)
    await publish_weights(harness)
    await harness.restart_learner()
    await harness.learner.change_task(max_tokens=100)
    expected = TaskChange(0, temperature=0.8), TaskChange(1, max_tokens=100)
    assert harness.root.task_schedule.changes == expected


async def test_startup_change_that_a_replay_made_first_leaves_a_later_revision():
    harness = await create_learner_harness()
    await publish_weights(harness)
    await harness.restart_learner()
    await harness.learner.change_task(from_version=10, temperature=0.8)
    for _ in range(2):
        await harness.publish_version()
    harness.apply(ChangeTask(TaskChange(10, temperature=0.5)))
    await harness.restart_learner()
    await harness.learner.change_task(from_version=10, temperature=0.8)
    assert harness.root.task_schedule.changes == (TaskChange(10, temperature=0.5),)


async def run_launches(harness, launches, set_value, are_later_calls_named):
    """Each launch is a list of steps, and each step a list of values to set in it.

    A call must be refused exactly if it is a launch's first, repeats the first launch's, and that
    launch has an unnamed later call. That ends the launches, with a result of False.
    """
    first_values, *later_steps = launches[0]
    is_ambiguous = first_values and any(later_steps) and not are_later_calls_named
    names = map(str, itertools.count())
    for launch_index, steps in enumerate(launches):
        await harness.restart_learner()
        if launch_index and is_ambiguous and steps[0][:1] == first_values[:1]:
            with pytest.raises(RefusedError, match="may be a repeat or a change"):
                await set_value(first_values[0], None)
            return False
        for index, values in enumerate(steps):
            for value in values:
                await set_value(value, next(names) if index and are_later_calls_named else None)
            await harness.publish_version()
    return True


@pytest.mark.parametrize("is_named", [False, True])
@pytest.mark.parametrize(
    ("launches", "expected"),
    [
        ([[[], [0.8], [0.5]], [[], [0.9], [0.8]]], 0.8),
        ([[[0.8], [0.5]], [[], [0.8]]], 0.8),
        ([[[], [0.8], [0.5]], [[0.8]]], 0.8),
        ([[[0.8]], [[0.5]], [[0.8]]], 0.8),
        ([[[0.8]], [[0.5]], [[0.8]], [[0.5]]], 0.5),
        ([[[0.8]], [[0.8, 0.5]], [[0.8]]], 0.5),
        ([[[0.8], [0.5]], [[0.8]], [[0.8]]], 0.5),
    ],
)
async def test_only_a_repeated_startup_call_keeps_earlier_revisions(launches, expected, is_named):
    async def set_value(value, name):
        await harness.learner.change_task(from_version=10, temperature=value, idempotency_key=name)

    harness = await create_learner_harness()
    if not await run_launches(harness, launches, set_value, is_named):
        expected = launches[0][-1][-1]
    assert harness.root.task_schedule.changes == (TaskChange(10, temperature=expected),)


@pytest.mark.parametrize("has_checkpoint", [False, True])
@pytest.mark.parametrize("step_count", [1, 300])
async def test_startup_change_without_a_version_leaves_a_later_change(step_count, has_checkpoint):
    harness = await create_learner_harness()
    await harness.learner.change_task(temperature=0.8)
    await harness.publish_version()
    harness.apply(ChangeTask(TaskChange(1, temperature=0.5)))
    for _ in range(2):
        for _ in range(step_count):
            await harness.learner.change_task(from_version=harness.learner.step + 1, max_tokens=99)
            await harness.publish_version()
        if not has_checkpoint:
            await publish_weights(harness)
        await harness.restart_learner()
        await harness.learner.change_task(temperature=0.8)
        assert (await harness.ledger.query(GetStatus())).task.sampling.temperature == 0.5


async def test_startup_change_outlasts_a_pending_change_in_every_step():
    harness = await create_learner_harness()
    await harness.learner.change_task(from_version=400, temperature=0.8)
    await harness.publish_version()
    harness.apply(ChangeTask(TaskChange(400, temperature=0.5)))
    for step in range(1, 300):
        await harness.learner.change_task(from_version=step + 1, max_tokens=step)
        await harness.publish_version()
    await harness.restart_learner()
    await harness.learner.change_task(from_version=400, temperature=0.8)
    assert harness.root.task_schedule.changes[-1] == TaskChange(400, temperature=0.5)


@pytest.mark.parametrize("is_weight", [False, True])
@pytest.mark.parametrize(
    ("launches", "expected"),
    [
        ([[[4], [2]], [[4]]], 2),
        ([[[4], [2]], [[4]], [[4]]], 2),
        ([[[4], [2]], [[]], [[4]]], 2),
        ([[[4, 3], [2]], [[4, 3]], [[4, 3]]], 2),
        ([[[4, 3], [2]], [[4]], [[4, 3]]], 2),
        ([[[4], [2]], [[4, 3]]], 3),
        ([[[4], [2]], [[3]]], 3),
        ([[[4], [2]], [[], [4]]], 4),
        ([[[], [4], [2]], [[4]]], 4),
        ([[[4]], [[3]], [[4]]], 4),
        ([[[4]], [[3]], [[4]], [[3]]], 3),
        ([[[4, 3, 4]]], 4),
        ([[[4, 3, 4], [2]], [[4, 3, 4]], [[4, 3, 4]]], 2),
        ([[[4], [2]], [[4, 3, 4]]], 4),
        ([[[4], [2]], [[5, 4]]], 4),
        ([[[4], [2]], [[4, 3]], [[4]]], 3),
        ([[[4], [2]], [[4] * 20]], 2),
        ([[[4] * 20, [2]], [[4] * 20]], 2),
    ],
)
@pytest.mark.parametrize("is_named", [False, True])
async def test_only_a_repeated_startup_call_leaves_later_values(
    launches, expected, is_weight, is_named
):
    async def set_value(value, name):
        if is_weight:
            await harness.learner.set_problem_weights({3: value, 4: 2}, idempotency_key=name)
        else:
            await harness.learner.change_task(max_tokens=value, idempotency_key=name)

    harness = await create_learner_harness()
    if not await run_launches(harness, launches, set_value, is_named):
        expected = launches[0][-1][-1]
    if is_weight:
        assert harness.state.problem_weights.get_weight(3) == quantize_weight(expected)
    else:
        assert harness.root.task_schedule.changes[-1].max_tokens == expected


@pytest.mark.parametrize("is_weight", [False, True])
@pytest.mark.parametrize(("step", "has_checkpoint"), [(0, True), (1, False), (1, True)])
@pytest.mark.parametrize(
    ("launches", "expected"),
    [
        ([[4, 2], [4]], 2),
        ([[4, 2], [4], [], [4]], 2),
        ([[4, 4, 2, 2], [4, 4]], 2),
        ([[4], [4, 2], [4]], 2),
        ([[4, 2, 4], [4, 2]], 4),
        ([[4, 2], [4, 2, 4]], 4),
        ([[4], [4, 2, 4]], 4),
        ([[4, 2], [3, 4]], 4),
        ([[4], [2], [4]], 4),
    ],
)
async def test_a_repeated_call_of_the_open_step_leaves_later_values(
    launches, expected, step, has_checkpoint, is_weight
):
    harness = await create_learner_harness()
    for values in launches:
        await harness.restart_learner()
        if harness.learner.step < step:
            await (harness.publish_version() if has_checkpoint else publish_weights(harness))
        for value in values:
            if is_weight:
                await harness.learner.set_problem_weights({3: value})
            else:
                await harness.learner.change_task(max_tokens=value)
    if is_weight:
        assert harness.state.problem_weights.get_weight(3) == quantize_weight(expected)
    else:
        assert harness.root.task_schedule.changes[-1].max_tokens == expected


async def test_second_rank_repeats_startup_calls_without_undoing_other_keys():
    """The ledger sees the calls of two ranks as one learner's A, X, A, X."""
    harness = await create_learner_harness()

    async def make_startup_calls():
        for _ in range(2):
            await harness.learner.change_task(temperature=0.8, max_tokens=8)
            await harness.learner.change_task(max_tokens=2 + harness.learner.step)
            await harness.learner.set_problem_weights({3: 1, 4: 1})
            await harness.learner.set_problem_weights({4: 2 + harness.learner.step})

    await make_startup_calls()
    await harness.publish_version()
    await harness.learner.change_task(temperature=0.5)
    await harness.learner.set_problem_weights({3: 0})
    await harness.publish_version()
    await harness.restart_learner()
    await make_startup_calls()
    values = {}
    for change in harness.root.task_schedule.changes:
        values |= change.get_values()
    assert values == {"temperature": 0.5, "max_tokens": 4}
    assert [*map(harness.state.problem_weights.get_weight, (3, 4))] == [0, quantize_weight(4)]


@pytest.mark.parametrize(
    ("has_published", "calls"),
    [(False, [{3: 1, 4: 1}, {3: 0}]), (True, [{4: 2}, {3: 1, 4: 1}])],
)
async def test_other_startup_calls_do_not_make_a_repeat_undo_a_later_weight(has_published, calls):
    harness = await create_learner_harness()
    await harness.learner.set_problem_weights({3: 1, 4: 1})
    await harness.publish_version()
    for _ in range(2):
        await harness.learner.set_problem_weights({3: 0})
    if has_published:
        await harness.publish_version()
    for rank, weights in itertools.product(await harness.start_ranks(2), calls):
        await rank.set_problem_weights(weights)
        assert harness.state.problem_weights.get_weight(3) == 0


async def test_added_rank_repeats_a_startup_call_of_the_open_step():
    harness = await create_learner_harness()
    for weights in ((1, 0), (1, 1)):
        await harness.restart_learner()
        for weight in weights:
            await harness.learner.set_problem_weights({3: weight})
    assert harness.state.problem_weights.get_weight(3) == 0


async def test_a_new_call_for_another_problem_does_not_end_the_repeats():
    harness = await create_learner_harness()
    await publish_weights(harness)
    for weight in (1, 0):
        await harness.learner.set_problem_weights({3: weight})
    await harness.restart_learner()
    await publish_weights(harness)
    for weights in ({4: 2}, {3: 1}):
        await harness.learner.set_problem_weights(weights)
    assert harness.state.problem_weights.get_weight(3) == 0


@pytest.mark.parametrize("weights", [{3: 1}, {3: 1, 4: 2}])
async def test_part_of_a_startup_call_is_a_new_call(weights, monkeypatch):
    monkeypatch.setattr("rollex.learner.task_changes.MAX_SAMPLES_PER_COMMAND", 1)
    harness = await create_learner_harness()
    for earlier_weights in ({3: 1, 4: 1}, {3: 0}):
        await harness.learner.set_problem_weights(earlier_weights)
        await harness.publish_version()
    await harness.restart_learner()
    await harness.learner.set_problem_weights(weights)
    assert harness.state.problem_weights.get_weight(3) == quantize_weight(1)


@pytest.mark.parametrize("first_step", [0, 1])
async def test_replayed_problem_weight_does_not_undo_a_later_one(first_step):
    harness = await create_learner_harness()
    for _ in range(first_step):
        await publish_weights(harness)
    for weight in (2, 0):
        await harness.learner.set_problem_weights({3: weight})
        await publish_weights(harness)
    await harness.restart_learner()
    for _ in range(first_step):
        await publish_weights(harness)
    await harness.learner.set_problem_weights({3: 2, 4: 2})
    assert [*map(harness.state.problem_weights.get_weight, (3, 4))] == [0, quantize_weight(2)]


@pytest.mark.parametrize("checkpoint_version", [1, 2, 3])
async def test_checkpoint_of_a_replayed_version_is_restored(checkpoint_version):
    harness = await create_learner_harness(min_batch_samples=2, max_batch_samples=2)
    steps = []
    for step in range(4):
        if step:
            await publish_weights(harness)
        harness.deliver_samples(harness.lease_tasks(2))
        steps.append(await collect_records(harness.learner))

    for first_step in (0, checkpoint_version):
        resume = await harness.restart_learner()
        assert (resume.version, resume.latest_version) == (first_step, 3)
        assert resume.checkpoint == build_trainer_state(first_step).checkpoint
        assert (await harness.ledger.query(GetStatus())).checkpoint_version == first_step
        for step in range(first_step, 3):
            assert await collect_records(harness.learner) == steps[step]
            if step + 1 == checkpoint_version:
                await harness.publish_version()
            else:
                await publish_weights(harness)
        assert await collect_records(harness.learner) == steps[3]
    assert (
        min(batch_id.step for batch_id in harness.state.batches.committed_batches)
        == checkpoint_version
    )
    check_invariants(harness.state)


async def test_checkpoint_of_a_replayed_version_brings_back_its_deleted_weights():
    harness = await create_learner_harness()
    for _ in range(100):
        await publish_weights(harness)
    assert not find_route(harness.root, 1)
    await harness.restart_learner()
    await harness.publish_version()
    point = list_run_points(harness.root, harness.state.run_series)[-1]
    weights = await fetch_weights(BlobSource(harness.stores.get_blobs), point.manifest, 1)
    assert (point.checkpoint.version, bytes(weights.buffer)) == (1, build_trainer_state(1).weights)


@pytest.mark.parametrize("rank_counts", [(2, 1, 2), (3, 2, 3), (4, 3, 2, 4), (2, 4, 1, 2)])
async def test_step_keeps_its_size_when_the_rank_count_changes_back(rank_counts):
    harness, sealed = await create_harness(), []
    for rank_count in rank_counts[:-1]:
        sealed += await collect_records((await harness.start_ranks(rank_count))[0])
    launches = []
    for _ in range(2):
        ranks = await harness.start_ranks(rank_counts[-1])
        launches.append([await collect_records(rank) for rank in ranks])
    records = [*itertools.chain(*launches[0])]
    assert len(records) == len(set(records)) == 32
    assert set(sealed) <= set(records)
    assert launches[1] == launches[0]


@pytest.mark.parametrize("minimums", [(16, 8), (8, 16)])
async def test_replay_divides_a_step_as_its_publisher_did(minimums):
    harness = await create_harness(16)
    await collect_records(harness.learner)
    launches = []
    for minimum in minimums:
        harness.settings = replace(harness.settings, min_batch_samples=minimum)
        ranks = await harness.start_ranks(3)
        launches.append(await collect_shares(ranks))
        await publish_version(ranks, has_checkpoint=False)
    assert launches[1] == launches[0]
