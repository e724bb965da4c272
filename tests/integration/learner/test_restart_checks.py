"""The client ties each checkpoint to its version, whatever mistake a trainer makes."""

import asyncio
import contextlib
import errno
import math
from unittest import mock

import numpy as np
import pytest
import safetensors.numpy

from rollex import (
    ConfigError,
    ExternalCheckpoint,
    RefusedError,
    TrainerState,
    create_checkpoint_path,
    finish_checkpoint,
)
from rollex.learner.distances import measure_distance
from rollex.protocol.errors import Reason
from rollex.protocol.manifests import list_snapshots
from rollex.protocol.queries import GetRun
from rollex.protocol.settings import RetentionSettings
from rollex.weights.files import fetch_weights
from rollex.weights.publisher import store_snapshot
from tests.integration.learner.test_deferred_checkpoints import (
    BATCH_SIZE,
    BlockedCheckpoint,
    create_harness,
    get_versions,
    take_step,
)
from tests.support.cluster import build_trainer_state
from tests.support.known_issues import mark_known_issue
from tests.support.waiting import wait_until


def build_weights(value):
    return safetensors.numpy.save({"weights": np.full(64, value, np.float32)})


async def publish_values(harness, values, checkpoint=None):
    for value in values:
        await harness.learner.publish_version(TrainerState(build_weights(value), checkpoint))


async def finish_write_after_samples(harness, content, uses_own_batching=False):
    """Publish version 1, and let its checkpoint function return once step 1 has its samples."""
    await take_step(harness, checkpoint := BlockedCheckpoint(content))
    harness.deliver_samples(harness.lease_tasks(BATCH_SIZE))
    if uses_own_batching:
        claim = await harness.learner.claim_samples(BATCH_SIZE, min_count=BATCH_SIZE, wait_s=60)
        await harness.learner.seal_batch(claim)
    else:
        await harness.collect_samples()
    checkpoint.may_finish.set()
    await wait_until(lambda: not harness.learner.is_checkpoint_pending)


@pytest.mark.parametrize("uses_own_batching", [False, True])
async def test_checkpoint_that_may_have_the_next_update_is_not_resumed_unchecked(uses_own_batching):
    harness, content = await create_harness(), ExternalCheckpoint("late", bytes(32))
    await finish_write_after_samples(harness, content, uses_own_batching)
    await harness.learner.close()
    assert (await harness.restart_learner()).version == 0
    assert await harness.learner.list_released_checkpoints() == {"late"}


@pytest.mark.parametrize("next_checkpoint", [None, BlockedCheckpoint(b"second")])
async def test_held_checkpoint_commits_after_the_next_version(next_checkpoint):
    harness = await create_harness()
    await finish_write_after_samples(harness, b"first")
    learner = harness.learner
    await learner.publish_version(TrainerState(build_trainer_state(2).weights, next_checkpoint))
    if next_checkpoint is None:
        await wait_until(lambda: not learner.is_checkpoint_pending)
    assert await get_versions(harness) == (1, 2)
    await harness.restart_learner()
    with pytest.raises(RefusedError, match="version 2 was recomputed"):
        await take_step(harness, is_inexact=True)
    if next_checkpoint:
        next_checkpoint.may_finish.set()
    await learner.close()


async def test_held_checkpoint_commits_when_the_trainer_waits_for_it():
    harness = await create_harness()
    await finish_write_after_samples(harness, b"first")
    await harness.learner.wait_for_checkpoint()
    assert await get_versions(harness) == (1, 1)


@pytest.mark.parametrize("is_due", [False, True])
async def test_held_checkpoint_is_released_if_the_next_version_has_its_own(is_due, monkeypatch):
    harness = await create_harness(retention=RetentionSettings(disk_limit_mb=1000))
    first, second = (ExternalCheckpoint(uri, bytes(32)) for uri in ("first", "second"))
    await finish_write_after_samples(harness, first)
    path = "rollex.exchange.disk_limit.disk_space.is_checkpoint_due"
    monkeypatch.setattr(path, lambda *_: is_due)
    await publish_values(harness, [2], (lambda: second) if is_due else second)
    assert await get_versions(harness) == (2, 2)
    assert await harness.learner.list_released_checkpoints() == {"first"}


@pytest.mark.parametrize("is_deferred", [False, True])
async def test_reused_uri_stops_the_trainer_at_a_checkpoint_that_it_can_resume(is_deferred):
    harness = await create_harness()
    first, second = (ExternalCheckpoint("latest", bytes([value]) * 32) for value in (1, 2))
    await publish_values(harness, [1, 1], first)
    with pytest.raises(ConfigError, match="overwritten the checkpoint of version 2"):
        await publish_values(harness, [2], (lambda: second) if is_deferred else second)
        await harness.learner.wait_for_checkpoint()
    assert (await harness.restart_learner()).checkpoint == second


@pytest.mark.parametrize("last_version", [11, 12, 90])
@pytest.mark.parametrize(
    ("offset", "is_accepted"),
    [(1e-3, True), (0.2, True), (-1, False), (1, False), (-10, False)],
    ids=["rounding", "noise", "skipped_step", "repeated_step", "initial_model"],
)
async def test_inexact_replay_allows_only_rounding(last_version, offset, is_accepted):
    harness = await create_harness(allow_inexact_replay=True)
    await publish_values(harness, [10], b"checkpoint")
    for value in range(11, last_version + 1):
        await publish_values(harness, [value])
        await harness.learner.wait_for_uploads()
    await harness.restart_learner()
    # The ledger deletes most versions of the longest replay, so there the error grows with it.
    scale = 1 if last_version < 90 else None
    values = [v + offset * (scale or v - 10) for v in range(11, last_version + 2)]
    with (
        contextlib.nullcontext()
        if is_accepted
        else pytest.raises(RefusedError, match="only rounding")
    ):
        await publish_values(harness, values)
    assert await get_versions(harness) == (1, last_version - 9 + is_accepted)


async def test_inexact_replay_that_diverges_after_its_first_step_is_refused():
    harness = await create_harness(allow_inexact_replay=True)
    await publish_values(harness, [10], b"checkpoint")
    await publish_values(harness, [11, 12, 13])
    await harness.restart_learner()
    with pytest.raises(RefusedError, match="version 4 differs"):
        await publish_values(harness, [11.001, 11, 11])


@pytest.mark.parametrize(
    ("step_length", "is_confirmed", "unchecked_version", "is_accepted"),
    [
        (1, False, None, True),
        (0, False, None, False),
        (0, True, None, False),
        (0.5, True, None, True),
        (3, True, None, False),
        (3, False, 1, False),
        (3, False, 2, True),
    ],
)
async def test_inexact_replay_may_take_a_step_of_noise(
    step_length, is_confirmed, unchecked_version, is_accepted
):
    """Half of the step's signs differ, as when Adam scales a gradient that is only rounding."""
    settings = {"allow_inexact_replay": True, "unchecked_replay_version": unchecked_version}
    harness = await create_harness(**settings)
    await publish_values(harness, [100], b"checkpoint")
    await publish_values(harness, [101])
    await harness.restart_learner()
    if is_confirmed:
        await harness.learner.confirm_weights(build_weights(100))
    with contextlib.suppress(RefusedError):
        await publish_values(harness, [100 + step_length * np.tile([1, -1], 32)])
    assert harness.learner.is_replaying != is_accepted


@pytest.mark.parametrize(
    ("values", "is_accepted"),
    [([100] * 6, False), ([100.1] * 6, False), ([100, 101, 102, 103, 104, 105], True)],
    ids=["no_step", "negligible_steps", "first_gradient_is_zero"],
)
async def test_replay_from_confirmed_weights_must_change_them(values, is_accepted):
    harness = await create_harness(allow_inexact_replay=True)
    await publish_values(harness, [100], b"checkpoint")
    await publish_values(harness, range(101, 107))
    await harness.restart_learner()
    await harness.learner.confirm_weights(build_weights(100))
    with contextlib.suppress(RefusedError):
        await publish_values(harness, [*values, values[-1]], b"replayed")
    assert await get_versions(harness) == ((8, 8) if is_accepted else (1, 7))


async def test_own_loop_that_fails_to_restore_its_latest_checkpoint_is_refused():
    harness = await create_harness()
    await publish_values(harness, range(1, 13), b"checkpoint")
    await harness.restart_learner()
    with contextlib.suppress(RefusedError):
        await publish_values(harness, [1])
    assert await get_versions(harness) == (12, 12)


async def publish_random_walk(harness, step_count):
    """Return the values of each version. Each step has the mean length 0.8."""
    steps = np.random.default_rng(0).standard_normal((step_count + 1, 20_000))
    values = (1000 + np.cumsum(steps, axis=0)).astype(np.float32)
    for value in values[1:]:
        await publish_array(harness, value)
        await harness.learner.wait_for_uploads()
    return values


async def publish_array(harness, values):
    weights = safetensors.numpy.save({"weights": values.astype(np.float32)})
    await harness.learner.publish_version(TrainerState(weights, b"checkpoint"))


@pytest.mark.parametrize(
    ("restored_version", "step_length", "is_accepted"),
    [
        (70, 0, True),
        (70, 1, True),
        (70, 8, True),
        (70, 100, True),
        (70, 1000, False),
        (55, 1, False),
        (30, 1, False),
        (0, 1, False),
        pytest.param(
            69, 1, False, marks=mark_known_issue("an honest step may also undo the previous one")
        ),
    ],
)
async def test_first_version_after_a_restart_must_continue_the_latest(
    restored_version, step_length, is_accepted
):
    harness = await create_harness()
    values = await publish_random_walk(harness, 70)
    await harness.restart_learner()
    step = step_length * np.random.default_rng(1).standard_normal(values.shape[1])
    with contextlib.suppress(RefusedError):
        await publish_array(harness, values[restored_version] + step)
    assert await get_versions(harness) == (70 + is_accepted,) * 2


@mark_known_issue("an average with earlier weights looks like the restore of an older checkpoint")
async def test_first_version_after_a_restart_may_average_the_recent_weights():
    harness = await create_harness()
    values = await publish_random_walk(harness, 70)
    await harness.restart_learner()
    with contextlib.suppress(RefusedError):
        await publish_array(harness, values[20:].mean(axis=0))
    assert await get_versions(harness) == (71, 71)


async def test_restart_without_an_earlier_version_says_that_it_is_unchecked(monkeypatch, caplog):
    harness = await create_harness()
    await publish_values(harness, range(1, 13), b"checkpoint")
    await harness.restart_learner()
    missing = mock.AsyncMock(side_effect=RefusedError(Reason.NOT_FOUND, "no route"))
    monkeypatch.setattr("rollex.learner.continuity.fetch_weights", missing)
    await publish_values(harness, [13])
    assert "version 13 is published unchecked" in caplog.text


async def test_oscillating_trainer_may_undo_its_training_after_a_restart():
    harness = await create_harness()
    await publish_values(harness, [100, 101] * 10 + [102], b"checkpoint")
    await harness.restart_learner()
    await publish_values(harness, [100])
    assert await get_versions(harness) == (21, 22)


@pytest.mark.parametrize("declaration", ["confirm_weights", "setting", "later_step"])
async def test_trainer_may_reset_its_weights_deliberately(declaration):
    version = 12 if declaration == "setting" else None
    harness = await create_harness(unchecked_replay_version=version)
    await publish_values(harness, range(1, 13), b"checkpoint")
    await harness.restart_learner()
    if declaration == "confirm_weights":
        await harness.learner.confirm_weights(build_weights(12))
    values = [13, 1] if declaration == "later_step" else [1]
    await publish_values(harness, values)
    assert await get_versions(harness) == (12, 12 + len(values))


async def test_confirmed_weights_may_differ_only_by_the_rounding_of_an_export():
    harness = await create_harness()
    await publish_values(harness, [1], b"checkpoint")
    await harness.restart_learner()
    with pytest.raises(RefusedError, match="more than rounding"):
        await harness.learner.confirm_weights(build_weights(1 + 1e-5))
    await harness.learner.confirm_weights(build_weights(1 + 2**-23))
    await publish_values(harness, [2])
    manifest = (await harness.ledger.query(GetRun())).manifest
    weights = await fetch_weights(harness.learner._source, manifest, 2)
    assert bytes(weights.buffer) == build_weights(2)


async def test_committed_checkpoint_and_a_functions_other_paths_have_no_marker(tmp_path):
    def save_files():
        for name in ("other", "checkpoint"):
            with create_checkpoint_path(tmp_path, name) as path:
                path.write_text(name)
                checkpoint = finish_checkpoint(path)
        return checkpoint

    harness = await create_harness()
    await publish_values(harness, [1], save_files)
    await harness.learner.wait_for_checkpoint()
    assert sorted(path.read_text() for path in tmp_path.iterdir()) == ["checkpoint", "other"]


async def test_weights_file_may_be_rewritten_once_the_next_version_is_published(
    tmp_path, monkeypatch, caplog
):
    async def store_later(*arguments, **options):
        await may_store.wait()
        return await store_snapshot(*arguments, **options)

    harness, may_store = await create_harness(), asyncio.Event()
    monkeypatch.setattr("rollex.learner.bases.store_snapshot", store_later)
    for version in range(1, 21):
        (path := tmp_path / f"{version % 2}.safetensors").write_bytes(build_weights(version))
        await harness.learner.publish_version(TrainerState(path, b"checkpoint"))
    may_store.set()
    await harness.learner.wait_for_uploads()
    manifest = (await harness.ledger.query(GetRun())).manifest
    assert list_snapshots(manifest.artifacts)[-1].version == 16, caplog.text


@pytest.fixture
def full_disk(monkeypatch):
    error = OSError(errno.ENOSPC, "No space left on device")
    temporary_files = mock.Mock(TemporaryFile=mock.Mock(side_effect=error))
    monkeypatch.setattr("rollex.learner.bases.tempfile", temporary_files)


async def test_publication_waits_for_the_upload_of_a_file_that_cannot_be_copied(
    tmp_path, monkeypatch, full_disk
):
    async def store_later(put, weights, **options):
        with contextlib.suppress(TimeoutError):
            await wait_until(lambda: written_versions[-1] > weights.version + 1, timeout_s=0.5)
        rewritten.append(written_versions[-1] > weights.version + 1)
        return await store_snapshot(put, weights, **options)

    harness, written_versions, rewritten = await create_harness(), [], []
    monkeypatch.setattr("rollex.learner.bases.store_snapshot", store_later)
    for version in range(1, 21):
        (path := tmp_path / f"{version % 2}.safetensors").write_bytes(build_weights(version))
        written_versions.append(version)
        await harness.learner.publish_version(TrainerState(path, b"checkpoint"))
    await harness.learner.wait_for_uploads()
    assert rewritten == [False]
    manifest = (await harness.ledger.query(GetRun())).manifest
    assert list_snapshots(manifest.artifacts)[-1].version == 16


@pytest.mark.parametrize("is_disk_full", [False, True])
async def test_inexact_replay_may_alternate_between_two_weights_files(
    tmp_path, request, is_disk_full
):
    if is_disk_full:
        request.getfixturevalue("full_disk")
    harness = await create_harness(allow_inexact_replay=True)
    await publish_values(harness, [1, 2, 3, 4, 5])
    await harness.restart_learner()
    for index, value in enumerate([1, 2.1, 3.1, 4.1, 5.5]):
        (path := tmp_path / f"{index % 2}.safetensors").write_bytes(build_weights(value))
        await harness.learner.publish_version(TrainerState(path))
    assert not harness.learner.is_replaying


@pytest.mark.parametrize("dtype", ["bfloat16", "float16", "float32", "float64", "int8", "int64"])
def test_distance_is_relative_in_each_type(dtype):
    torch, save = pytest.importorskip("torch"), pytest.importorskip("safetensors.torch").save
    first, second, other_shape = (
        save({"weights": torch.tensor(values, dtype=getattr(torch, dtype))})
        for values in ([-4, 4], [-3, 4], [[-4, 4]])
    )
    assert measure_distance(first, second) == 1 / 8
    assert measure_distance(first, other_shape) == math.inf
