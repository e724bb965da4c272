"""The admin commands and the dashboard on a cluster of two cells."""

import asyncio
import json
import re
import shutil

import aiohttp
import pytest

from rollex.cluster.config.writer import write_derived_config
from rollex.cluster.local.processes import LocalCluster
from rollex.cluster.trainer import connect_learner
from rollex.learner.batches import TrainerState
from rollex.protocol.cells import WORKER_IDS_PER_CELL, get_sample_cell_index
from rollex.protocol.queries import GetStatus
from tests.support.cluster import (
    BATCH_SAMPLE_COUNT,
    SYNTHETIC_RUN,
    build_trainer_state,
    run_rollex,
    run_rollex_json,
    start_worker,
    train_steps,
)
from tests.support.scenario import WAIT_TIMEOUT_S, poll_until

# Enrollments alternate between the cells.
REMOTE_WORKER_ID = WORKER_IDS_PER_CELL
REMOTE_FORGER_ID = WORKER_IDS_PER_CELL + 1


async def wait_for_cell(cluster, cell_index, condition):
    async def is_met():
        return condition(await cluster.clients.cells[cell_index].ledger.query(GetStatus()))

    await poll_until(is_met)


@pytest.fixture
async def cluster(tmp_path):
    """Account "ana" is in cell 0, and "bob" in cell 1."""
    overrides = SYNTHETIC_RUN | {"dashboard.public": "everything"}
    async with LocalCluster(tmp_path / "cluster", cell_count=2, overrides=overrides) as cluster:
        await train_steps(cluster.config_path, 0)
        await wait_for_cell(cluster, 1, lambda status: status.cell_count == 2)
        for index, account in enumerate(["ana", "bob"]):
            await start_worker(cluster, "laptop", account)
            await wait_for_cell(cluster, index, lambda status: status.online_worker_count)
        yield cluster


async def train_on_both_cells(cluster):
    sample_ids = []

    async def has_both_cells():
        sample_ids.extend(s.record.sample_id for s in await train_steps(cluster.config_path, 2))
        return set(map(get_sample_cell_index, sample_ids)) == {0, 1}

    await poll_until(has_both_cells)
    return sorted(sample_ids)


async def add_banned_forgers(cluster):
    for index, account in enumerate(["eve", "mallory"]):
        await start_worker(cluster, "forger", account, cheat="forge-tokens")

        async def is_banned(ledger=cluster.clients.cells[index].ledger):
            await train_steps(cluster.config_path, 1)
            return (await ledger.query(GetStatus())).banned_worker_count

        await poll_until(is_banned)


async def test_reports_cover_every_cell_or_fail(cluster, tmp_path):
    async def fetch_document(name, condition):
        url = f"http://127.0.0.1:{cluster.config.dashboard.port}/api/{name}"

        async def fetch_if_met():
            try:
                async with aiohttp.request("GET", url) as response:
                    document = await response.json()
            except aiohttp.ClientConnectionError:
                return None
            return document if condition(document) else None

        return await poll_until(fetch_if_met)

    flags, path = ["--config", cluster.directory], tmp_path / "all.jsonl"
    cluster.add_role("dashboard", ["dashboard"])
    cluster.start_process("dashboard")
    sample_ids = await train_on_both_cells(cluster)

    await run_rollex("export", path, *flags)
    rows = [json.loads(line) for line in path.read_text().splitlines()]
    assert [row["sample_id"] for row in rows] == sample_ids
    assert all(row["token_ids"] for row in rows)
    shown = await run_rollex_json("sample", "show", sample_ids[-1], *flags)
    assert (shown | {"format": 1}, shown["account"]) == (rows[-1], "bob")
    accounts = await run_rollex_json("account", "list", *flags)
    assert [a["worker_ids"] for a in accounts] == [[0], [REMOTE_WORKER_ID]]
    assert sum(account["consumed_count"] for account in accounts) == len(rows)
    assert (await run_rollex_json("status", *flags))["sample_counts"]["consumed"] == len(rows)

    overview = await fetch_document(
        "overview", lambda page: page["run"] and sum(page["supply"]["lag_counts"]) == len(rows)
    )
    assert {get_sample_cell_index(s["sample_id"]) for s in overview["samples"]} == {0, 1}
    await fetch_document(
        "leaderboard", lambda page: sum(r["sample_count"] for r in page["rows"] or []) == len(rows)
    )
    for worker_id in (REMOTE_WORKER_ID, 0):
        await run_rollex("ban", "add", worker_id, "--reason=test", *flags)
    page = await fetch_document("bans", lambda page: page["row_count"] == 2)
    assert [row["account"] for row in page["rows"]] == ["ana", "bob"]

    stale_flag = f"--config={tmp_path / 'stale.toml'}"
    write_derived_config(tmp_path / "stale.toml", cluster.config, {"cells": []})
    assert "has 2 cells" in (await run_rollex("ban", "list", stale_flag, exit_code=2)).stderr
    assert "does not list it" in (await run_rollex("status", stale_flag, exit_code=1)).stdout

    for name in ("ledger-3", "ledger-4"):
        await cluster.stop_process(name)
    status = await run_rollex_json("status", *flags, exit_code=1)
    assert "sample_counts" not in status
    assert [cell["run"] is None for cell in status["cells"]] == [False, True]
    assert "cell 1" in (await run_rollex("health", *flags, exit_code=1)).stdout
    assert "cell 1: " in (await run_rollex("account", "list", *flags, exit_code=1)).stderr
    await fetch_document("overview", lambda page: "1" in page["cell_problems"])
    await run_rollex("ban", "add", "--account=ana", "--reason=test", *flags)
    await start_worker(cluster, "laptop", "carl")
    count = len(rows) + len(await train_steps(cluster.config_path, 1))
    await run_rollex("ban", "add", "--account=carl", "--reason=test", *flags)
    await fetch_document("overview", lambda page: sum(page["supply"]["lag_counts"]) == count)
    await fetch_document(
        "leaderboard", lambda page: sum(r["sample_count"] for r in page["rows"]) == count
    )
    await fetch_document(
        "bans", lambda page: [row["account"] for row in page["rows"]] == ["carl", "ana", "bob"]
    )


async def test_bans_reach_the_cell_of_their_account(cluster):
    flags = ["--config", cluster.directory]
    sample_ids = await train_on_both_cells(cluster)
    [ban] = await run_rollex_json("ban", "add", "--account=bob", "--reason=test", *flags)
    assert ban["worker_id"] == REMOTE_WORKER_ID
    report = await run_rollex_json("ban", "report", REMOTE_WORKER_ID, *flags)
    assert sum(report["consumed_counts"].values()) == sum(map(get_sample_cell_index, sample_ids))
    await run_rollex("ban", "remove", "--account=bob", *flags)
    assert not any(a["is_banned"] for a in await run_rollex_json("account", "list", *flags))

    await add_banned_forgers(cluster)
    assert "Reproduced" in (await run_rollex("ban", "verify", REMOTE_FORGER_ID, *flags)).stdout
    await run_rollex("ban", "remove", REMOTE_FORGER_ID, *flags)
    bans = [(b["account"], b["is_lifted"]) for b in await run_rollex_json("ban", "list", *flags)]
    assert bans == [("bob", True), ("eve", False), ("mallory", True)]
    for target in (5 * WORKER_IDS_PER_CELL, "--account=nobody"):
        result = await run_rollex("ban", "add", target, "--reason=test", *flags, exit_code=1)
        assert "there is no" in result.stderr


async def train_without_checkpoint(client):
    sample_ids = []
    async for batch in client.stream_batches():
        sample_ids += [sample.record.sample_id for sample in batch.samples]
    await client.publish_version(TrainerState(build_trainer_state(client.step + 1).weights))
    return sorted(sample_ids)


async def restore_cells(cluster, backup, *other_backups):
    """Cell 1 must refuse `other_backups`."""
    names = [name for name in cluster.processes if not name.startswith("worker")]
    await asyncio.gather(*map(cluster.stop_process, names))
    for index in range(6):
        shutil.rmtree(cluster.get_data_directory(f"ledger-{index}"))
    restore = ["backup", "restore", "--index=0", "--config", cluster.directory]
    [run_id_flag] = re.findall(r"--run-id=\w+", (await run_rollex(*restore, backup)).stdout)
    await run_rollex(*restore, backup, "--cell=1", exit_code=2)
    for other_backup in other_backups:
        await run_rollex(*restore, other_backup, "--cell=1", run_id_flag, exit_code=2)
    await run_rollex(*restore, backup, "--cell=1", run_id_flag)
    for name in names:
        cluster.start_process(name)
    await cluster.wait_for_quorum()


async def test_a_backup_during_training_restores_every_cell_to_the_same_step(cluster, tmp_path):
    flags, backup = ["--config", cluster.directory], tmp_path / "backup.tar"
    await add_banned_forgers(cluster)
    await run_rollex("backup", "create", tmp_path / "earlier.tar", *flags)
    ids_by_step = {}
    async with connect_learner(cluster.config_path) as client:
        await client.open_session(lambda: build_trainer_state(0))
        creation = None
        while creation is None or not creation.done():
            step = client.step
            ids_by_step[step] = await train_without_checkpoint(client)
            if creation is None and get_sample_cell_index(ids_by_step[step][-1]) == 1:
                creation = asyncio.create_task(run_rollex("backup", "create", backup, *flags))
        await creation

    await restore_cells(cluster, backup, tmp_path / "earlier.tar")

    version = (await cluster.ledger.query(GetStatus())).version
    async with asyncio.timeout(WAIT_TIMEOUT_S), connect_learner(cluster.config_path) as client:
        await client.open_session(lambda: build_trainer_state(0))
        assert client.step < version
        for step in range(client.step, version):
            assert await train_without_checkpoint(client) == ids_by_step[step]
        async for _ in client.stream_batches():
            pass
        await client.publish_version(build_trainer_state(version + 1))
    await train_on_both_cells(cluster)
    status = await run_rollex_json("status", *flags)
    assert status["sample_counts"]["consumed"] == status["version"] * BATCH_SAMPLE_COUNT
    assert "Reproduced" in (await run_rollex("ban", "verify", REMOTE_FORGER_ID, *flags)).stdout
