"""A backup that is taken after `run new` and before the next learner's start."""

import re
import shutil

import pytest

from rollex import connect_learner
from rollex.cluster.config.schema import LEDGER_NODE_COUNT
from rollex.cluster.local.processes import LocalCluster
from rollex.protocol.cells import get_sample_cell_index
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


@pytest.mark.parametrize("cell_count", [1, 2])
async def test_restore_keeps_accounts_bans_and_the_start_of_the_next_run(tmp_path, cell_count):
    options = {"cell_count": cell_count, "overrides": SYNTHETIC_RUN}
    async with LocalCluster(tmp_path / "cluster", **options) as cluster:
        flags, path = ["--config", cluster.directory], tmp_path / "backup.tar"
        server_names = [*cluster.processes]
        await train_steps(cluster.config_path, 0)
        await wait_for_cell(cluster, cell_count - 1, lambda s: s.cell_count == cell_count)
        for index in range(cell_count):
            await start_worker(cluster, "laptop", f"account-{index}")
            await wait_for_cell(cluster, index, lambda status: status.enrolled_worker_count)
        await train_steps(cluster.config_path, 2)
        await run_rollex("run", "new", "--yes", "--from-version=2", *flags)
        await run_rollex("invite", "create", "--account=mallory", *flags)
        await run_rollex("ban", "add", "--account=mallory", "--reason=test", *flags)
        accounts = await run_rollex_json("account", "list", *flags)
        assert "no run" in (await run_rollex("backup", "create", path, "--index=0", *flags)).stdout

        for name in server_names:
            await cluster.stop_process(name)
        for index in range(cell_count * LEDGER_NODE_COUNT):
            shutil.rmtree(cluster.get_data_directory(f"ledger-{index}"))
        restore = ["backup", "restore", path, "--index=0", *flags]
        output = (await run_rollex(*restore, "--cell=0")).stdout
        for run_id_flag in re.findall(r"--run-id=\w+", output):
            await run_rollex(*restore, "--cell=1", run_id_flag)
        for name in server_names:
            cluster.start_process(name)
        await cluster.wait_for_quorum()

        assert await run_rollex_json("account", "list", *flags) == accounts
        async with connect_learner(cluster.config_path) as client:
            resume = await client.open_session(lambda: build_trainer_state(0))
            assert resume.checkpoint == build_trainer_state(2).checkpoint
            cell_indexes = set()

            async def train_and_check_cells():
                async for batch in client.stream_batches():
                    cell_indexes.update(
                        get_sample_cell_index(s.record.sample_id) for s in batch.samples
                    )
                await client.publish_version(build_trainer_state(client.step + 1))
                return len(cell_indexes) == cell_count

            await poll_until(train_and_check_cells)
