"""Going on without a cell that is lost for good. See docs/reference/cells.md."""

import asyncio
import json
import shutil
import signal

from rollex import TrainerState, connect_learner
from rollex.cluster.config.schema import LEDGER_NODE_COUNT
from rollex.cluster.local.processes import LocalCluster
from rollex.dashboard.monitor import Monitor
from rollex.protocol.cells import get_sample_cell_index
from rollex.protocol.queries import ListSilentCells
from tests.integration.cluster.test_cell_operations import wait_for_cell
from tests.support.cluster import (
    SYNTHETIC_RUN,
    build_trainer_state,
    run_rollex,
    run_rollex_json,
    start_worker,
    train_steps,
)
from tests.support.scenario import poll_until


async def collect_ids(client):
    return [s.record.sample_id async for batch in client.stream_batches() for s in batch.samples]


async def train_without_checkpoints(cluster):
    """Return each step's sample IDs, once both cells have supplied some."""
    steps = []
    async with connect_learner(cluster.config_path) as client:
        await client.open_session(None)
        while len({get_sample_cell_index(each) for ids in steps for each in ids}) < 2:
            steps.append(await collect_ids(client))
            await client.publish_version(TrainerState(build_trainer_state(client.step + 1).weights))
    return steps


async def replay_steps(cluster):
    steps = []
    async with connect_learner(cluster.config_path) as client:
        await client.open_session(None)
        while client.is_replaying:
            steps.append(await collect_ids(client))
            await client.publish_version(build_trainer_state(1000 + client.step))
    return steps


async def kill_second_cell(cluster):
    for index in range(LEDGER_NODE_COUNT, 2 * LEDGER_NODE_COUNT):
        await cluster.stop_process(f"ledger-{index}", signal.SIGKILL)
    await poll_until(lambda: cluster.ledger.query(ListSilentCells()))


async def test_run_goes_on_and_its_backup_restores_without_the_lost_cell(tmp_path):
    options = {"cell_count": 2, "overrides": SYNTHETIC_RUN}
    (backup_directory := tmp_path / "backup").mkdir()
    async with LocalCluster(tmp_path / "cluster", **options) as cluster:
        flags = ["--config", cluster.directory]
        backup = ["backup", "create", backup_directory, "--index=0", *flags]
        abandon = ["cell", "abandon", 1, "--yes", *flags]
        await train_steps(cluster.config_path, 0)
        await wait_for_cell(cluster, 1, lambda status: status.cell_count == 2)
        process_names = {}
        for index, account in enumerate(["ana", "bob"]):
            process_names[account] = f"worker-{len(cluster.processes)}"
            await start_worker(cluster, "laptop", account)
            await wait_for_cell(cluster, index, lambda status: status.online_worker_count)
        await run_rollex(*backup)
        steps = await train_without_checkpoints(cluster)
        expected_steps = [[i for i in ids if get_sample_cell_index(i) == 0] for ids in steps]
        assert "is up" in (await run_rollex(*abandon, exit_code=2)).stderr

        await kill_second_cell(cluster)
        assert "preserved as" in (await run_rollex(*backup, "--skip-cell=1")).stderr
        shutil.copytree(backup_directory, tmp_path / "skipped")
        assert "--drop-samples" in (await run_rollex(*abandon, exit_code=1)).stderr
        dropped_count = sum(map(len, steps)) - sum(map(len, expected_steps))
        assert f"{dropped_count} sealed" in (await run_rollex(*abandon, "--drop-samples")).stdout
        assert await replay_steps(cluster) == expected_steps

        await cluster.stop_process(process_names["bob"])
        cluster.start_process(process_names["bob"])
        await wait_for_cell(cluster, 0, lambda status: status.online_worker_count == 2)
        await cluster.stop_process(process_names["ana"])
        async with connect_learner(cluster.config_path) as client:
            await client.open_session(None)

            async def train_until_both_have_credit():
                await collect_ids(client)
                await client.publish_version(build_trainer_state(client.step + 1))
                accounts = await run_rollex_json("account", "list", *flags)
                return any(each["name"] == "bob" and each["consumed_count"] for each in accounts)

            await poll_until(train_until_both_have_credit)
        assert "Cell 1: abandoned" in (await run_rollex("status", *flags)).stdout
        assert "preserved as" not in (await run_rollex(*backup)).stderr
        await run_rollex("export", tmp_path / "samples.jsonl", *flags)
        await run_rollex("run", "new", "--yes", *flags)

    for directory in (cluster.directory / "data").glob("ledger-*"):
        shutil.rmtree(directory)
    restore = ["backup", "restore", tmp_path / "skipped", "--index=0", *flags]
    assert "Cell 1 is abandoned" in (await run_rollex(*restore)).stdout
    async with LocalCluster(cluster.directory, **options) as cluster:
        assert await replay_steps(cluster) == expected_steps


async def test_running_dashboard_drops_the_accounts_and_bans_of_an_abandoned_cell(tmp_path):
    async def shows_counts(machine_count, ban_count):
        bans = json.loads(await monitor.get_ban_page(0).get_body())
        rows = monitor.find_accounts("bob", 0)["rows"] or []
        counts = sum(row.machine_count for row in rows), bans["row_count"]
        return counts == (machine_count, ban_count)

    async with LocalCluster(tmp_path, cell_count=2, overrides=SYNTHETIC_RUN) as cluster:
        flags = ["--config", cluster.directory]
        await train_steps(cluster.config_path, 0)
        await wait_for_cell(cluster, 1, lambda status: status.cell_count == 2)
        for index, account in enumerate(["ana", "bob"]):
            await start_worker(cluster, "laptop", account)
            await wait_for_cell(cluster, index, lambda status: status.online_worker_count)
        await run_rollex("ban", "add", "--account=bob", "--reason=test", *flags)
        monitor = Monitor(cluster.clients)
        task = asyncio.create_task(monitor.run())
        try:
            await poll_until(lambda: shows_counts(1, 1))
            await kill_second_cell(cluster)
            await run_rollex("cell", "abandon", 1, "--yes", *flags)
            await poll_until(lambda: shows_counts(0, 0))
        finally:
            task.cancel()


async def test_report_calls_no_checkpoint_clean_that_has_samples_of_an_abandoned_cell(tmp_path):
    async with LocalCluster(tmp_path, cell_count=2, overrides=SYNTHETIC_RUN) as cluster:
        flags = ["--config", cluster.directory]
        await train_steps(cluster.config_path, 0)
        await wait_for_cell(cluster, 1, lambda status: status.cell_count == 2)
        for index, account in enumerate(["ana", "bob"]):
            process_name = f"worker-{len(cluster.processes)}"
            await start_worker(cluster, "laptop", account)
            await wait_for_cell(cluster, index, lambda status: status.online_worker_count)
        samples = []
        while not any(get_sample_cell_index(each.record.sample_id) for each in samples):
            samples = await train_steps(cluster.config_path, 1)
        await cluster.stop_process(process_name)
        await kill_second_cell(cluster)
        await run_rollex("cell", "abandon", 1, "--yes", *flags)
        cluster.start_process(process_name)
        [machine] = await poll_until(lambda: run_rollex_json("account", "machines", "bob", *flags))
        public_key = machine["public_key"]
        await run_rollex("ban", "add", public_key, "--reason=poisoner", *flags)

        report = await run_rollex_json("ban", "report", public_key, *flags)
        assert report["last_clean_checkpoint"] in (None, 0)
        assert report["last_checkpoint_clean_in_run"] in (None, 0)
        assert report["abandoned_cell_indexes"] == [1]
        text = (await run_rollex("ban", "report", public_key, *flags)).stdout
        assert "abandoned cells are lost" in text
        assert "None of the worker's samples" not in text

        await run_rollex("ban", "remove", public_key, *flags)
        version = (await run_rollex_json("status", *flags))["version"]
        await run_rollex("run", "new", "--yes", "--from-version", version, *flags)
        async with connect_learner(cluster.config_path) as client:
            await client.open_session(lambda: build_trainer_state(0))
        await run_rollex("ban", "add", public_key, "--reason=poisoner", *flags)
        report = await run_rollex_json("ban", "report", public_key, *flags)
        assert report["inherited_consumed_count"] is None
        assert report["last_clean_checkpoint"] is None
