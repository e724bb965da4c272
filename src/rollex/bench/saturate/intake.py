"""One measurement of the whole path."""

import asyncio
import contextlib
import logging
import secrets
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Callable
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from rollex.admin.account_files import AccountRow
from rollex.admin.accounts import import_accounts
from rollex.bench.metrics.cpu import compute_cpu_us_per_sample
from rollex.bench.saturate.machine import CpuSeconds
from rollex.bench.saturate.options import (
    SAMPLES_PER_STEP,
    TOKENS_PER_SAMPLE,
    Identity,
    LoadPlan,
    Plan,
    RankPlan,
    SaturateOptions,
    assign_evenly,
    compute_weights,
)
from rollex.bench.saturate.records import SampleLog, count_mismatches, merge_records, select_window
from rollex.bench.saturate.sites import LocalSite, Site
from rollex.cluster.config.schema import MIN_AUDIT_RATE
from rollex.cluster.local.processes import LocalCluster
from rollex.learner.batches import Rank
from rollex.protocol.errors import RollexError
from rollex.protocol.limits import MAX_LEASES_PER_SESSION
from rollex.protocol.merging import merge_statuses
from rollex.protocol.queries import GetRun, GetStatus, Status

# Enough passed checks to be off probation.
REPUTATION = 1000
START_TIMEOUT_S = 180.0
POLL_INTERVAL_S = 0.5
PROGRESS_INTERVAL_S = 10.0
# Lets the acknowledgement of the last consumed sample reach its worker.
SETTLING_TIME_S = 1.0
_DISCARDED_STATES = ("rejected", "expired", "excluded")
# Optional re-executions would take the cores of the other roles.
SHARED_MACHINE_OVERRIDES = {"run.verification.max_audit_rate": MIN_AUDIT_RATE}
# A session holds this many samples in generation, and as many unacknowledged.
MAX_CONCURRENCY = MAX_LEASES_PER_SESSION // 2

_logger = logging.getLogger(__name__)


class IntakeResult(msgspec.Struct, frozen=True):
    """Rates and latencies cover the measured window; `error_count` covers the whole run.

    `cpu_cores` is the mean number of busy cores by role. The `busiest_` fields give the most that
    one process, event loop or machine of the role used. `slowest_10s_per_s` is the consumption
    rate of the worst whole ten seconds, if there are any.
    """

    consumed_per_s: float
    ack_p50_ms: float
    ack_p99_ms: float
    error_count: int
    error_counts: dict[str, int]
    ack_max_ms: float
    acknowledged_per_s: float
    slowest_10s_per_s: float | None
    version: int | None
    election_count: int
    cpu_cores: dict[str, float]
    cpu_us_per_sample: dict[str, int]
    busiest_process_cores: dict[str, float]
    busiest_event_loop_cores: dict[str, float]
    busiest_machine_cores: dict[str, float]


class Reading(msgspec.Struct, frozen=True):
    time_s: float
    # The sum over the cells.
    term: int
    cpu_seconds: dict[str, CpuSeconds]


@contextlib.asynccontextmanager
async def open_local_site(options: SaturateOptions, directory: Path) -> AsyncIterator[Site]:
    async with LocalCluster(
        directory,
        cell_count=options.cell_count,
        gateway_count=options.gateway_count,
        verifier_count=options.verifier_count,
        overrides=build_overrides(options.cell_count) | SHARED_MACHINE_OVERRIDES,
    ) as cluster:
        yield LocalSite(cluster, options.load_process_count)


def build_overrides(cell_count: int) -> dict[str, Any]:
    return {
        "run.policy": {"name": "synthetic", "options": {"median_tokens": TOKENS_PER_SAMPLE}},
        "run.environment": {"name": "synthetic"},
        "run.sampling.max_tokens": TOKENS_PER_SAMPLE,
        "run.min_batch_samples": SAMPLES_PER_STEP * cell_count,
        "run.max_batch_samples": SAMPLES_PER_STEP * cell_count,
        "verifier.process_count": 1,
    }


async def measure_intake(site: Site, options: SaturateOptions) -> IntakeResult:
    token, count = secrets.randbits(63), site.rank_count
    ranks: dict[str, Plan] = {f"learner-{i}": RankPlan(Rank(i, count, token)) for i in range(count)}
    await site.start_processes(ranks)
    load_names = await start_load(site, options)
    await _wait_for_load(site, options.identity_count)
    await _watch_cluster(site, options.warmup_s)
    start = await take_reading(site)
    await _watch_cluster(site, options.duration_s)
    end = await take_reading(site)
    consumed = await asyncio.gather(*map(site.stop_process, ranks))
    await asyncio.sleep(SETTLING_TIME_S)
    status = await _fetch_status(site)
    acknowledged = await asyncio.gather(*map(site.stop_process, load_names))
    return _summarize_run(acknowledged, consumed, start, end, status)


async def start_load(site: Site, options: SaturateOptions) -> list[str]:
    """Start the load processes once every cell has the run, and return their names."""
    for cell in site.clients.cells:
        while await cell.ledger.query(GetRun(), wait_s=1, timeout_s=START_TIMEOUT_S) is None:
            await site.read_cpu_seconds()
    weights = compute_weights(options.identity_count)
    rows = [AccountRow(f"identity-{rank}", 1, REPUTATION) for rank in range(len(weights))]
    invites = await import_accounts(site.config, site.clients.ledger, rows)
    urls_by_cell = [cell.gateway_urls for cell in site.config.list_cells()]
    gateway_indexes = assign_evenly(weights, len(urls_by_cell[0]))
    unit_rate_per_s = None if options.rate_per_s is None else options.rate_per_s / sum(weights)
    identities = [
        Identity(
            invites[row.name],
            [urls[index % len(urls)] for urls in urls_by_cell],
            min(round(weight), MAX_CONCURRENCY),
            unit_rate_per_s and unit_rate_per_s * weight,
        )
        for row, weight, index in zip(rows, weights, gateway_indexes, strict=True)
    ]
    groups = defaultdict(list)
    for identity, index in zip(
        identities, assign_evenly(weights, site.load_process_count), strict=True
    ):
        groups[f"load-{index}"].append(identity)
    await site.start_processes(
        {name: LoadPlan(group, options.downloads_weights) for name, group in groups.items()}
    )
    return list(groups)


async def take_reading(site: Site) -> Reading:
    term = 0
    for cell in site.clients.cells:
        term += max(
            (node.term for node in await cell.ledger.get_node_statuses() if node), default=0
        )
    return Reading(time.monotonic(), term, await site.read_cpu_seconds())


async def _fetch_status(site: Site) -> Status:
    """Raise an error if a process has failed."""
    await site.read_cpu_seconds()
    queries = (c.ledger.query(GetStatus(), timeout_s=START_TIMEOUT_S) for c in site.clients.cells)
    return merge_statuses(await asyncio.gather(*queries))


async def _wait_for_load(site: Site, identity_count: int) -> None:
    deadline_s = time.monotonic() + START_TIMEOUT_S
    while True:
        status = await _fetch_status(site)
        if status.online_worker_count >= identity_count and status.sample_counts["consumed"]:
            return
        if time.monotonic() > deadline_s:
            raise RollexError(
                f"after {START_TIMEOUT_S:g} s, {status.online_worker_count} of {identity_count} "
                f"identities are online and the sample counts are {status.sample_counts}"
            )
        await asyncio.sleep(POLL_INTERVAL_S)


async def _watch_cluster(site: Site, duration_s: float) -> None:
    """Log the progress for `duration_s`."""
    end_s = time.monotonic() + duration_s
    while (started_at := time.monotonic()) < end_s:
        first_count = (await _fetch_status(site)).sample_counts["consumed"]
        await asyncio.sleep(min(PROGRESS_INTERVAL_S, end_s - started_at))
        count = (await _fetch_status(site)).sample_counts["consumed"] - first_count
        _logger.info("%.0f samples/s consumed", count / (time.monotonic() - started_at))


def _summarize_run(
    load_logs: list[SampleLog],
    rank_logs: list[SampleLog],
    start: Reading,
    end: Reading,
    status: Status,
) -> IntakeResult:
    acknowledged, consumed = merge_records(load_logs), merge_records(rank_logs)
    error_counts = {
        "refused_or_failed": sum(log.error_count for log in load_logs),
        "stale": sum(log.error_count for log in rank_logs),
        "mismatched": count_mismatches(acknowledged, consumed),
        **{state: status.sample_counts[state] for state in _DISCARDED_STATES},
        "banned": status.banned_worker_count,
    }
    duration_s = end.time_s - start.time_s
    latencies_ms = 1000 * select_window(acknowledged, start.time_s, end.time_s)["latency_s"]
    if len(latencies_ms) == 0:
        raise RollexError(f"no sample was acknowledged in {duration_s:.1f} s")
    times_s = np.sort(select_window(consumed, start.time_s, end.time_s)["time_s"])
    counts = np.diff(np.searchsorted(times_s, np.arange(start.time_s, end.time_s, 10)))
    p50_ms, p99_ms, max_ms = np.percentile(latencies_ms, [50, 99, 100]).round(1).tolist()
    cpu_cores = _compute_cores(start, end, "process", sum)
    return IntakeResult(
        consumed_per_s=round(len(times_s) / duration_s, 1),
        ack_p50_ms=p50_ms,
        ack_p99_ms=p99_ms,
        error_count=sum(error_counts.values()),
        error_counts=error_counts,
        ack_max_ms=max_ms,
        acknowledged_per_s=round(len(latencies_ms) / duration_s, 1),
        slowest_10s_per_s=int(counts.min()) / 10 if len(counts) else None,
        version=status.version,
        election_count=end.term - start.term,
        cpu_cores=cpu_cores,
        cpu_us_per_sample=compute_cpu_us_per_sample(cpu_cores, len(latencies_ms) / duration_s),
        busiest_process_cores=_compute_cores(start, end, "process", max),
        busiest_event_loop_cores=_compute_cores(start, end, "event_loop", max),
        busiest_machine_cores=_compute_cores(start, end, "machine", max),
    )


def _compute_cores(
    start: Reading, end: Reading, field: str, aggregate: Callable[[list[float]], float]
) -> dict[str, float]:
    """Aggregate the rate of `field` of `CpuSeconds` over the processes in both readings."""
    cores_by_role = defaultdict(list)
    for key, last in end.cpu_seconds.items():
        if first := start.cpu_seconds.get(key):
            busy_s = getattr(last, field) - getattr(first, field)
            cores_by_role[key.partition("-")[0]].append(busy_s / (end.time_s - start.time_s))
    return {role: round(aggregate(cores), 2) for role, cores in cores_by_role.items()}
