"""The example trainer's deletion of checkpoints. Runs only with the `huggingface` extra."""

import runpy
from pathlib import Path

import pytest

from rollex import ExternalCheckpoint, TrainerState, connect_learner
from tests.support.cluster import build_trainer_state, run_rollex

pytest.importorskip("rollex.policies.huggingface", exc_type=ImportError)


async def test_only_checkpoints_that_no_run_or_backup_names_are_deleted(cluster, tmp_path):
    example = runpy.run_path(Path(__file__).parents[3] / "examples" / "train_huggingface.py")

    def save_state(version):
        (path := tmp_path / f"{version}.checkpoint").touch()
        checkpoint = ExternalCheckpoint(str(path), bytes(32))
        return TrainerState(build_trainer_state(version).weights, checkpoint)

    create = ["backup", "create", tmp_path / "backup", "--index=0", "--config", cluster.directory]
    async with connect_learner(cluster.config_path) as client:
        await client.open_session(lambda: save_state(0))
        for version in range(1, 5):
            await client.publish_version(save_state(version))
            await example["delete_released_checkpoints"](client)
            if version == 1:
                await run_rollex(*create)
    assert {path.stem for path in tmp_path.glob("*.checkpoint")} == {"1", "4"}
