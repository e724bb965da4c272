"""One run of a workload, from the import of its accounts to its report."""

import asyncio
import contextlib
import math
import time
from collections.abc import Callable
from contextlib import AbstractAsyncContextManager
from dataclasses import dataclass
from pathlib import Path

import msgspec

from rollex.bench.checker import check_history
from rollex.bench.driver.deployment import Deployment
from rollex.bench.driver.shards import build_shards, choose_process_count
from rollex.bench.fleet.process import TRUTH_SUFFIX
from rollex.bench.history.files import read_history
from rollex.bench.history.records import Commit, Fault, Lease, Reveal
from rollex.bench.metrics.observations import Observations
from rollex.bench.metrics.report import NodeUsage, Report, build_report
from rollex.bench.metrics.truth import FleetTruth
from rollex.bench.workload.fleet import draw_fleet
from rollex.bench.workload.machines import Fleet, Interval
from rollex.bench.workload.schema import Workload
from rollex.protocol.errors import UnavailableError
from rollex.protocol.queries import GetStatus

# Between announcing time 0 and reaching it.
START_DELAY_S = 1.0
PROGRESS_INTERVAL_S = 1.0
# A status query costs the leader time per worker, so a large fleet is polled less often.
STATUS_INTERVAL_PER_WORKER_S = 0.00025
# How long after its nominal end the last fault may still wait for its trigger.
FAULT_GRACE_S = 30.0


@dataclass
class RunProgress:
    phase: str = "starting the system"
    time_s: float = 0.0
    version: int = 0
    connected_count: int = 0
    acknowledged_count: int = 0


@dataclass(frozen=True)
class RunResult:
    report: Report
    observations: Observations


async def run_workload(
    workload: Workload,
    deploy: AbstractAsyncContextManager[Deployment],
    on_progress: Callable[[RunProgress], None] = lambda _progress: None,
    process_count: int | None = None,
) -> RunResult:
    """`process_count` is the number of fleet processes on each machine that runs workers."""
    fleet = draw_fleet(workload)
    run = _Run(workload, fleet, on_progress)
    async with deploy as deployment:
        await run.start_fleet(deployment, process_count)
        await run.follow_workload(deployment)
        await run.finish_run(deployment)
    # The loop keeps running, so that connections close and other machines stop their nodes.
    return await asyncio.to_thread(run.analyze_files, deployment.system.history_directory)


class _Run:
    def __init__(
        self, workload: Workload, fleet: Fleet, on_progress: Callable[[RunProgress], None]
    ) -> None:
        self._workload = workload
        self._fleet = fleet
        self._on_progress = on_progress
        self._progress = RunProgress()
        self._started_at = math.inf
        self._task_close_times_s: dict[int, float] = {}
        self._usages: dict[str, NodeUsage] = {}
        on_progress(self._progress)

    async def start_fleet(self, deployment: Deployment, process_count: int | None) -> None:
        self._enter_phase("connecting the fleet")
        parts, machines = deployment.fleet_parts, self._fleet.machines
        if process_count is None:
            needed_count = math.ceil(choose_process_count(self._workload, machines) / len(parts))
            process_count = min(needed_count, deployment.max_process_count)
        shards = await build_shards(
            deployment.system, machines, len(parts), process_count, deployment.max_process_count
        )
        await asyncio.gather(
            *(p.start_fleet(shard) for p, shard in zip(parts, shards, strict=True))
        )

    async def follow_workload(self, deployment: Deployment) -> None:
        workload = self._workload
        self._started_at = time.monotonic() + START_DELAY_S
        window = Interval(workload.measure_from_s, workload.measure_until_s)
        await asyncio.gather(*(p.begin_run(self._started_at, window) for p in deployment.parts))
        self._enter_phase("running")
        ends_at = self._started_at + workload.duration_s
        try:
            async with asyncio.TaskGroup() as group:
                group.create_task(self._inject_faults(deployment))
                group.create_task(self._poll_status(deployment, ends_at))
                while time.monotonic() < ends_at:
                    await asyncio.gather(
                        self._poll_progress(deployment), asyncio.sleep(PROGRESS_INTERVAL_S)
                    )
        except ExceptionGroup as errors:
            raise errors.exceptions[0] from None

    async def finish_run(self, deployment: Deployment) -> None:
        self._enter_phase("stopping the fleet")
        for usages in await asyncio.gather(*(part.finish_run() for part in deployment.parts)):
            self._usages |= usages
        if deployment.release_fleet is not None:
            await deployment.release_fleet()
        self._enter_phase("reading every sample back")
        await deployment.system.finish()
        if deployment.release_nodes is not None:
            self._enter_phase("collecting the histories")
            await deployment.release_nodes()
            await deployment.system.record_replay()

    def analyze_files(self, history_directory: Path) -> RunResult:
        self._enter_phase("checking the history")
        history = read_history(history_directory)
        violations = [
            f"{violation.predicate}: {violation.detail}" for violation in check_history(history)
        ]
        # No metric reads these. They take as much memory as the truth.
        history.discard_records(Lease, Commit, Reveal)
        truth = FleetTruth()
        for path in sorted(history_directory.rglob(f"*{TRUTH_SUFFIX}")):
            truth.extend(msgspec.msgpack.decode(path.read_bytes(), type=FleetTruth))
        skipped_entries = list(self._fleet.skipped_entries)
        if missing_count := len(self._workload.faults) - len(history.get_records(Fault)):
            skipped_entries.append(f"{missing_count} of the faults were never injected")
        observations = Observations(
            self._workload,
            self._fleet.machines,
            truth,
            history,
            self._started_at,
            self._task_close_times_s,
        )
        report = build_report(observations, violations, self._usages, skipped_entries)
        return RunResult(report, observations)

    def _enter_phase(self, phase: str) -> None:
        self._progress.phase = phase
        self._on_progress(self._progress)

    async def _inject_faults(self, deployment: Deployment) -> None:
        ends_s = [fault.at_s + fault.duration_s for fault in self._workload.faults]
        timeout_s = START_DELAY_S + max([self._workload.duration_s, *ends_s]) + FAULT_GRACE_S
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(deployment.system.run_faults(self._started_at), timeout_s)

    async def _poll_progress(self, deployment: Deployment) -> None:
        progress = self._progress
        counts = await asyncio.gather(*(part.get_progress() for part in deployment.fleet_parts))
        progress.connected_count = sum(count.connected_count for count in counts)
        progress.acknowledged_count = sum(count.acknowledged_count for count in counts)
        progress.time_s = max(0.0, time.monotonic() - self._started_at)
        self._on_progress(progress)

    async def _poll_status(self, deployment: Deployment, ends_at: float) -> None:
        worker_count = self._workload.fleet.worker_count
        interval_s = max(PROGRESS_INTERVAL_S, STATUS_INTERVAL_PER_WORKER_S * worker_count)
        while time.monotonic() < ends_at:
            with contextlib.suppress(UnavailableError):
                status = await deployment.system.ledger.query(GetStatus(), timeout_s=interval_s)
                self._progress.version = status.version or 0
                time_s = time.monotonic() - self._started_at
                for task_id, _ in status.closed_tasks:
                    self._task_close_times_s.setdefault(task_id, time_s)
            await asyncio.sleep(min(interval_s, ends_at - time.monotonic()))
