"""Several cells on the same three ledger machines, which are loopback addresses."""

import asyncio
import contextlib
import json
import re
import shutil
import signal
import sys
from collections import Counter

import aiohttp
import psutil
import pytest

from rollex.bench.history import records
from rollex.cluster.clients import open_clients
from rollex.cluster.config.credentials import load_client_context
from rollex.cluster.config.schema import load_config
from rollex.cluster.config.writer import update_config_file
from rollex.ledger.client.samples import read_retained_payloads, read_samples
from rollex.protocol.blobs import compute_digest
from rollex.protocol.cells import get_sample_cell_index
from rollex.protocol.invites import decode_invite
from rollex.protocol.limits import MAX_SAMPLES_PER_COMMAND
from rollex.protocol.samples import SampleState
from tests.support.cluster import is_running, run_rollex, train_steps
from tests.support.named_hosts import FRONT_HOST, LEDGER_HOSTS, open_fleet
from tests.support.raw_worker import RawWorker
from tests.support.scenario import poll_until

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="needs all of 127.0.0.0/8")

NEW_HOST = "127.0.0.6"
CELL_FLAGS = [
    *(f"--ledger={host}" for host in LEDGER_HOSTS),
    f"--gateway={FRONT_HOST}",
    f"--verifier={FRONT_HOST}",
]
FRONT_ROLES = ("gateway", "verifier")


class Load:
    """Workers that submit through every fault, and the record of their acknowledgements."""

    def __init__(self, fleet, http, invite):
        self.fleet, self.http, self.invite = fleet, http, decode_invite(invite)
        self.digests = {}
        self.tasks = []

    def append(self, record):
        if isinstance(record, records.Reveal) and record.result is records.Result.OK:
            self.digests[record.sample_id] = record.payload_digest

    async def start_workers(self, worker_count):
        for _ in range(worker_count):
            await (worker := RawWorker(self.http, self.invite, self)).connect()
            self.tasks.append(asyncio.create_task(worker.run_load(0.01, lambda: None)))

    async def stop_workers(self):
        # A cancellation can be lost if it coincides with the end of a connection.
        while pending_tasks := [task for task in self.tasks if task.cancel()]:
            await asyncio.wait(pending_tasks, timeout=1)
        for task in self.tasks:
            with contextlib.suppress(asyncio.CancelledError):
                await task

    async def train_until_acknowledged(self, cell_count, sample_count=8):
        """Return once each cell has acknowledged `sample_count` more samples."""
        earlier_ids = set(self.digests)

        async def has_progress():
            await train_steps(self.fleet.directory, 2)
            counts = Counter(map(get_sample_cell_index, self.digests.keys() - earlier_ids))
            return all(counts[index] >= sample_count for index in range(cell_count))

        await poll_until(has_progress)

    async def check_acknowledged_samples(self):
        """Each has its record, and its payload unless it has ended without being trained on."""
        async with open_clients(load_config(self.fleet.directory)) as clients:
            for index, cell in enumerate(clients.cells):
                all_ids = [each for each in self.digests if get_sample_cell_index(each) == index]
                for start in range(0, len(all_ids), MAX_SAMPLES_PER_COMMAND):
                    await self._check_samples(cell, all_ids[start:][:MAX_SAMPLES_PER_COMMAND])

    async def _check_samples(self, cell, sample_ids):
        samples = await read_samples(cell.ledger, cell.blobs, sample_ids)
        assert [s and s.payload_digest for s in samples] == [self.digests[i] for i in sample_ids]
        samples = [s for s in samples if s.state is SampleState.CONSUMED or not s.state.is_terminal]
        payloads = await read_retained_payloads(cell.ledger, cell.blobs, samples)
        assert [p and compute_digest(p) for p in payloads] == [s.payload_digest for s in samples]


@contextlib.asynccontextmanager
async def open_load(fleet):
    await train_steps(fleet.directory, 0)
    start_front(fleet)
    invite = (await fleet.run_command("invite", "create")).stdout.strip()
    connector = aiohttp.TCPConnector(ssl=load_client_context(load_config(fleet.directory)))
    async with aiohttp.ClientSession(connector=connector) as http:
        load = Load(fleet, http, invite)
        try:
            yield load
        finally:
            await load.stop_workers()


def start_front(fleet):
    for role in FRONT_ROLES:
        fleet.start_role(FRONT_HOST, role, "--processes=1")


async def stop_front(fleet):
    for role in FRONT_ROLES:
        assert await fleet.stop_role(FRONT_HOST, role) == 0


async def destroy_machine(fleet, host):
    """Kill the nodes of all its cells, and delete their disks and markers."""
    children = psutil.Process(fleet.supervisor.processes[f"{host}-ledger"].pid).children()
    await fleet.stop_role(host, "ledger", signal.SIGKILL)

    async def have_exited():
        return not any(map(is_running, children))

    await poll_until(have_exited)
    shutil.rmtree(fleet.directory.parent / host)


async def export_samples(fleet, path):
    await fleet.run_command("export", path)
    rows = map(json.loads, path.read_text().splitlines())
    return {row["sample_id"]: row["payload_digest"] for row in rows}


async def start_machines(fleet, hosts):
    for host in hosts:
        fleet.start_role(host, "ledger")
    for host in hosts:
        await fleet.wait_until_healthy(host, "ledger")


async def test_a_cluster_grows_on_its_own_machines_and_survives_their_loss(tmp_path):
    async with open_fleet(tmp_path) as fleet, open_load(fleet) as load:
        await load.start_workers(2)
        await load.train_until_acknowledged(cell_count=1)

        await fleet.run_command("cell", "add", *CELL_FLAGS)
        for host in LEDGER_HOSTS:
            assert await fleet.stop_role(host, "ledger") == 0
            fleet.start_role(host, "ledger")
            await fleet.wait_until_healthy(host, "ledger", "--cell=0")
        await stop_front(fleet)
        start_front(fleet)
        await fleet.wait_until_healthy(FRONT_HOST, "verifier")
        await train_steps(fleet.directory, 0)
        await load.start_workers(2)
        await load.train_until_acknowledged(cell_count=2)

        await asyncio.gather(
            destroy_machine(fleet, LEDGER_HOSTS[2]), load.train_until_acknowledged(cell_count=2)
        )
        result = await fleet.run_command("health", "ledger", "--host", LEDGER_HOSTS[2], exit_code=1)
        assert "store of cell 1" in result.stdout
        await fleet.run_command("ledger", "replace", 2, NEW_HOST)
        await asyncio.gather(
            start_machines(fleet, [NEW_HOST]), load.train_until_acknowledged(cell_count=2)
        )
        for step in ("rotate", "retire"):
            await fleet.run_command("credentials", step)
        await destroy_machine(fleet, LEDGER_HOSTS[1])
        await start_machines(fleet, [LEDGER_HOSTS[1]])
        # Both remaining machines have started with empty disks.
        await destroy_machine(fleet, LEDGER_HOSTS[0])
        await load.train_until_acknowledged(cell_count=2)
        await load.stop_workers()
        await load.check_acknowledged_samples()
        status = (await fleet.run_command("status")).stdout
        assert "on the fullest machine" in status
        assert re.search(r"^voters +cell 0: .*; cell 1: ", status, re.MULTILINE)


async def test_one_command_restores_every_cell_from_a_surviving_machine(tmp_path):
    async with open_fleet(tmp_path, cell_count=2) as fleet, open_load(fleet) as load:
        await fleet.wait_until_healthy(FRONT_HOST, "verifier")
        await train_steps(fleet.directory, 0)
        await load.start_workers(4)
        await load.train_until_acknowledged(cell_count=2)
        await load.stop_workers()
        await stop_front(fleet)
        survivor, *lost_hosts = LEDGER_HOSTS
        host_directory, output = fleet.directory / "hosts" / survivor, tmp_path / "survivor.tar"
        update_config_file(
            host_directory / "rollex.toml", {"data_directory": tmp_path / survivor / "data"}
        )

        async def run_on_survivor(*arguments, exit_code=0):
            return await run_rollex(*arguments, "--config", host_directory, exit_code=exit_code)

        await run_on_survivor("backup", "create", tmp_path / "backup.tar")
        expected = await export_samples(fleet, tmp_path / "before.jsonl")
        assert set(map(get_sample_cell_index, expected)) == {0, 1}
        for host in lost_hosts:
            await destroy_machine(fleet, host)
        await run_on_survivor("ledger", "recover", "--from-survivor", "--output", output)
        await fleet.stop_role(survivor, "ledger")
        shutil.rmtree(tmp_path / survivor / "data/ledger-0")
        assert (
            "ledger-3 exists"
            in (await run_on_survivor("backup", "restore", output, exit_code=1)).stderr
        )
        assert not (tmp_path / survivor / "data/ledger-0").exists()
        shutil.rmtree(tmp_path / survivor / "data/ledger-3")
        result = await run_on_survivor("backup", "restore", output)
        assert "Restored cell 1" in result.stdout
        assert "--run-id" not in result.stdout
        await start_machines(fleet, LEDGER_HOSTS)
        assert await export_samples(fleet, tmp_path / "after.jsonl") == expected
        start_front(fleet)
        await fleet.run_command("invite", "resume", "--all")
        await train_steps(fleet.directory, 0)
        await load.start_workers(4)
        await load.train_until_acknowledged(cell_count=2)
