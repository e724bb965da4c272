"""Directories and backups of earlier releases open whole, or are refused unchanged.

The run of 0.4.0 has an archived page, a ban with evidence and 640 verified samples that are not
consumed. Its last step, two invites, a revocation and a second ban follow the nodes' snapshots.
The runs of 0.6.0 and 0.7.0 have two cells, and come from tests/upgrade_check/create_directory.py.
In each archive, prepared/ has the replicas' directories after `rollex ledger prepare-upgrade`,
and expected.json the output of that release's commands.
"""

import contextlib
import hashlib
import json
import re
import shutil
import tarfile
from pathlib import Path

import pytest

from rollex.cluster.config.schema import CellConfig, encode_cells, load_config
from rollex.cluster.config.writer import update_config_file
from rollex.cluster.local.ports import PortReservations
from rollex.cluster.local.processes import LocalCluster
from rollex.cluster.provisioning.directories import create_local_cluster
from rollex.cluster.upgrades import BARRIER_RELEASES
from tests.support.cluster import (
    SYNTHETIC_RUN,
    run_rollex,
    run_rollex_json,
    start_worker,
    train_steps,
)
from tests.support.scenario import poll_until

# The later archives have their own rollex.toml.
RUN_OF_0_4_0 = SYNTHETIC_RUN | {
    "run.policy": {"name": "synthetic", "options": {"median_tokens": 2}},
    "run.min_batch_samples": 256,
    "run.max_batch_samples": 256,
    "verifier.process_count": 1,
    "ledger.marker_directory": "markers",
}
each_release = pytest.mark.parametrize("release", ["0.4.0", "0.6.0", "0.7.0"])


@pytest.fixture
def directory(tmp_path, release):
    create_local_cluster(tmp_path, RUN_OF_0_4_0)
    with tarfile.open(Path(__file__).parent / "data" / f"release-{release}.tar.xz") as archive:
        archive.extractall(tmp_path, filter="data")
    # Commands that run before `LocalCluster` must not contact the default or the recorded ports.
    with contextlib.closing(PortReservations()) as ports:

        def reserve_addresses(count, scheme=""):
            return [f"{scheme}127.0.0.1:{ports.reserve_port()}" for _ in range(count)]

        cells = [
            CellConfig(reserve_addresses(3), reserve_addresses(3), reserve_addresses(1, "http://"))
            for _ in load_config(tmp_path / "rollex.toml").list_cells()
        ]
        update_config_file(tmp_path / "rollex.toml", encode_cells(cells))
        yield tmp_path


@pytest.fixture
def expected(directory):
    return json.loads((directory / "expected.json").read_text())


def prepare_nodes(directory, pattern="ledger-*"):
    for path in (directory / "prepared").glob(pattern):
        shutil.rmtree(replica_directory := directory / "data" / path.name / "replica")
        shutil.copytree(path, replica_directory)


def read_files(directory):
    return {path: path.is_file() and path.read_bytes() for path in directory.rglob("*")}


async def check_records(directory, expected):
    """Compare what both a directory and a backup hold, and return the exported rows."""
    flags, path = ["--config", directory], directory / "export.jsonl"
    for command in ("ban list", "invite list", "account list", "account machines"):
        rows, expected_rows = await run_rollex_json(*command.split(), *flags), expected[command]
        assert [{key: row[key] for key in expected_rows[0]} for row in rows] == expected_rows
    assert "Reproduced" in (await run_rollex("ban", "verify", 0, *flags)).stdout
    await run_rollex("export", path, *flags)
    rows = [json.loads(line) for line in path.read_text().splitlines()]
    assert len(rows) == expected["export"]["count"]
    return rows


async def check_directory(cluster, expected):
    status = await run_rollex_json("status", "--config", cluster.directory)
    assert status["version"] == expected["status"]["version"]
    rows = await check_records(cluster.directory, expected)
    values = json.dumps([[row[key] for key in expected["export"]["fields"]] for row in rows])
    assert hashlib.sha256(values.encode()).hexdigest() == expected["export"]["sha256"]
    # No worker runs, so these are samples that the earlier release acknowledged.
    assert len(await train_steps(cluster.config_path, 1)) == cluster.config.run.min_batch_samples


@each_release
async def test_prepared_directory_opens_whole(directory, expected):
    prepare_nodes(directory)
    async with LocalCluster(directory) as cluster:
        await check_directory(cluster, expected)
    async with LocalCluster(directory) as cluster:
        await start_worker(cluster, "upgraded", "ana")
        assert await train_steps(cluster.config_path, 2)
        bans = await run_rollex_json("ban", "list", "--config", directory)
        assert len(bans) == len(expected["ban list"])


@each_release
async def test_unprepared_directory_is_refused_unchanged(directory, release):
    prepare_nodes(directory, "ledger-0")
    files = read_files(directory)

    for command in (["up"], ["ledger"], ["ledger", "replica"], ["ledger", "store"]):
        flags = ["--data-dir", directory] if command == ["up"] else ["--index=1", "-c", directory]
        result = await run_rollex(*command, *flags, exit_code=2)

        assert BARRIER_RELEASES[6 if release == "0.7.0" else 5][1] in result.stderr
        assert "rollex ledger prepare-upgrade" in result.stderr
        assert read_files(directory) == files


@pytest.mark.parametrize("release", ["0.4.0"])
async def test_node_that_missed_the_barrier_recovers_with_its_own_store(directory, expected):
    prepare_nodes(directory, "ledger-[01]")
    shutil.rmtree(directory / "data" / "ledger-2" / "replica")
    async with LocalCluster(directory) as cluster:

        async def are_all_nodes_in_service():
            nodes = await cluster.ledger.get_node_statuses()
            return all(node and node.waiting_reason is None for node in nodes)

        await poll_until(are_all_nodes_in_service)
        await cluster.stop_process("ledger-0")
        await check_directory(cluster, expected)


def test_documents_name_the_commit_of_the_barrier_release():
    for name in ("CHANGELOG.md", "docs/reference/operations.md"):
        text = (Path(__file__).parents[3] / name).read_text(encoding="utf-8")
        assert all(commit in text for _, commit in BARRIER_RELEASES.values())


@each_release
async def test_backup_restores_whole_without_a_barrier(directory, expected):
    shutil.rmtree(directory / "data")
    config, flags = load_config(directory / "rollex.toml"), []
    for cell_index in range(len(config.list_cells())):
        arguments = directory / "backup.tar", "--index=0", "--config", directory, *flags
        result = await run_rollex("backup", "restore", *arguments, f"--cell={cell_index}")
        flags = flags or re.findall(r"--run-id=\w+", result.stdout)[:1]
    async with LocalCluster(directory) as cluster:
        await check_records(directory, expected)
        await start_worker(cluster, "upgraded", "ana")
        assert len(await train_steps(cluster.config_path, 1)) == config.run.min_batch_samples
