"""Measures three replica processes alone: `python -m benchmarks.replica --help`.

One client process sends the commands of gateways, a verifier and a learner. Receipts are made up,
so there are no blob stores, signatures or payloads.
"""

import argparse
import asyncio
import contextlib
import itertools
import json
import multiprocessing
import os
import statistics
import tempfile
import time
from pathlib import Path

import msgspec
import psutil
import uvloop

from rollex.cluster.local.ports import PortReservations
from rollex.ledger.blob_feed import FEED_METHOD, FeedRequest, FeedUpdate
from rollex.ledger.blobstore.server import FEED_INTERVAL_S
from rollex.ledger.client.replicas import LedgerClient
from rollex.ledger.replica.server import NODE_COUNT, ReplicaOptions, run_replica
from rollex.protocol import commands
from rollex.protocol.batches import BatchId
from rollex.protocol.errors import UnavailableError
from rollex.protocol.limits import MAX_SAMPLES_PER_COMMAND
from rollex.protocol.manifests import StoredFile
from rollex.protocol.messages import Commit, Demand
from rollex.protocol.operations import AttachSession, RevealSample
from rollex.protocol.queries import CountReadySamples, ListFinishedPages
from rollex.protocol.records import Run, RunDescription
from rollex.protocol.settings import RunSettings
from rollex.transport.client import RpcClient
from rollex.transport.security import Security
from tests.support.demands import create_update
from tests.support.exchange import (
    NO_AUDITS,
    create_bundle,
    create_publication,
    create_upload,
    hash_text,
)

SECURITY = Security(b"benchmark", b"secret")
SETTINGS = RunSettings(max_lag=32, max_batch_samples=4096, verification=NO_AUDITS)
INVITE_ID = hash_text("invite")
SLOT_COUNT = 1024
STEP_INTERVAL_S = 1.0
WARMUP_S = 3.0
# The encoded size of what `ImportAccounts` adds to the state for one account.
ACCOUNT_BYTES = 610


def serve_replica(options: ReplicaOptions) -> None:
    uvloop.run(run_replica(options))


class Replicas:
    def __init__(self, directory: Path, marker_directory: Path) -> None:
        self._ports = PortReservations()
        self.addresses = [f"127.0.0.1:{self._ports.reserve_port()}" for _ in range(NODE_COUNT)]
        self._options = [
            ReplicaOptions(
                i, directory / str(i), marker_directory, address, self.addresses, SECURITY
            )
            for i, address in enumerate(self.addresses)
        ]
        self.processes = [self.start_process(index) for index in range(NODE_COUNT)]

    def start_process(self, node_index: int) -> multiprocessing.Process:
        context = multiprocessing.get_context("spawn")
        process = context.Process(target=serve_replica, args=(self._options[node_index],))
        process.start()
        return process

    def measure_cpu_s(self) -> list[float]:
        """Include the snapshot processes that have ended."""
        roots = [psutil.Process(process.pid) for process in self.processes]
        return [sum(sum(p.cpu_times()[:4]) for p in (root, *root.children())) for root in roots]


class Load:
    def __init__(self, ledger: LedgerClient, arguments: argparse.Namespace) -> None:
        self.latencies_s: list[float] = []
        self.sample_count = 0
        self._ledger = ledger
        self._arguments = arguments
        self._version = 0

    async def create_run(self) -> None:
        for node_index in range(NODE_COUNT):
            await self._ledger.submit(commands.RegisterStore(node_index, 1))
        file = StoredFile(hash_text("problems"), 1)
        plugins = (SETTINGS.policy, SETTINGS.environment, SETTINGS.sampling)
        run = Run(RunDescription(bytes(16), *plugins, b"", file), file, bytes(32), 1000)
        publication = create_publication(0)
        await self._ledger.submit(commands.CreateRun(run, [], SETTINGS, bytes(32), publication))
        await self._ledger.submit(commands.CreateInvite(INVITE_ID, "benchmark"))
        for _ in range(self._arguments.padding_mb * 10**6 // ACCOUNT_BYTES // 1000):
            accounts = [
                commands.ImportedAccount(os.urandom(50).hex(), 1, 1, os.urandom(32))
                for _ in range(1000)
            ]
            await self._ledger.submit(commands.ImportAccounts(accounts))

    async def run_gateway(self, session_id: int) -> None:
        arguments, submit = self._arguments, self._ledger.submit
        attach = AttachSession(os.urandom(32), session_id, INVITE_ID, "w", SLOT_COUNT, [])
        (welcome,) = await submit(commands.Intake([attach]))
        worker_id = welcome.worker_id
        interval_s = arguments.batch_size * arguments.concurrency / arguments.rate_per_s
        next_at = time.monotonic() + interval_s * session_id / arguments.concurrency
        while True:
            await asyncio.sleep(max(0, next_at - time.monotonic()))
            next_at = max(next_at + interval_s, time.monotonic() - 1)
            demand = Demand(self._version, arguments.batch_size, 0)
            (result,) = await self._time_intake([create_update(worker_id, session_id, demand)])
            reveals = []
            for lease in result.grants[0].leases:
                digest, weights_hash = os.urandom(32), hash_text(f"weights {lease.version}")
                key = (lease.sample_id, lease.task_id, lease.seed, lease.version)
                commit = Commit(*key, weights_hash, digest, bytes(64))
                reveals.append(RevealSample(worker_id, commit, bytes(16), digest, 16_000, 2000))
            (result,) = await self._time_intake([create_bundle(reveals)])
            self.sample_count += len(reveals) - len(result.refusals)

    async def run_verifier(self) -> None:
        for sequence in itertools.count():
            command = commands.TakeChecks("host", 1, sequence, 1000, MAX_SAMPLES_PER_COMMAND, 0)
            checks = await self._ledger.submit(command, wait_s=1)
            verdicts = [
                commands.Verdict(sample.sample_id, False, commands.Outcome.PASS, 1.0, "scored")
                for sample in checks.rescores
            ]
            await self._ledger.submit(commands.ReportVerdicts("host", 1, verdicts))

    async def run_learner(self) -> None:
        submit = self._ledger.submit
        epoch = (await submit(commands.OpenSession(1, SETTINGS))).epoch
        seal_count, publish_at = 0, time.monotonic() + STEP_INTERVAL_S
        for claim_index in itertools.count():
            await self._ledger.query(CountReadySamples(epoch, 256), wait_s=STEP_INTERVAL_S)
            claim = commands.ClaimSamples(epoch, 0, claim_index, 0, MAX_SAMPLES_PER_COMMAND)
            sample_ids = [record.sample_id for record in (await submit(claim)).records]
            batch_id = BatchId(epoch, self._version, 0, seal_count)
            await submit(commands.SealBatch(commands.SealRequest(batch_id, sample_ids)))
            seal_count += 1
            if time.monotonic() >= publish_at:
                publication = create_publication(self._version + 1)
                await submit(commands.PublishVersion(epoch, seal_count, publication))
                self._version += 1
                seal_count, publish_at = 0, time.monotonic() + STEP_INTERVAL_S

    async def run_archiver(self) -> None:
        while True:
            for page_index in await self._ledger.query(ListFinishedPages(), wait_s=10):
                upload = create_upload(f"page {page_index}")
                await self._ledger.submit(commands.ArchivePage(page_index, upload))

    async def _time_intake(self, operations: list) -> list:
        started_at = time.monotonic()
        results = await self._ledger.submit(commands.Intake(operations))
        self.latencies_s.append(time.monotonic() - started_at)
        return results


async def complete_repair_checks(address: str) -> None:
    """Stand in for the node's store, without which a recovering replica would not vote."""
    client, request = RpcClient(address, SECURITY), FeedRequest(None, None, 0)
    while True:
        with contextlib.suppress(UnavailableError):
            reply = await client.call(FEED_METHOD, msgspec.msgpack.encode(request))
            update = msgspec.msgpack.decode(reply, type=FeedUpdate)
            request = FeedRequest(update.position, update.check_id, 0)
        await asyncio.sleep(FEED_INTERVAL_S)


async def get_leader_status(ledger: LedgerClient):
    await ledger.submit(commands.Tick())
    return next(s for s in await ledger.get_node_statuses() if s and s.role == "leader")


async def measure_load(replicas: Replicas, ledger: LedgerClient, load: Load, duration_s: float):
    first_status, first_cpu_s = await get_leader_status(ledger), replicas.measure_cpu_s()
    load.latencies_s, load.sample_count = [], 0
    await asyncio.sleep(duration_s)
    cpu_s = [
        after - before for before, after in zip(first_cpu_s, replicas.measure_cpu_s(), strict=True)
    ]
    percentiles = statistics.quantiles(load.latencies_s, n=1000, method="inclusive")
    status = await get_leader_status(ledger)
    return {
        "samples_per_s": round(load.sample_count / duration_s),
        "entries_per_s": round((status.last_index - first_status.last_index) / duration_s),
        "commit_p50_ms": round(1000 * percentiles[499], 2),
        "commit_p99_ms": round(1000 * percentiles[989], 2),
        "commit_max_ms": round(1000 * max(load.latencies_s), 1),
        "cores": sorted((round(seconds / duration_s, 3) for seconds in cpu_s), reverse=True),
        "election_count": status.term - first_status.term,
        "has_taken_snapshot": status.snapshot_index > first_status.last_index,
        "snapshot_mb": round(status.snapshot_bytes / 1e6),
        "leader_rss_mb": round(psutil.Process(status.process_id).memory_info().rss / 1e6),
    }


async def measure_failover_ms(replicas: Replicas, ledger: LedgerClient) -> int:
    """Return the time from SIGKILL of the leader to the next commit, and restart that node."""
    node_index = (await get_leader_status(ledger)).node_index
    started_at = time.monotonic()
    replicas.processes[node_index].kill()
    await ledger.submit(commands.Tick())
    elapsed_s = time.monotonic() - started_at
    replicas.processes[node_index] = replicas.start_process(node_index)
    commit_index = (await get_leader_status(ledger)).commit_index
    while not all(s and s.applied_index > commit_index for s in await ledger.get_node_statuses()):
        await asyncio.sleep(0.1)
    await asyncio.sleep(WARMUP_S)
    return round(1000 * elapsed_s)


async def run_benchmark(replicas: Replicas, arguments: argparse.Namespace) -> dict:
    ledger = LedgerClient(replicas.addresses, SECURITY)
    load = Load(ledger, arguments)
    await load.create_run()
    roles = [load.run_verifier(), load.run_learner(), load.run_archiver()]
    roles += map(complete_repair_checks, replicas.addresses)
    roles += [load.run_gateway(index + 1) for index in range(arguments.concurrency)]
    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(role) for role in roles]
        await asyncio.sleep(WARMUP_S)
        result = await measure_load(replicas, ledger, load, arguments.duration_s)
        failovers_ms = [await measure_failover_ms(replicas, ledger) for _ in range(arguments.kills)]
        for task in tasks:
            task.cancel()
    await ledger.close()
    return result | {"failovers_ms": sorted(failovers_ms)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--duration-s", type=float, default=20)
    parser.add_argument("--rate-per-s", type=float, default=float("inf"), help="offered samples")
    parser.add_argument("--batch-size", type=int, default=128, help="samples per command")
    parser.add_argument("--concurrency", type=int, default=8, help="commands in flight")
    parser.add_argument("--padding-mb", type=int, default=0, help="extra state, as accounts")
    parser.add_argument("--kills", type=int, default=0, help="leader kills after the measurement")
    parser.add_argument("--directory", type=Path, default=Path(), help="on a real disk")
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory(dir=arguments.directory) as directory,
        tempfile.TemporaryDirectory(dir="/dev/shm") as marker_directory,
    ):
        replicas = Replicas(Path(directory), Path(marker_directory))
        try:
            print(json.dumps(uvloop.run(run_benchmark(replicas, arguments))))
        finally:
            for process in replicas.processes:
                process.kill()
                process.join()


if __name__ == "__main__":
    main()
