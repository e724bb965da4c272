"""Background uploads that outlast the 64 most recent step deltas."""

import asyncio
from unittest import mock

import pytest

from rollex.learner.bases import BasePublisher
from rollex.learner.batches import TrainerState
from rollex.protocol.commands import AddMergedDelta, AddSnapshot, PublishVersion
from rollex.protocol.errors import RefusedError
from rollex.protocol.manifests import estimate_step_delta_bytes
from rollex.protocol.settings import RetentionSettings
from tests.support.bases import MODEL_BYTES, Machine, SparseRun

UPLOAD_VERSION_COUNT = 80


class SlowUploads:
    """Each takes `UPLOAD_VERSION_COUNT` versions, or ends after a refused publication."""

    def __init__(self, run):
        self.snapshot_versions, self.refused_version = [], None
        self._run, self._submit, self._changed = run, run.ledger.submit, asyncio.Condition()
        run.ledger.submit = self._submit_command

    async def _submit_command(self, command, **options):
        if isinstance(command, AddMergedDelta | AddSnapshot):
            due_version = self._run.manifest.version + UPLOAD_VERSION_COUNT
            async with self._changed:
                await self._changed.wait_for(lambda: self._is_upload_finished(due_version))
        try:
            result = await self._submit(command, **options)
        except RefusedError:
            if isinstance(command, PublishVersion):
                self.refused_version = self._run.manifest.version
            raise
        finally:
            async with self._changed:
                self._changed.notify_all()
        if isinstance(command, AddSnapshot):
            self.snapshot_versions.append(command.snapshot.artifact.version)
        return result

    def _is_upload_finished(self, due_version):
        version = self._run.manifest.version
        return version >= due_version or version == self.refused_version


@pytest.mark.parametrize("snapshot_count", [None, 2.3, 2.9, 5])
async def test_snapshots_are_stored_and_training_continues(tmp_path, snapshot_count):
    limit_mb = snapshot_count and snapshot_count * MODEL_BYTES / 0.8 / 1e6
    run = await SparseRun(retention=RetentionSettings(disk_limit_mb=limit_mb)).start_learner()
    uploads = SlowUploads(run)
    while len(uploads.snapshot_versions) < 3:
        await run.publish_versions(1, waits_for_uploads=False)
        assert run.manifest.version < 2000
        assert not limit_mb or run.state.cell.blobs.pinned_bytes <= 1e6 * limit_mb
    assert run.list_bases()[-1] == uploads.snapshot_versions[-1]
    assert (uploads.refused_version is None) == (limit_mb is None)
    assert await Machine(run, tmp_path).catch_up()
    await run.learner.close()


async def fill_limit(snapshot_count, version_count=2000):
    """Publish without any background upload, at most until the first refusal."""
    retention = RetentionSettings(disk_limit_mb=snapshot_count * MODEL_BYTES / 0.8 / 1e6)
    run = await SparseRun(retention=retention).start_learner()
    with (
        mock.patch.object(BasePublisher, "follow_version"),
        mock.patch.object(BasePublisher, "release_step_deltas", create=True),
    ):
        for _ in range(version_count):
            try:
                await run.publish_versions(1)
            except RefusedError:
                run.history.pop()
                break
    await run.learner.close()
    return run


@pytest.mark.parametrize("snapshot_count", [2.3, 2.9])
@pytest.mark.parametrize("remaining_version_count", [-1, 0, 4, 9, 17])
async def test_training_continues_after_the_uploads_were_lost_until_the_limit_was_full(
    tmp_path, snapshot_count, remaining_version_count
):
    last_version = (await fill_limit(snapshot_count)).manifest.version
    assert last_version < 2000
    run = await fill_limit(snapshot_count, last_version - remaining_version_count)
    limit_bytes, submit = 1e6 * run.settings.retention.disk_limit_mb, run.ledger.submit

    async def submit_within_limit(command, **options):
        if isinstance(command, AddSnapshot):
            assert run.state.cell.blobs.pinned_bytes + MODEL_BYTES <= limit_bytes
        return await submit(command, **options)

    run.ledger.submit = submit_within_limit
    await run.start_learner()
    await run.publish_versions(40)
    await run.learner.close()
    assert await Machine(run, tmp_path).catch_up()


@pytest.mark.parametrize("snapshot_count", [2.3, 2.9])
async def test_a_checkpoint_is_due_before_the_recovery_from_lost_uploads(tmp_path, snapshot_count):
    retention = RetentionSettings(disk_limit_mb=snapshot_count * MODEL_BYTES / 0.8 / 1e6)
    run = await SparseRun(retention=retention).start_learner()
    publish_version, due_versions = run.learner.publish_version, []

    async def publish_with_due_checkpoint(state):
        is_due = await run.learner.is_checkpoint_due()
        due_versions.extend([run.learner.step + 1] * is_due)
        await publish_version(state if is_due else TrainerState(state.weights, None))

    run.learner.publish_version = publish_with_due_checkpoint
    with mock.patch.object(BasePublisher, "follow_version"):
        await run.publish_versions(200)
    await run.learner.close()
    assert 0 not in run.list_bases()
    assert 0 < len(due_versions) < 50
    assert await Machine(run, tmp_path).catch_up()


class LargeDeltaRun(SparseRun):
    """A step delta has under 10% of a snapshot's size."""

    def _create_state(self):
        self._values[self._random.integers(0, MODEL_BYTES, 1200)] += self._random.integers(
            1, 256, 1200, self._values.dtype
        )
        return super()._create_state()


@pytest.mark.parametrize("lost_upload_count", [1, 30])
async def test_publications_need_at_most_one_recovery_after_lost_uploads(lost_upload_count):
    # The documented size: two snapshots, and `max_context_lag` + 21 deltas.
    retention = RetentionSettings(disk_limit_mb=(2 + 33 * 0.1) * MODEL_BYTES / 0.8 / 1e6)
    run = await LargeDeltaRun(max_context_lag=12, retention=retention).start_learner()
    bases = run.learner._publisher.bases
    with mock.patch.object(bases, "release_step_deltas", wraps=bases.release_step_deltas) as spy:
        await run.publish_versions(15)
        with mock.patch.object(bases, "follow_version"):
            await run.publish_versions(lost_upload_count)
        await run.publish_versions(100)
    await run.learner.close()
    assert 0.07 < estimate_step_delta_bytes(run.manifest.artifacts) / MODEL_BYTES < 0.1
    assert spy.call_count <= 1
