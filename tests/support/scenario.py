"""`Scenario`: a cluster of real processes, workers that record a history, and its checker."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from pathlib import Path
from typing import Any

import aiohttp
import msgspec

from rollex.bench.checker import HistoryIndex, find_violations
from rollex.bench.checker.coverage import Coverage, measure_coverage
from rollex.bench.faults.actions import Action
from rollex.bench.faults.system import BenchSystem
from rollex.bench.history.files import History, read_history
from rollex.bench.workload.faults import Fault
from rollex.bench.workload.schema import Workload
from rollex.cluster.config.schema import apply_overrides
from rollex.cluster.invites import create_invite
from rollex.ledger.client.replica_protocol import NodeStatus
from rollex.protocol.invites import decode_invite
from rollex.protocol.queries import GetStatus, Status
from tests.support.raw_worker import RawWorker

# Every wait is for a condition; these limits only turn a hang into a failure.
WAIT_TIMEOUT_S = 90.0
SCENARIO_TIMEOUT_S = 300.0
POLL_INTERVAL_S = 0.05
LOAD_WORKER_COUNT = 6
LOAD_INTERVAL_S = 0.03
PROGRESS_SAMPLE_COUNT = 30


def build_fault(kind: str, target: str, **keys: Any) -> Fault:
    return msgspec.convert({"at_s": 0, "kind": kind, "target": target, **keys}, Fault)


def build_workload(faults: Sequence[Fault] = (), **overrides: Any) -> Workload:
    """`overrides` has dotted keys. `faults` decides which proxies and disks are substituted."""
    rate = {"median": 100}
    tables: dict[str, Any] = {
        "name": "scenario",
        "seed": 1,
        "duration_s": 3600,
        "measure_from_s": 0,
        "measure_until_s": 3600,
        "environment": {
            "gateway_count": 1,
            "cores_per_node": 1,
            "weight_egress_mbit_s": 1000,
            "verifier_slots": 16,
            "verifier_seconds_per_sample": 0.02,
        },
        "learner": {
            "step_interval_s": 0.3,
            "max_lag": 4,
            "min_batch_samples": 8,
            "max_batch_samples": 400,
            "group_size": 2,
        },
        "model": {"snapshot_mb": 0.2, "changed_share": 0.01},
        "samples": {"tokens": {"median": 500, "sigma": 0.5, "min": 16, "max": 4000}},
        "fleet": {"worker_count": 1, "account_count": 1},
        "classes": [
            {"name": "raw", "share": 1, "seconds_per_sample": rate, "rtt_ms": rate}
            | {"download_mbit_s": rate, "upload_mbit_s": rate}
        ],
        "faults": msgspec.to_builtins(faults),
        "run": {"verification": {"audit_hold_s": 0.1, "probation_count": 3}},
    }
    apply_overrides(tables, overrides)
    return msgspec.convert(tables, Workload)


async def poll_until(
    get_value: Callable[[], Awaitable[Any]], timeout_s: float = WAIT_TIMEOUT_S
) -> Any:
    """Return the first true value."""
    async with asyncio.timeout(timeout_s):
        while not (value := await get_value()):
            await asyncio.sleep(POLL_INTERVAL_S)
    return value


class Scenario:
    def __init__(self, system: BenchSystem, http: aiohttp.ClientSession, invite: str) -> None:
        self.system = system
        self.http = http
        self.workers: list[RawWorker] = []
        self.apply_fault = system.injector.apply_fault
        self._invite = decode_invite(invite)
        self._load_tasks: list[asyncio.Task[None]] = []

    def create_worker(self) -> RawWorker:
        self.workers.append(RawWorker(self.http, self._invite, self.system.recorder))
        return self.workers[-1]

    async def connect_worker(self) -> RawWorker:
        worker = self.create_worker()
        await worker.connect()
        return worker

    async def start_learner(self) -> None:
        await self.system.begin_run(time.monotonic())

    def start_load(
        self,
        worker_count: int = LOAD_WORKER_COUNT,
        choose_forgery: Callable[[], str | None] = lambda: None,
        interval_s: float = LOAD_INTERVAL_S,
    ) -> None:
        for _ in range(worker_count):
            load = self.create_worker().run_load(interval_s, choose_forgery)
            self._load_tasks.append(asyncio.create_task(load))

    async def stop_load(self) -> None:
        tasks, self._load_tasks = self._load_tasks, []
        # A cancellation can be lost if it coincides with the end of a connection.
        while pending_tasks := [task for task in tasks if task.cancel()]:
            await asyncio.wait(pending_tasks, timeout=1)
        for task in tasks:
            with contextlib.suppress(asyncio.CancelledError):
                await task

    async def perform_actions(self, *actions: Action) -> None:
        for action in actions:
            await self.system.injector.perform_actions([action])

    def count_acknowledgements(self) -> int:
        return sum(worker.acknowledged_count for worker in self.workers)

    async def get_status(self) -> Status:
        return await self.system.ledger.query(GetStatus(), timeout_s=WAIT_TIMEOUT_S)

    async def wait_for_acknowledgements(self, count: int = PROGRESS_SAMPLE_COUNT) -> None:
        """Wait for `count` more."""
        expected_count = self.count_acknowledgements() + count

        async def has_progress() -> bool:
            for task in self._load_tasks:
                if task.done():
                    task.result()
            return self.count_acknowledgements() >= expected_count

        await poll_until(has_progress)

    async def wait_for_versions(self, count: int = 1) -> None:
        """Wait for `count` more."""
        expected_version = ((await self.get_status()).version or 0) + count
        await self.wait_for_status(lambda status: (status.version or 0) >= expected_version)

    async def wait_for_status(self, condition: Callable[[Status], object]) -> None:
        async def is_met() -> object:
            return condition(await self.get_status())

        await poll_until(is_met)

    async def wait_for_nodes(
        self, condition: Callable[[NodeStatus], object], node_indexes: Sequence[int] = (0, 1, 2)
    ) -> None:
        async def is_met() -> bool:
            statuses = await self.system.ledger.get_node_statuses()
            return all((status := statuses[i]) and condition(status) for i in node_indexes)

        await poll_until(is_met)

    async def wait_for_recovery(self) -> None:
        """Wait until all three nodes take part in the quorum."""
        await self.wait_for_nodes(lambda status: status.waiting_reason is None)

    async def read_samples(self) -> None:
        async with asyncio.timeout(WAIT_TIMEOUT_S):
            await self.system.record_reads()

    def read_history(self) -> History:
        return read_history(self.system.history_directory)

    def read_logs(self) -> dict[str, str]:
        assert self.system.local_host is not None
        paths = sorted(self.system.local_host.paths.logs.iterdir())
        return {path.stem: path.read_text(errors="replace") for path in paths}

    async def check_promises(self) -> Coverage:
        """End the run, and fail on a violation, an unread sample or an unhandled exception."""
        await self.stop_load()
        await self.system.finish()
        index = HistoryIndex(self.read_history())
        violations = find_violations(index)
        assert not violations, violations[:10]
        coverage = measure_coverage(index)
        assert coverage.unread_count == 0, coverage
        for name, log in self.read_logs().items():
            assert "Traceback" not in log, f"{name} logged an unhandled exception"
        return coverage


@contextlib.asynccontextmanager
async def open_scenario(
    directory: Path, faults: Sequence[Fault] = (), **overrides: Any
) -> AsyncIterator[Scenario]:
    """Start a cluster whose learner has published version 0 and waits for `start_learner`."""
    async with (
        asyncio.timeout(SCENARIO_TIMEOUT_S),
        BenchSystem(build_workload(faults, **overrides), directory) as system,
        aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as http,
    ):
        invite = await create_invite(system.config, system.ledger, "scenario", None, None)
        scenario = Scenario(system, http, invite)
        try:
            yield scenario
        except BaseException:
            for name, log in scenario.read_logs().items():
                print(f"--- {name}", *log.splitlines()[-30:], sep="\n")
            raise
        finally:
            await scenario.stop_load()


@contextlib.asynccontextmanager
async def open_loaded_scenario(
    directory: Path, faults: Sequence[Fault] = (), **overrides: Any
) -> AsyncIterator[Scenario]:
    """Start a cluster, its learner and honest workers, and wait for the first step."""
    async with open_scenario(directory, faults, **overrides) as scenario:
        await scenario.start_learner()
        scenario.start_load()
        await scenario.wait_for_versions()
        yield scenario
