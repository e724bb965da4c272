"""Admin commands after one of two cells has lost data. See docs/reference/cells.md."""

import json
import shutil

from rollex import connect_learner
from rollex.cluster.config.credentials import load_cell_id
from rollex.cluster.config.schema import LEDGER_NODE_COUNT
from rollex.cluster.local.processes import LocalCluster
from rollex.cluster.roles import build_store_marker
from rollex.ledger.client.replica_protocol import WITNESS_REASON
from rollex.protocol.cells import get_sample_cell_index
from rollex.protocol.queries import GetCellUpdate, ListCellsAhead
from tests.integration.cluster.test_cell_operations import wait_for_cell
from tests.support.cluster import (
    SYNTHETIC_RUN,
    build_trainer_state,
    run_rollex,
    start_worker,
    train_steps,
)
from tests.support.scenario import poll_until


async def copy_root_disks(cluster, directory, *, is_rollback):
    names = [f"ledger-{index}" for index in range(LEDGER_NODE_COUNT)]
    server_names = ["gateway-0", "verifier-0"]
    for name in server_names + names:
        await cluster.stop_process(name)
    # After a reboot, and without the servers' files, only the operator can vouch for the disks.
    pattern = f"witness-{load_cell_id(cluster.config).hex()}.bin"
    for path in [*cluster.config.data_directory.rglob(pattern)] if is_rollback else ():
        path.unlink()
    for name in server_names:
        cluster.start_process(name)
    for index, name in enumerate(names):
        cluster.get_marker_path(index).unlink(missing_ok=True)
        build_store_marker(cluster.config, index).path.unlink(missing_ok=True)
        paths = [cluster.get_data_directory(name), directory / name]
        if is_rollback:
            shutil.rmtree(paths[0])
            paths.reverse()
        shutil.copytree(*paths)
        cluster.start_process(name)

    async def trust_disks():
        return any(node and node.role == "leader" for node in await cluster.ledger.trust_disks())

    async def is_every_node_waiting():
        nodes = await cluster.ledger.get_node_statuses()
        return all(node and node.waiting_reason == WITNESS_REASON for node in nodes)

    if is_rollback:
        await poll_until(is_every_node_waiting)
        await poll_until(trust_disks)
    await cluster.wait_for_quorum()


async def test_backup_is_refused_export_warns_and_a_new_run_continues(tmp_path):
    options = {"cell_count": 2, "overrides": SYNTHETIC_RUN, "is_restarted": True}
    async with LocalCluster(tmp_path / "cluster", **options) as cluster:
        flags, export_path = ["--config", cluster.directory], tmp_path / "samples.jsonl"
        await train_steps(cluster.config_path, 0)
        await wait_for_cell(cluster, 1, lambda status: status.cell_count == 2)
        for index, account in enumerate(["ana", "bob"]):
            await start_worker(cluster, "laptop", account)
            await wait_for_cell(cluster, index, lambda status: status.online_worker_count)
        samples = await train_steps(cluster.config_path, 2)
        await copy_root_disks(cluster, tmp_path, is_rollback=False)
        lost_samples = await train_steps(cluster.config_path, 3)
        await wait_for_cell(cluster, 1, lambda status: status.version == 5)
        await copy_root_disks(cluster, tmp_path, is_rollback=True)
        await poll_until(lambda: cluster.ledger.query(ListCellsAhead()))

        backup = ["backup", "create", tmp_path / "backup.tar", "--index=0", *flags]
        assert "run new --from-version" in (await run_rollex(*backup, exit_code=2)).stderr
        assert "steps from 2 on" in (await run_rollex("export", export_path, *flags)).stderr
        samples += [each for each in lost_samples if get_sample_cell_index(each.record.sample_id)]
        rows = map(json.loads, export_path.read_text().splitlines())
        assert {row["sample_id"] for row in rows} == {each.record.sample_id for each in samples}

        await run_rollex("run", "new", "--yes", "--from-version=2", *flags)
        async with connect_learner(cluster.config_path) as client:
            resume = await client.open_session(lambda: build_trainer_state(0))
            assert resume.checkpoint == build_trainer_state(2).checkpoint
            cell_indexes = set()

            async def train_and_check_cells():
                async for batch in client.stream_batches():
                    cell_indexes.update(
                        get_sample_cell_index(each.record.sample_id) for each in batch.samples
                    )
                await client.publish_version(build_trainer_state(client.step + 1))
                return len(cell_indexes) == 2

            await poll_until(train_and_check_cells)
        await run_rollex(*backup)


async def test_run_new_succeeds_and_names_a_cell_that_has_lost_its_data(tmp_path):
    async with LocalCluster(tmp_path / "cluster", cell_count=2, overrides=SYNTHETIC_RUN) as cluster:
        await train_steps(cluster.config_path, 0)
        await wait_for_cell(cluster, 1, lambda status: status.version == 0)

        async def has_reported_progress():
            progress = (await cluster.ledger.query(GetCellUpdate(1))).progress
            return progress is not None and progress[1] == 0

        await poll_until(has_reported_progress)
        names = [f"ledger-{LEDGER_NODE_COUNT + index}" for index in range(LEDGER_NODE_COUNT)]
        for name in names:
            await cluster.stop_process(name)
        for name in names:
            shutil.rmtree(cluster.get_data_directory(name))
            cluster.start_process(name)
        await wait_for_cell(cluster, 1, lambda status: status.version is None)

        result = await run_rollex("run", "new", "--yes", "--config", cluster.directory)
        assert "The run has ended" in result.stdout
        assert "cell 1 has lost its data" in result.stderr
