"""Idempotency keys go back with a restore, and end with their run."""

import shutil

from rollex import connect_learner
from rollex.cluster.config.schema import LEDGER_NODE_COUNT
from rollex.protocol.queries import GetStatus
from tests.support.cluster import build_trainer_state, open_cluster, run_rollex


async def launch_trainer(cluster, later_values=()):
    """Make the startup calls, publish a version, and return the sampling that is in effect."""
    async with connect_learner(cluster.config_path) as client:
        await client.open_session(lambda: build_trainer_state(0))
        await client.change_task(temperature=0.8)
        await client.change_task(idempotency_key="start", max_tokens=30)
        await client.publish_version(build_trainer_state(client.step + 1))
        for max_tokens in later_values:
            await client.change_task(idempotency_key=f"tokens {max_tokens}", max_tokens=max_tokens)
    sampling = (await cluster.ledger.query(GetStatus())).task.sampling
    return sampling.temperature, sampling.max_tokens


async def test_keys_follow_a_restore_and_a_new_run(tmp_path):
    async with open_cluster(tmp_path / "cluster") as cluster:
        flags, path = ["--config", cluster.directory], tmp_path / "backup.tar"
        change = ["run", "change", *flags]
        assert await launch_trainer(cluster, [25]) == (0.8, 25)
        await run_rollex(*change, "temperature=0.5", "--idempotency-key=before")
        await run_rollex(*change, "temperature=0.4")
        await run_rollex("backup", "create", path, "--index=0", *flags)
        await run_rollex(*change, "temperature=0.3", "--idempotency-key=after")
        assert await launch_trainer(cluster, [20]) == (0.3, 20)

        for name in (server_names := [*cluster.processes]):
            await cluster.stop_process(name)
        for index in range(LEDGER_NODE_COUNT):
            shutil.rmtree(cluster.get_data_directory(f"ledger-{index}"))
        await run_rollex("backup", "restore", path, "--index=0", *flags)
        for name in server_names:
            cluster.start_process(name)
        await cluster.wait_for_quorum()

        await run_rollex(*change, "temperature=0.5", "--idempotency-key=before")
        assert await launch_trainer(cluster) == (0.4, 25)
        await run_rollex(*change, "temperature=0.3", "--idempotency-key=after")
        assert await launch_trainer(cluster, [20, 25]) == (0.3, 20)

        await run_rollex("run", "new", "--yes", *flags)
        assert await launch_trainer(cluster) == (0.8, 30)
