"""A checkpoint in any buffer that `TrainerState` accepts is restored byte for byte."""

from unittest.mock import AsyncMock

import numpy as np
import pytest

from rollex.learner.batches import TrainerState
from rollex.protocol.errors import RefusedError
from rollex.protocol.settings import RetentionSettings
from rollex.weights.files import store_file
from tests.support.cluster import build_trainer_state
from tests.support.learners import create_learner_harness

VALUES = np.arange(100_000, dtype=np.float32)


async def restore_checkpoint(checkpoint):
    harness = await create_learner_harness()
    await harness.learner.publish_version(TrainerState(build_trainer_state(1).weights, checkpoint))
    return (await harness.restart_learner()).checkpoint, harness.root.checkpoint.location.size


@pytest.mark.parametrize(
    "array",
    [VALUES, VALUES.view(np.uint8).reshape(1000, -1), VALUES[::3], np.array(1.5), VALUES[:0]],
    ids=["typed", "two dimensions", "strided", "scalar", "empty"],
)
async def test_memoryview_is_restored_as_its_bytes(array):
    assert await restore_checkpoint(array.data) == (array.tobytes(), array.nbytes)


async def test_checkpoint_beyond_the_disk_limit_is_refused_before_its_upload(monkeypatch):
    harness = await create_learner_harness(retention=RetentionSettings(disk_limit_mb=0.5))
    monkeypatch.setattr("rollex.learner.publishing.store_file", upload := AsyncMock())
    with pytest.raises(RefusedError, match="needs at least 2 MB for weights, two checkpoints"):
        await harness.learner.publish_version(
            TrainerState(build_trainer_state(1).weights, VALUES.data)
        )
    upload.assert_not_called()


async def test_typed_memoryview_that_release_0_5_0_stored_is_restored(monkeypatch):
    monkeypatch.setattr(
        "rollex.learner.publishing.store_file",
        lambda put, _, **options: store_file(put, VALUES.data, **options),
    )
    assert await restore_checkpoint(b"") == (VALUES.tobytes(), len(VALUES))
