"""`rollex ledger recover --from-survivor` on real processes, with workers that keep running."""

import re
import shutil

import pytest

from rollex import connect_learner
from rollex.admin.backup_file import read_backup
from rollex.cluster.clients import open_clients
from rollex.cluster.config.writer import update_config_file
from rollex.cluster.local.processes import LocalCluster
from rollex.exchange.machine import Exchange
from rollex.protocol.cells import get_sample_cell_index
from rollex.protocol.queries import GetRun
from tests.integration.cluster.test_cell_operations import wait_for_cell
from tests.support.cluster import (
    SYNTHETIC_RUN,
    build_trainer_state,
    open_cluster,
    run_rollex,
    run_rollex_json,
    start_worker,
    train_steps,
)
from tests.support.scenario import poll_until


async def start_run(cluster, cell_count):
    """Train two steps, with one worker in each cell."""
    await train_steps(cluster.config_path, 0)
    for index in range(cell_count):
        await wait_for_cell(cluster, index, lambda status: status.cell_count == cell_count)
    for index, account in enumerate(["ana", "bob"][:cell_count]):
        await start_worker(cluster, "laptop", account)
        await wait_for_cell(cluster, index, lambda status: status.online_worker_count)
    await train_steps(cluster.config_path, 2)


async def wait_for_replication(cluster):
    for cell in cluster.clients.cells:
        commit_index = max(n.commit_index for n in await cell.ledger.get_node_statuses() if n)

        async def is_replicated(cell=cell, commit_index=commit_index):
            nodes = await cell.ledger.get_node_statuses()
            return all(n and n.has_current_data and n.durable_index >= commit_index for n in nodes)

        await poll_until(is_replicated)


async def stop_front(cluster, cell_count):
    names = [f"{role}-{index}" for role in ("gateway", "verifier") for index in range(cell_count)]
    for name in names:
        await cluster.stop_process(name)
    return names


async def erase_two_nodes(cluster, cell_index):
    """Start the cell's nodes 0 and 1 with empty disks, and wait until all three say so."""
    names = [f"ledger-{3 * cell_index + index}" for index in range(3)]
    for name in names:
        await cluster.stop_process(name)
    for name in names[:2]:
        shutil.rmtree(cluster.get_data_directory(name))
    for name in names:
        cluster.start_process(name)

    async def are_waiting():
        nodes = await cluster.clients.cells[cell_index].ledger.get_node_statuses()
        return all(n and "--from-survivor" in (n.waiting_reason or "") for n in nodes)

    await poll_until(are_waiting)


async def recover_and_restore(cluster, path, cell_count):
    """Follow the printed steps, and return the text."""
    flags = ["--config", cluster.directory]
    report = await run_rollex("ledger", "recover", "--from-survivor", "--output", path, *flags)
    names = [f"ledger-{index}" for index in range(3 * cell_count)]
    for name in names:
        await cluster.stop_process(name)
        shutil.rmtree(cluster.get_data_directory(name))
    result = await run_rollex("backup", "restore", path, "--index=0", *flags)
    for run_id in re.findall(r"--run-id=\w+", result.stdout):
        await run_rollex("backup", "restore", path, "--index=0", "--cell=1", run_id, *flags)
    for name in names:
        cluster.start_process(name)
    await cluster.wait_for_quorum()
    return report.stdout


async def train_with_every_cell(cluster, cell_count):
    """Return the version and the checkpoint from which the learner resumed."""
    async with connect_learner(cluster.config_path) as client:
        resume = await client.open_session(lambda: build_trainer_state(0))
        first_step, cell_indexes = client.step, set()

        async def train_step():
            async for batch in client.stream_batches():
                cell_indexes.update(
                    get_sample_cell_index(s.record.sample_id) for s in batch.samples
                )
            await client.publish_version(build_trainer_state(client.step + 1))
            return len(cell_indexes) == cell_count and client.step > first_step + 3

        await poll_until(train_step)
    assert await run_rollex_json("ban", "list", "--config", cluster.directory) == []
    return first_step, resume.checkpoint


async def get_run_id(cluster):
    async with open_clients(cluster.config) as clients:
        return (await clients.ledger.query(GetRun(), timeout_s=60)).manifest.run_id


async def test_run_resumes_under_a_new_id_from_a_survivor_that_is_behind(cluster, tmp_path):
    flags, path = ["--config", cluster.directory], tmp_path / "survivor.tar"
    await start_run(cluster, 1)
    recover = ["ledger", "recover", "--from-survivor", "--output", path, *flags]
    assert "nothing to recover" in (await run_rollex(*recover, exit_code=1)).stderr
    await wait_for_replication(cluster)
    await cluster.stop_process("ledger-2")
    await train_steps(cluster.config_path, 3)
    lost_run_id = await get_run_id(cluster)
    names = await stop_front(cluster, 1)
    await erase_two_nodes(cluster, 0)

    status = await run_rollex_json("status", *flags, exit_code=1)
    assert "rollex ledger recover --from-survivor" in status["stall_cause"]
    health = await run_rollex("health", "ledger", *flags, exit_code=1)
    assert health.stdout.count("--from-survivor") == 3
    assert "--from-survivor" in cluster.read_log("replica-0")

    assert "node 2 has the newest log, with version 2" in await recover_and_restore(
        cluster, path, 1
    )
    for name in names:
        cluster.start_process(name)
    assert await train_with_every_cell(cluster, 1) == (2, build_trainer_state(2).checkpoint)
    assert await get_run_id(cluster) != lost_run_id
    assert "exists" in (await run_rollex(*recover, exit_code=1)).stderr


async def test_run_ends_if_the_survivor_has_the_log_but_not_its_blobs(cluster, tmp_path):
    await start_run(cluster, 1)
    await cluster.stop_process("store-2")
    await train_steps(cluster.config_path, 1)
    names = await stop_front(cluster, 1)
    commit_index = max(node.commit_index for node in await cluster.ledger.get_node_statuses())

    async def has_survivor_the_log():
        return (await cluster.ledger.get_node_statuses())[2].durable_index >= commit_index

    await poll_until(has_survivor_the_log)
    await erase_two_nodes(cluster, 0)

    report = await recover_and_restore(cluster, tmp_path / "survivor.tar", 1)
    assert re.search(
        r"version 3.*No store holds \d+ chunks of weights.*NO CHECKPOINT", report, re.S
    )
    for name in names:
        cluster.start_process(name)
    assert await train_with_every_cell(cluster, 1) == (0, build_trainer_state(0).checkpoint)
    [machine] = await run_rollex_json("account", "machines", "--config", cluster.directory)
    assert machine["worker_id"] == 0


async def test_survivor_whose_store_is_down_gives_its_log_and_records_its_backup(cluster, tmp_path):
    await start_run(cluster, 1)
    await run_rollex("ban", "add", "0", "--reason=test", "--config", cluster.directory)
    await wait_for_replication(cluster)
    await stop_front(cluster, 1)
    await erase_two_nodes(cluster, 0)
    await cluster.stop_process("store-2")

    async def is_store_silent():
        return (await cluster.ledger.get_node_statuses())[2].is_store_silent

    await poll_until(is_store_silent)
    path = tmp_path / "survivor.tar"
    assert "store of node 2 does not answer" in await recover_and_restore(cluster, path, 1)
    assert len(await run_rollex_json("ban", "list", "--config", cluster.directory)) == 1
    with read_backup(path) as ([encoded_state], _):
        assert Exchange.decode_snapshot(encoded_state).state.root.complete_backups


@pytest.mark.parametrize(
    ("cell_index", "is_behind", "expected_step", "expected_version"),
    [(0, False, 2, 2), (1, False, 2, 2), (0, True, 0, 2), (1, True, 0, 4)],
)
async def test_two_cells_resume_if_they_agree_and_otherwise_start_the_next_run(
    tmp_path, cell_index, is_behind, expected_step, expected_version
):
    async with LocalCluster(tmp_path / "cluster", cell_count=2, overrides=SYNTHETIC_RUN) as cluster:
        await start_run(cluster, 2)
        if is_behind:
            await wait_for_replication(cluster)
            await cluster.stop_process(f"ledger-{3 * cell_index + 2}")
            # They enroll in cell 0 and in cell 1, unknown to the survivor.
            for index, account in enumerate(["carl", "dora"]):
                await start_worker(cluster, "laptop", account)
                await wait_for_cell(cluster, index, lambda status: status.online_worker_count == 2)
            await train_steps(cluster.config_path, 2)
        names = await stop_front(cluster, 2)
        if not is_behind:
            await wait_for_replication(cluster)
        await erase_two_nodes(cluster, cell_index)

        report = await recover_and_restore(cluster, tmp_path / "survivor.tar", 2)
        assert ("Cell 1 and cell 0 disagree" in report) == is_behind
        for name in names:
            cluster.start_process(name)
        await run_rollex("invite", "resume", "--all", "--config", cluster.directory)
        expected = expected_step, build_trainer_state(expected_version).checkpoint
        assert await train_with_every_cell(cluster, 2) == expected
        cluster.ledger.leave_run()
        await start_worker(cluster, "desktop", "bob")

        async def has_enrolled():
            arguments = "account", "machines", "bob", "--config", cluster.directory
            return len(await run_rollex_json(*arguments)) == 2

        await poll_until(has_enrolled)


async def test_report_calls_no_start_clean_that_has_samples_that_the_survivor_missed(tmp_path):
    async with LocalCluster(tmp_path / "cluster", cell_count=2, overrides=SYNTHETIC_RUN) as cluster:
        flags = ["--config", cluster.directory]
        await start_run(cluster, 2)
        await wait_for_replication(cluster)
        await cluster.stop_process("ledger-5")
        for index, account in enumerate(["carl", "dora"]):
            await start_worker(cluster, "laptop", account)
            await wait_for_cell(cluster, index, lambda status: status.online_worker_count == 2)
        [machine] = await run_rollex_json("account", "machines", "dora", *flags)
        samples = []
        while not any(each.record.worker_id == machine["worker_id"] for each in samples):
            samples = await train_steps(cluster.config_path, 1)
        names = await stop_front(cluster, 2)
        await erase_two_nodes(cluster, 1)
        await recover_and_restore(cluster, tmp_path / "survivor.tar", 2)
        for name in names:
            cluster.start_process(name)
        await run_rollex("invite", "resume", "--all", *flags)
        async with connect_learner(cluster.config_path) as client:
            await client.open_session(lambda: build_trainer_state(0))
        await poll_until(lambda: run_rollex_json("account", "machines", "dora", *flags))
        await run_rollex("ban", "add", machine["public_key"], "--reason=poisoner", *flags)
        report = await run_rollex_json("ban", "report", machine["public_key"], *flags)
        # Version 0 is the old run's last checkpoint, which has dora's samples.
        assert report["inherited_consumed_count"] is report["last_clean_checkpoint"] is None


def damage_stored_blob(cluster, node_index, content):
    for path in (cluster.get_data_directory(f"ledger-{node_index}") / "store").rglob("*.pack*"):
        with path.open("r+b") as file:
            if (offset := file.read().find(content)) >= 0:
                file.seek(offset)
                file.write(b"?")


async def test_lost_old_checkpoint_and_unstarted_cell_cost_no_backup_its_run(tmp_path):
    values = {
        "run.retention.keep_checkpoint_every_versions": 1,
        "run.retention.kept_checkpoint_count": 10,
    }
    async with open_cluster(tmp_path / "cluster", **values) as cluster:
        await start_run(cluster, 1)
        await wait_for_replication(cluster)
        names = await stop_front(cluster, 1)
        backup = ["backup", "create", tmp_path / "backup.tar", "--config", cluster.directory]
        await run_rollex(*backup)
        for node_index in range(3):
            damage_stored_blob(cluster, node_index, build_trainer_state(1).checkpoint)
        warnings = (await run_rollex(*backup)).stderr
        assert re.search("preserved as.*version 1, or its weights, are incomplete", warnings, re.S)

        await erase_two_nodes(cluster, 0)
        addresses = [f"127.0.0.1:{cluster._ports.reserve_port()}" for _ in range(7)]
        cell = {
            "replica_addresses": addresses[:3],
            "store_addresses": addresses[3:6],
            "gateway_urls": [f"http://{addresses[6]}"],
        }
        update_config_file(cluster.config_path, {"cells": [cell]})
        report = await recover_and_restore(cluster, tmp_path / "survivor.tar", 1)
        assert re.search("Cell 1 is taken never.*version 1, or its weights", report, re.S)
        update_config_file(cluster.config_path, {"cells": []})
        for name in names:
            cluster.start_process(name)
        assert await train_with_every_cell(cluster, 1) == (2, build_trainer_state(2).checkpoint)


async def test_survivor_of_cell_0_resumes_without_a_cell_that_is_lost(tmp_path):
    async with LocalCluster(tmp_path / "cluster", cell_count=2, overrides=SYNTHETIC_RUN) as cluster:
        path, flags = tmp_path / "survivor.tar", ["--config", cluster.directory]
        await start_run(cluster, 2)
        await stop_front(cluster, 2)
        await wait_for_replication(cluster)
        for node_index in range(3, 6):
            await cluster.stop_process(f"ledger-{node_index}")
        await erase_two_nodes(cluster, 0)
        recover = ["ledger", "recover", "--from-survivor", "--output", path, *flags]
        assert "--skip-cell=1" in (await run_rollex(*recover, exit_code=1)).stderr
        assert (
            "version 2," in (await run_rollex(*recover, "--skip-cell=1")).stdout.split("Wrote")[1]
        )
    with read_backup(path) as (encoded_states, _):
        root = Exchange.decode_snapshot(encoded_states[0]).state.root
    assert root.abandoned_cell_indexes == [1]
