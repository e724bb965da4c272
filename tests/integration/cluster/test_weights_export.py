"""`rollex weights export` and `rollex run new`, with checkpoints that are older than the window."""

import asyncio
import shutil
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from rollex import TrainerState, connect_learner
from rollex.admin import backup, restore, runs
from rollex.cluster.clients import open_clients
from rollex.cluster.config.schema import LEDGER_NODE_COUNT, load_config
from rollex.learner.publishing import Publisher
from rollex.protocol.errors import RollexError
from rollex.protocol.queries import GetRun, ListNeededCheckpoints
from tests.support.cluster import build_trainer_state, open_cluster, run_rollex, train_steps
from tests.support.scenario import poll_until


async def publish_versions(cluster, last_version, checkpoint_version, offset=0):
    """Publish empty steps, and wait for each snapshot. Version N has the weights N + `offset`."""

    async def has_snapshot():
        artifacts = (await cluster.ledger.query(GetRun())).manifest.artifacts
        return any(a.base_version is None and a.version == client.step for a in artifacts)

    async with connect_learner(cluster.config_path) as client:
        await client.open_session(lambda: build_trainer_state(offset))
        for version in range(1, last_version + 1):
            state = build_trainer_state(version + offset)
            checkpoint = state.checkpoint if version == checkpoint_version else None
            await client.publish_version(TrainerState(state.weights, checkpoint))
            if version % 16 == 0:
                await poll_until(has_snapshot)


async def export_version(cluster, version):
    path = cluster.directory / "model.safetensors"
    await runs.export_weights(cluster.clients, path, version)
    weights = path.read_bytes()
    path.unlink()
    return weights


async def test_commands_use_the_old_checkpoint_of_the_latest_run(tmp_path):
    async with open_cluster(tmp_path / "run") as cluster:
        flags = ["--config", cluster.directory]
        await publish_versions(cluster, 5, checkpoint_version=5, offset=100)
        await run_rollex("run", "new", "--yes", *flags)
        assert await export_version(cluster, None) == build_trainer_state(105).weights
        await publish_versions(cluster, 45, checkpoint_version=5)
        assert await export_version(cluster, 5) == build_trainer_state(5).weights
        await run_rollex("run", "new", "--yes", *flags)
        assert await export_version(cluster, 5) == build_trainer_state(5).weights
        with pytest.raises(RollexError, match="no kept checkpoint"):
            await export_version(cluster, 45)
        await run_rollex("run", "new", "--yes", "--from-version=5", *flags)
        async with connect_learner(cluster.config_path) as client:
            resume = await client.open_session(lambda: build_trainer_state(0))
        assert resume.checkpoint == build_trainer_state(5).checkpoint


@pytest.mark.parametrize(("first_start", "last_start"), [(None, 1), (1, None)])
async def test_start_that_changes_while_version_0_is_built_is_used(
    tmp_path, monkeypatch, first_start, last_start
):
    create_run = Publisher.create_run

    async def change_start_and_create_run(*arguments):
        monkeypatch.setattr(Publisher, "create_run", create_run)
        async with open_clients(cluster.config) as clients:
            await runs.end_run(clients, last_start)
        return await create_run(*arguments)

    async with open_cluster(tmp_path / "run") as cluster:
        await publish_versions(cluster, 1, checkpoint_version=1)
        await runs.end_run(cluster.clients, first_start)
        monkeypatch.setattr(Publisher, "create_run", change_start_and_create_run)
        async with connect_learner(cluster.config_path) as client:
            resume = await client.open_session(lambda: build_trainer_state(100))
        expected = build_trainer_state(last_start or 100)
        assert resume.checkpoint == expected.checkpoint
        assert await export_version(cluster, 0) == expected.weights


async def test_run_whose_checkpoint_has_no_weights_ends_only_on_request(tmp_path, monkeypatch):
    async with open_cluster(tmp_path / "run") as cluster:
        await train_steps(cluster.config_path, 0)
        view, points = await runs.fetch_restart_points(cluster.clients)
        result = view, replace(points, points=[], lost_version=0)
        monkeypatch.setattr(runs, "fetch_restart_points", AsyncMock(return_value=result))
        with pytest.raises(RollexError, match="--discard-checkpoint"):
            await runs.end_run(cluster.clients, None)
        assert await cluster.ledger.query(GetRun())
        await runs.end_run(cluster.clients, None, can_discard_checkpoint=True)
        assert await cluster.ledger.query(GetRun()) is None


async def test_backup_that_a_new_run_overtakes_is_recorded_as_complete(tmp_path, monkeypatch):
    copy_to_backup = backup.copy_to_backup

    async def copy_and_end_run(*arguments):
        await copy_to_backup(*arguments)
        await run_rollex("run", "new", "--yes", "--config", cluster.directory)

    async with open_cluster(tmp_path / "run") as cluster:
        await publish_versions(cluster, 1, checkpoint_version=1)
        monkeypatch.setattr(backup, "copy_to_backup", copy_and_end_run)
        config = load_config(cluster.config_path, {"ledger.node_index": 0})
        async with open_clients(config) as clients:
            await backup.write_backup(config, clients, tmp_path / "backup.tar", 24)
        await train_steps(cluster.config_path, 0)
        needed = await cluster.ledger.query(ListNeededCheckpoints())
        assert [checkpoint.version for checkpoint in needed] == [1, 0]


async def test_export_does_not_replace_the_file_of_an_overlapping_one(tmp_path, monkeypatch):
    fetch_weights, barrier = runs.fetch_weights, asyncio.Barrier(2)

    async def fetch_together(*arguments):
        await barrier.wait()
        return await fetch_weights(*arguments)

    (directory := tmp_path / "exports").mkdir()
    path = directory / "model.safetensors"
    async with open_cluster(tmp_path / "run") as cluster:
        await publish_versions(cluster, 1, checkpoint_version=1)
        monkeypatch.setattr(runs, "fetch_weights", fetch_together)
        exports = (runs.export_weights(cluster.clients, path, version) for version in (0, 1))
        results = await asyncio.gather(*exports, return_exceptions=True)
    [version] = [result for result in results if not isinstance(result, RollexError)]
    assert path.read_bytes() == build_trainer_state(version).weights
    assert list(directory.iterdir()) == [path]


async def test_commands_use_a_checkpoint_from_before_a_restore_by_0_5_0(tmp_path, monkeypatch):
    begin_restored_run = restore.begin_restored_run

    def restore_without_relabeling(state, *arguments):
        kept_checkpoints, state.root.kept_checkpoints = state.root.kept_checkpoints, []
        begin_restored_run(state, *arguments)
        state.root.kept_checkpoints = kept_checkpoints

    overrides = {"run.retention.keep_checkpoint_every_versions": 2}
    async with open_cluster(tmp_path / "run", **overrides) as cluster:
        flags, path = ["--config", cluster.directory], tmp_path / "model.safetensors"
        async with connect_learner(cluster.config_path) as client:
            await client.open_session(lambda: build_trainer_state(0))
            for version in range(1, 6):
                await client.publish_version(build_trainer_state(version))
        run_id_flag = f"--run-id={(await cluster.ledger.query(GetRun())).manifest.run_id.hex()}"
        await run_rollex("backup", "create", tmp_path / "backup.tar", "--index=0", *flags)
        node_names = [f"ledger-{index}" for index in range(LEDGER_NODE_COUNT)]
        for name in ("gateway-0", "verifier-0", *node_names):
            await cluster.stop_process(name)
        for name in node_names:
            shutil.rmtree(cluster.get_data_directory(name))
        monkeypatch.setattr(restore, "begin_restored_run", restore_without_relabeling)
        config = load_config(cluster.config_path, {"ledger.node_index": 0})
        await restore.restore_node(config, cluster.clients, tmp_path / "backup.tar")
        for name in node_names:
            cluster.start_process(name)
        await cluster.wait_for_quorum()

        new_run = ["run", "new", "--yes", "--from-version=2", *flags]
        assert run_id_flag in (await run_rollex(*new_run, exit_code=1)).stderr
        await run_rollex("weights", "export", path, "--version=4", run_id_flag, *flags)
        assert path.read_bytes() == build_trainer_state(4).weights
        await run_rollex(*new_run, run_id_flag)
        async with connect_learner(cluster.config_path) as client:
            resume = await client.open_session(lambda: build_trainer_state(0))
        assert resume.checkpoint == build_trainer_state(2).checkpoint


async def test_slow_export_keeps_its_files_while_training_releases_them(tmp_path, monkeypatch):
    fetch_weights = runs.fetch_weights

    async def has_snapshot_of_version_0():
        artifacts = (await cluster.ledger.query(GetRun())).manifest.artifacts
        return any(artifact.version == 0 for artifact in artifacts)

    async def train_and_fetch(source, manifest, version):
        async with connect_learner(cluster.config_path) as client:
            await client.open_session(lambda: build_trainer_state(0))
            while await has_snapshot_of_version_0():
                await client.publish_version(build_trainer_state(client.step + 1))
            # Once the stores have deleted this, they know of every earlier release.
            checkpoint = (await cluster.ledger.query(ListNeededCheckpoints()))[-1]
            await client.publish_version(build_trainer_state(client.step + 1))
        await poll_until(lambda: is_deleted(checkpoint.location.index_digest))
        return await fetch_weights(source, manifest, version)

    async def is_deleted(digest):
        return await cluster.clients.blobs.get_blobs([digest], is_bulk=True) == [None]

    async with open_cluster(tmp_path / "run") as cluster:
        await publish_versions(cluster, 1, checkpoint_version=1)
        [snapshot, *_] = (await cluster.ledger.query(GetRun())).manifest.artifacts
        monkeypatch.setattr(runs, "fetch_weights", train_and_fetch)
        assert await export_version(cluster, 0) == build_trainer_state(0).weights
        await poll_until(lambda: is_deleted(snapshot.file.index_digest))


async def test_start_outlasts_a_checkpoint_that_is_published_during_the_wait(tmp_path, monkeypatch):
    async def replace_checkpoint(_clients):
        await publish_versions(cluster, 1, checkpoint_version=1, offset=1)

    async with open_cluster(tmp_path / "run") as cluster:
        await publish_versions(cluster, 1, checkpoint_version=1)
        monkeypatch.setattr(runs, "wait_for_confirmations", replace_checkpoint)
        await runs.end_run(cluster.clients, 1)
        assert await export_version(cluster, None) == build_trainer_state(2).weights
        assert await export_version(cluster, 1) == build_trainer_state(1).weights
        async with connect_learner(cluster.config_path) as client:
            resume = await client.open_session(lambda: build_trainer_state(100))
        assert resume.checkpoint == build_trainer_state(1).checkpoint
