import asyncio
import contextlib
import os
import re
import shutil
import tarfile
from pathlib import Path
from unittest import mock

import msgspec
import pytest

from rollex.admin import backup as backup_module
from rollex.admin import backup_file
from rollex.admin import restore as restore_module
from rollex.admin.backup_file import read_backup
from rollex.cluster.clients import Clients, open_clients
from rollex.cluster.config.schema import LEDGER_NODE_COUNT, load_config
from rollex.cluster.config.writer import write_derived_config
from rollex.cluster.trainer import connect_learner
from rollex.learner.batches import ExternalCheckpoint, TrainerState
from rollex.ledger.client.samples import read_samples
from rollex.protocol.commands import CreateInvite, EndStaging, Intake, RecordBackup
from rollex.protocol.errors import Reason, RefusedError, RollexError
from rollex.protocol.operations import AttachSession
from rollex.protocol.queries import GetRun
from tests.support.cluster import (
    BATCH_SAMPLE_COUNT,
    build_trainer_state,
    find_worker_id,
    open_cluster,
    run_rollex,
    run_rollex_json,
    start_worker,
    train_steps,
    wait_for_status,
)
from tests.support.scenario import poll_until


async def test_a_restore_continues_with_the_same_workers_credit_and_evidence(cluster, tmp_path):
    flags, backup = ["--config", cluster.directory], tmp_path / "backup.tar"
    await train_steps(cluster.config_path, 0)
    await start_worker(cluster, "forger", "mallory", cheat="forge-tokens")
    await wait_for_status(cluster, lambda status: status.banned_worker_count)
    await start_worker(cluster, "laptop", "ana")
    await train_steps(cluster.config_path, 2)
    await run_rollex("run", "add-set", "sums", "arithmetic", "problem_count=9", *flags)
    await run_rollex("backup", "create", backup, "--index=1", *flags)
    assert backup.stat().st_mode & 0o077 == 0
    await train_steps(cluster.config_path, 6)
    lost_view = await cluster.ledger.query(GetRun())

    restore = ["backup", "restore", backup, "--index=0", *flags]
    assert "are running" in (await run_rollex(*restore, exit_code=1)).stderr
    roles = ["gateway-0", "verifier-0", *(f"ledger-{index}" for index in range(LEDGER_NODE_COUNT))]
    for name in roles:
        await cluster.stop_process(name)
    assert "move it away" in (await run_rollex(*restore, exit_code=1)).stderr
    # Node 2 keeps its disk and its marker, with a longer log than the backup's.
    for name in ("ledger-0", "ledger-1"):
        shutil.rmtree(cluster.get_data_directory(name))
    cut = tmp_path / "cut.tar"
    cut.write_bytes(backup.read_bytes()[: backup.stat().st_size // 2])
    result = await run_rollex("backup", "restore", cut, "--index=0", *flags, exit_code=1)
    assert "not an intact rollex backup" in result.stderr
    await run_rollex(*restore)
    for name in roles:
        cluster.start_process(name)

    await cluster.wait_for_quorum()
    view = await cluster.ledger.query(GetRun())
    assert (lost_view.manifest.version, view.manifest.version) == (8, 2)
    assert view.manifest.run_id != lost_view.manifest.run_id
    # The worker has kept running, and its cache holds only versions that no longer exist.
    assert len(await train_steps(cluster.config_path, 4)) == 4 * BATCH_SAMPLE_COUNT
    credit = {
        a["name"]: a["consumed_count"] for a in await run_rollex_json("account", "list", *flags)
    }
    assert credit == {"mallory": 0, "ana": 6 * BATCH_SAMPLE_COUNT}
    result = await run_rollex("ban", "verify", await find_worker_id(cluster, "mallory"), *flags)
    assert "Reproduced" in result.stdout


async def test_backup_and_export_work_with_one_ledger_node_down(tmp_path):
    values = {
        "verifier.process_count": 1,
        "run.keep_references_private": True,
        "run.retention.payload_limit_mb": 0.003,
    }
    async with open_cluster(tmp_path, **values) as cluster:
        flags, backup = ["--config", cluster.directory], tmp_path / "backup.tar"
        await start_worker(cluster, "laptop", "ana")
        await train_steps(cluster.config_path, 3)
        # One bundle may exceed `payload_limit_mb`, but this step's payloads stay in any case.
        async with connect_learner(cluster.config_path) as client:
            await client.open_session(lambda: build_trainer_state(0))
            assert [batch async for batch in client.stream_batches()]
            await client.publish_version(TrainerState(build_trainer_state(4).weights))
        await run_rollex("export", tmp_path / "before.jsonl", *flags)
        rows = msgspec.json.Decoder().decode_lines((tmp_path / "before.jsonl").read_bytes())
        samples = await read_samples(cluster.ledger, cluster.blobs, [r["sample_id"] for r in rows])
        async with asyncio.timeout(60):
            while None not in await cluster.blobs.get_payloads(samples):
                await asyncio.sleep(0.5)
        await cluster.stop_process("ledger-2")

        await run_rollex("export", tmp_path / "after.jsonl", *flags)
        await run_rollex("run", "add-set", "sums", "arithmetic", "problem_count=9", *flags)
        await run_rollex("backup", "create", backup, "--index=0", *flags)

        rows = msgspec.json.Decoder().decode_lines((tmp_path / "after.jsonl").read_bytes())
        assert len(rows) == len(samples)
        assert {row["token_ids"] is None for row in rows} == {False, True}
        cluster.start_process("ledger-2")
        with tarfile.open(backup) as archive:
            members = [name.split("/") for name in archive.getnames() if "/" in name]
        digests = [bytes.fromhex(digest) for _, digest in members]
        public_blobs = await cluster.blobs.get_blobs(digests, public_only=True, timeout_s=60)
        expected = ["private" if data is None else "public" for data in public_blobs]
        assert [visibility for visibility, _ in members] == expected


def load_node_config(cluster, node_index):
    return load_config(cluster.config_path, {"ledger.node_index": node_index})


async def test_restores_on_all_nodes_in_one_second_give_one_run_with_suspended_invites(
    cluster, tmp_path
):
    flags, backup = ["--config", cluster.directory], tmp_path / "backup"
    leaked, kept = b"\1" * 32, b"\2" * 32
    await train_steps(cluster.config_path, 0)
    backup.mkdir()
    for invite_id in (leaked, kept):
        await cluster.ledger.submit(CreateInvite(invite_id, "label"))
        await run_rollex("backup", "create", backup, "--index=0", *flags)
    await run_rollex("invite", "revoke", leaked.hex(), *flags)

    names = [f"ledger-{index}" for index in range(LEDGER_NODE_COUNT)]
    for name in ["gateway-0", "verifier-0", *names]:
        await cluster.stop_process(name)
    clients = Clients(cluster.ledger, cluster.blobs)
    for index, name in enumerate(names):
        shutil.rmtree(cluster.get_data_directory(name))
        await restore_module.restore_node(load_node_config(cluster, index), clients, backup)
    for name in names:
        cluster.start_process(name)

    async def are_all_in_service():
        return all(n and not n.waiting_reason for n in await cluster.ledger.get_node_statuses())

    async def get_enrollment_refusal(invite_id):
        operation = AttachSession(invite_id, invite_id[0], invite_id, "machine", 1, [])
        [result] = await clients.ledger.submit(Intake([operation]))
        return getattr(result, "reason", None)

    await poll_until(are_all_in_service)
    async with open_clients(cluster.config) as clients:
        run_ids = set()
        for index in range(LEDGER_NODE_COUNT):
            [state] = await backup_module.write_backup(
                load_node_config(cluster, index), clients, backup, 1
            )
            run_ids.add(state.root.run.description.run_id)
        assert len(run_ids) == 1

        assert await get_enrollment_refusal(leaked) is Reason.UNAVAILABLE
        await run_rollex("invite", "revoke", leaked.hex(), *flags)
        assert "Resumed 1 " in (await run_rollex("invite", "resume", "--all", *flags)).stdout
        assert await get_enrollment_refusal(leaked) is Reason.INVALID_INVITE
        assert await get_enrollment_refusal(kept) is None


async def test_a_node_that_lags_gives_no_backup_without_an_acknowledged_command(cluster, tmp_path):
    await train_steps(cluster.config_path, 0)
    config, clients = load_node_config(cluster, 0), Clients(cluster.ledger, cluster.blobs)
    await run_rollex(
        "backup", "create", tmp_path / "first", "--index=0", "--config", cluster.directory
    )
    old_status = (await cluster.ledger.get_node_statuses())[0]
    old_statuses = [msgspec.structs.replace(old_status, durable_index=old_status.commit_index)] * 3
    await cluster.ledger.submit(CreateInvite(bytes(32), "label"))

    with (
        mock.patch.object(cluster.ledger, "get_node_statuses", return_value=old_statuses),
        pytest.raises(RollexError, match="lacks the entry"),
    ):
        await backup_module.write_backup(config, clients, tmp_path / "second", 1)
    assert not (tmp_path / "second").exists()
    [state] = await backup_module.write_backup(config, clients, tmp_path / "second", 1)
    assert bytes(32) in state.root.invites


def build_state(version):
    checkpoint = ExternalCheckpoint(f"uri-{version}", bytes(32))
    return TrainerState(build_trainer_state(version).weights, checkpoint)


async def test_the_trainer_learns_which_external_checkpoints_backups_name(cluster, tmp_path):
    create = ["backup", "create", tmp_path / "backup", "--index=0", "--config", cluster.directory]
    async with connect_learner(cluster.config_path) as client:
        await client.open_session(lambda: build_state(0))
        assert "Keep it: uri-0" in (await run_rollex(*create)).stdout
        for version in (1, 2):
            await client.publish_version(build_state(version))
        assert await client.list_needed_checkpoints() == {"uri-0", "uri-2"}
        await run_rollex(*create, "--keep-checkpoints=1")
        assert await client.list_needed_checkpoints() == {"uri-2"}


async def test_a_backup_without_keep_checkpoints_does_not_lower_the_count(
    cluster, tmp_path, monkeypatch
):
    monkeypatch.setattr(backup_module, "DEFAULT_KEPT_BACKUP_COUNT", 2, raising=False)
    config = load_node_config(cluster, 0)
    async with connect_learner(cluster.config_path) as client:
        await client.open_session(lambda: build_state(0))
        for version, kept_count, oldest_version in (
            *[(1, 3, 1), (2, None, 1), (3, None, 1), (4, None, 2)],
            *[(5, 1, 5), (6, None, 5), (7, None, 6)],
        ):
            await client.publish_version(build_state(version))
            await backup_module.write_backup(config, cluster.clients, tmp_path / "tar", kept_count)
            expected = {f"uri-{each}" for each in range(oldest_version, version + 1)}
            assert await client.list_needed_checkpoints() == expected


async def test_a_backup_prints_the_uri_of_every_kept_checkpoint(tmp_path):
    overrides = {"run.retention.keep_checkpoint_every_versions": 2}
    async with open_cluster(tmp_path / "run", **overrides) as cluster:
        async with connect_learner(cluster.config_path) as client:
            await client.open_session(lambda: build_state(0))
            for version in range(1, 6):
                await client.publish_version(build_state(version))
        flags = ["--index=0", "--config", cluster.directory]
        output = (await run_rollex("backup", "create", tmp_path / "backup.tar", *flags)).stdout
        assert re.findall("Keep it: (.*)", output) == ["uri-5", "uri-4", "uri-2"]


async def test_a_second_backup_is_refused_once_the_first_has_copied_the_state(cluster, tmp_path):
    await train_steps(cluster.config_path, 0)
    copy_to_backup, flags = backup_module.copy_to_backup, ["--config", cluster.directory]
    output_directory, errors = tmp_path / "backups", []
    (output_directory / "hourly").mkdir(parents=True)

    async def copy_after_second_backup(clients, states, path, *arguments):
        result = await run_rollex("backup", "create", path, "--index=0", *flags, exit_code=1)
        errors.append(result.stderr)
        await copy_to_backup(clients, states, path, *arguments)

    config, clients = load_node_config(cluster, 0), Clients(cluster.ledger, cluster.blobs)
    with mock.patch.object(backup_module, "copy_to_backup", copy_after_second_backup):
        for name in ("hourly", "backup.tar"):
            await backup_module.write_backup(config, clients, output_directory / name, 1)
            assert "in use by another rollex process" in errors.pop()
    assert {path.name for path in output_directory.iterdir()} == {"hourly", "backup.tar"}


async def fail_backups(ledger, count):
    for backup_id in range(count):
        await ledger.submit(RecordBackup(backup_id, 24, is_complete=False))
        await ledger.submit(EndStaging(backup_id))


@pytest.fixture(params=["directory", "file"])
async def backup_path(request, cluster, tmp_path):
    """A path that holds a backup of `cluster`."""
    (path := tmp_path / "backups" / "hourly").parent.mkdir()
    if request.param == "directory":
        path.mkdir()
    await train_steps(cluster.config_path, 0)
    await update_backup(cluster, path)
    return path


async def update_backup(cluster, path):
    async with open_clients(config := load_node_config(cluster, 0)) as clients:
        return await backup_module.write_backup(config, clients, path, 1)


async def test_update_finds_every_silently_damaged_file_before_it_pins_anything(cluster, tmp_path):
    (path := tmp_path / "hourly").mkdir()
    await train_steps(cluster.config_path, 0)
    await update_backup(cluster, path)
    _, expected_digests = read_backup_contents(path)
    file_paths = list(path.glob("p*/*"))
    damaged_path = max(file_paths, key=lambda each: each.stat().st_size)
    damaged_path.write_bytes(bytes(damaged_path.stat().st_size))
    os.utime(damaged_path, (0, 0))
    keep_staging, read_counts = backup_module.keep_staging, []

    def record_start(*arguments):
        read_counts.append(read_file.call_count)
        return keep_staging(*arguments)

    with (
        mock.patch.object(
            backup_file, "_read_blob_file", wraps=backup_file._read_blob_file
        ) as read_file,
        mock.patch.object(backup_module, "keep_staging", record_start),
    ):
        await update_backup(cluster, path)
    # Only the damaged file is read again.
    assert (read_counts, read_file.call_count) == ([len(file_paths)], len(file_paths) + 1)
    assert read_backup_contents(path)[1] == expected_digests


async def test_evicted_backup_leaves_the_previous_one(cluster, backup_path, monkeypatch):
    copy_to_backup, expected = backup_module.copy_to_backup, read_backup_contents(backup_path)

    async def copy_after_eviction(clients, states, *arguments):
        await cluster.ledger.submit(EndStaging([*states[0].root.complete_backups][-1]))
        await fail_backups(cluster.ledger, 8)
        await copy_to_backup(clients, states, *arguments)

    monkeypatch.setattr("rollex.ledger.client.staging.STAGING_INTERVAL_S", 3600)
    monkeypatch.setattr(backup_module, "copy_to_backup", copy_after_eviction)
    with pytest.raises(RollexError, match="no longer has a record of its start"):
        await update_backup(cluster, backup_path)
    assert read_backup_contents(backup_path) == expected


async def test_backup_that_restarts_after_its_run_has_ended_preserves_the_previous_one(
    cluster, backup_path, monkeypatch
):
    copy_replica, expected = backup_module.copy_replica, read_backup_contents(backup_path)

    async def end_run_and_fail(*_arguments):
        monkeypatch.setattr(backup_module, "copy_replica", copy_replica)
        await run_rollex("run", "new", "--yes", "--config", cluster.directory)
        raise backup_module.SourceChangedError("no store holds a blob")

    monkeypatch.setattr(backup_module, "copy_replica", end_run_and_fail)
    await update_backup(cluster, backup_path)
    [preserved_path] = backup_path.parent.rglob("*superseded-*")
    assert read_backup_contents(preserved_path) == expected


def read_backup_contents(path):
    with read_backup(path) as (states, blobs):
        return states, {blob.digest for blob in blobs}


async def restore_cluster(cluster, path):
    names = [f"ledger-{index}" for index in range(LEDGER_NODE_COUNT)]
    for name in names:
        await cluster.stop_process(name)
        shutil.rmtree(cluster.get_data_directory(name))
    await run_rollex("backup", "restore", path, "--index=0", "--config", cluster.directory)
    for name in names:
        cluster.start_process(name)
    await cluster.wait_for_quorum()


async def test_backups_after_a_restore_preserve_the_newer_ones_that_they_replace(cluster, tmp_path):
    flags, output_directory = ["--index=0", "--config", cluster.directory], tmp_path / "backups"
    older, *newer_paths = (output_directory / name for name in ("older", "hourly", "newer.tar"))
    newer_paths[0].mkdir(parents=True)
    await train_steps(cluster.config_path, 0)
    await run_rollex("backup", "create", older, *flags)
    await cluster.ledger.submit(CreateInvite(bytes(32), "label"))
    for path in newer_paths:
        await run_rollex("backup", "create", path, *flags)
    expected = [read_backup_contents(path) for path in newer_paths]

    for name in ("gateway-0", "verifier-0"):
        await cluster.stop_process(name)
    await restore_cluster(cluster, older)
    for path in [older, *newer_paths] * 2:
        await run_rollex("backup", "create", path, *flags)
    preserved_paths = sorted(output_directory.rglob("*superseded-*"))
    assert [read_backup_contents(path) for path in preserved_paths] == expected
    assert all(read_backup_contents(path) not in expected for path in newer_paths)

    await restore_cluster(cluster, preserved_paths[0])
    assert "label" in (await run_rollex("invite", "list", *flags[1:])).stdout


def read_files(path):
    paths = [each for each in path.rglob("*") if each.is_file()] if path.is_dir() else [path]
    return {each.relative_to(path): each.read_bytes() for each in paths}


async def test_backups_after_a_restore_preserve_newer_ones_that_are_damaged(cluster, tmp_path):
    flags, output_directory = ["--index=0", "--config", cluster.directory], tmp_path / "backups"
    older, *newer_paths = (output_directory / name for name in ("older", "a", "b", "c.tar"))
    for directory in newer_paths[:2]:
        directory.mkdir(parents=True)
    await train_steps(cluster.config_path, 0)
    await run_rollex("backup", "create", older, *flags)
    await cluster.ledger.submit(CreateInvite(bytes(32), "label"))
    for path in newer_paths:
        await run_rollex("backup", "create", path, *flags)
    next(newer_paths[0].glob("public/*")).unlink()
    for path in (*newer_paths[1].glob("state-*.tar"), newer_paths[2]):
        path.write_bytes(b"?" + path.read_bytes()[1:])
    expected = [read_files(path) for path in newer_paths]

    for name in ("gateway-0", "verifier-0"):
        await cluster.stop_process(name)
    await restore_cluster(cluster, older)
    for path in newer_paths * 2:
        await run_rollex("backup", "create", path, *flags)
    preserved_paths = sorted(output_directory.rglob("*superseded-*"))
    assert [read_files(path) for path in preserved_paths] == expected


@pytest.mark.parametrize("is_on_restoring_machine", [True, False])
async def test_a_restore_keeps_the_checkpoints_of_later_backups_elsewhere(
    cluster, tmp_path, is_on_restoring_machine
):
    config_path = cluster.config_path
    if not is_on_restoring_machine:
        config_path = tmp_path / "other.toml"
        write_derived_config(config_path, cluster.config, {"data_directory": tmp_path / "other"})
    flags = ["--index=0", "--config", config_path]
    paths = [tmp_path / name / "backup.tar" for name in ("older", "newer")]
    async with connect_learner(cluster.config_path) as client:
        await client.open_session(lambda: build_state(0))
        for path in paths:
            await client.publish_version(build_state(client.step + 1))
            path.parent.mkdir()
            await run_rollex("backup", "create", path, *flags)
    for name in ("gateway-0", "verifier-0"):
        await cluster.stop_process(name)
    await restore_cluster(cluster, paths[0])
    async with connect_learner(cluster.config_path) as client:
        assert await client.list_needed_checkpoints() == {"uri-1", "uri-2"}


async def restore_without_later_backup(cluster, tmp_path, change_record, has_other_record=False):
    """Return the needed URIs, or None if the ledger refuses to list them."""
    paths = [tmp_path / name / "backup.tar" for name in ("older", "newer")]
    record_path, records = cluster.config.get_checkpoint_record_path(0), []
    async with connect_learner(cluster.config_path) as client:
        await client.open_session(lambda: build_state(0))
        for path in paths:
            await client.publish_version(build_state(client.step + 1))
            path.parent.mkdir()
            await run_rollex("backup", "create", path, "--config", cluster.directory)
            records.append(record_path.read_bytes())
    for name in ("gateway-0", "verifier-0"):
        await cluster.stop_process(name)
    for index in range(LEDGER_NODE_COUNT):
        cluster.config.get_checkpoint_record_path(index).unlink()
    change_record(record_path, records[0])
    if has_other_record:
        cluster.config.get_checkpoint_record_path(1).write_bytes(records[1])
    await restore_cluster(cluster, paths[0])
    async with connect_learner(cluster.config_path) as client:
        with contextlib.suppress(RefusedError):
            return await client.list_needed_checkpoints()
    return None


@pytest.mark.parametrize(
    "change_record",
    [
        pytest.param(lambda _path, _content: None, id="new machine"),
        pytest.param(Path.write_bytes, id="node that missed the backup"),
    ],
)
async def test_a_restored_ledger_gives_no_list_that_omits_a_later_backup(
    cluster, tmp_path, change_record
):
    uris = await restore_without_later_backup(cluster, tmp_path, change_record)
    assert uris is None or "uri-2" in uris


async def test_the_records_of_two_nodes_give_the_whole_list(cluster, tmp_path):
    uris = await restore_without_later_backup(
        cluster, tmp_path, Path.write_bytes, has_other_record=True
    )
    assert uris == {"uri-1", "uri-2"}
