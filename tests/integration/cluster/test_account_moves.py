"""Volunteers keep their accounts, credit and bans through a move, a restore and a new run."""

import asyncio
import signal
from functools import partial

import pytest

from rollex import connect_learner
from rollex.cluster.local.processes import LocalCluster
from rollex.protocol.cells import WORKER_IDS_PER_CELL
from rollex.protocol.commands import AddBan
from rollex.protocol.queries import ListMoves, ListWorkers
from tests.integration.cluster.test_cell_operations import restore_cells, wait_for_cell
from tests.support.cluster import (
    SYNTHETIC_RUN,
    build_trainer_state,
    run_rollex,
    run_rollex_json,
    start_worker,
    train_steps,
)
from tests.support.scenario import poll_until

CELL_1_NODES = ["ledger-3", "ledger-4", "ledger-5"]
MOVED_WORKER_ID = WORKER_IDS_PER_CELL + 1


@pytest.fixture
async def cluster(tmp_path):
    """Accounts "ana" and "carl" are in cell 0, and "bob" in cell 1. Each has credit."""
    options = {"cell_count": 2, "overrides": SYNTHETIC_RUN, "is_restarted": True}
    async with LocalCluster(tmp_path / "cluster", **options) as cluster:
        await train_steps(cluster.config_path, 0)
        await wait_for_cell(cluster, 1, lambda status: status.cell_count == 2)
        for account, worker_id in {"ana": 0, "bob": WORKER_IDS_PER_CELL, "carl": 1}.items():
            await start_worker(cluster, "laptop", account)
            await train_on_worker(cluster, worker_id)
        yield cluster


async def train_on_worker(cluster, worker_id):
    async def is_trained_on():
        samples = await train_steps(cluster.config_path, 1)
        return any(sample.record.worker_id == worker_id for sample in samples)

    await poll_until(is_trained_on)


async def list_credits(cluster):
    accounts = await run_rollex_json("account", "list", "-c", cluster.directory)
    return {account["name"]: account["consumed_count"] for account in accounts}


async def list_banned_ids(cluster):
    bans = await run_rollex_json("ban", "list", "-c", cluster.directory)
    return [ban["worker_id"] for ban in bans if not ban["is_lifted"]]


async def test_running_worker_moves_and_a_backup_during_the_move_repeats_it(cluster, tmp_path):
    flags, backup = ["-c", cluster.directory], tmp_path / "backup.tar"
    await run_rollex("ban", "add", 1, "--reason=test", *flags)
    await wait_for_cell(cluster, 0, lambda status: status.sample_counts["verified"])
    move = asyncio.create_task(run_rollex("account", "move", "--to=1", "--machines=5", *flags))
    await poll_until(partial(cluster.ledger.query, ListMoves()))
    await run_rollex("backup", "create", backup, *flags)
    credits = await list_credits(cluster)
    await train_on_worker(cluster, MOVED_WORKER_ID)
    assert "Moving 1 accounts" in (await move).stdout

    await restore_cells(cluster, backup)
    assert (await list_credits(cluster), await list_banned_ids(cluster)) == (credits, [1])

    async def list_moved_ids():
        await train_steps(cluster.config_path, 1)
        workers = await cluster.clients.cells[1].ledger.query(ListWorkers())
        return [worker.worker_id for worker in workers if worker.account == "ana"]

    [moved_id] = await poll_until(list_moved_ids)
    await train_on_worker(cluster, moved_id)
    status = await run_rollex_json("status", *flags)
    assert sum((await list_credits(cluster)).values()) == status["sample_counts"]["consumed"]

    await cluster.clients.cells[1].ledger.submit(AddBan(moved_id, "test"))
    await run_rollex("ban", "remove", 0, *flags)
    assert await list_banned_ids(cluster) == [1]


async def test_new_run_reaches_a_cell_that_was_down_and_workers_follow(cluster, tmp_path):
    flags = ["-c", cluster.directory]
    await start_worker(cluster, "laptop", "mallory")
    await train_on_worker(cluster, WORKER_IDS_PER_CELL + 1)
    await run_rollex("ban", "add", "--account=mallory", "--reason=test", *flags)
    for name in CELL_1_NODES:
        cluster.signal_process(name, signal.SIGSTOP)
    assert "Cell 1 does not answer" in (await run_rollex("run", "new", "--yes", *flags)).stdout
    await train_steps(cluster.config_path, 1)
    for name in CELL_1_NODES:
        cluster.signal_process(name, signal.SIGCONT)
    await train_on_worker(cluster, WORKER_IDS_PER_CELL)

    credits = await list_credits(cluster)
    assert "Cell 1" not in (await run_rollex("run", "new", "--yes", *flags)).stdout
    assert await list_credits(cluster) == credits
    async with connect_learner(cluster.config_path, {"run.group_size": 4}) as client:
        await client.open_session(lambda: build_trainer_state(0))
        trained = []

        async def has_every_worker():
            trained.extend([s async for batch in client.stream_batches() for s in batch.samples])
            await client.publish_version(build_trainer_state(client.step + 1))
            return {sample.record.worker_id for sample in trained} == {0, 1, WORKER_IDS_PER_CELL}

        await poll_until(has_every_worker)
    assert sum((await list_credits(cluster)).values()) == sum(credits.values()) + len(trained)
    [banned_id] = await list_banned_ids(cluster)
    for command in ("report", "verify"):
        result = await run_rollex("ban", command, banned_id, *flags, exit_code=1)
        assert "earlier run" in result.stderr
    await run_rollex("backup", "create", tmp_path / "backup.tar", *flags)
