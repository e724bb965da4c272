"""Runs the learner, one real worker and a paced sample load on a local cluster."""

import asyncio
import signal
import sys
import time
from collections.abc import Callable
from pathlib import Path

import msgspec
import numpy as np

from rollex.bench.publish.learner import (
    STEPS_FILE_NAME,
    LearnerOptions,
    StepRecord,
    lock_steps_file,
)
from rollex.bench.saturate.intake import (
    SHARED_MACHINE_OVERRIDES,
    build_overrides,
    start_load,
    take_reading,
)
from rollex.bench.saturate.options import SaturateOptions
from rollex.bench.saturate.records import merge_records, select_window
from rollex.bench.saturate.sites import LocalSite
from rollex.cluster.local.processes import LocalCluster
from rollex.protocol.errors import RollexError

# The longest that one version may take, the first included.
STEP_TIMEOUT_S = 300.0
_POLL_INTERVAL_S = 0.2
# Yields two gateways and two load processes.
_LOAD_CORE_COUNT = 8


class PublishOptions(msgspec.Struct, frozen=True, kw_only=True):
    model_mb: float
    step_count: int
    step_interval_s: float
    rate_per_s: float
    identity_count: int
    changed_share: float = 0.01


class PublishResult(msgspec.Struct, frozen=True):
    """All figures start at version 1. `worker_version` is the newest on the real worker's disk."""

    ack_p50_ms: float
    ack_p99_ms: float
    ack_max_ms: float
    acknowledged_per_s: float
    election_count: int
    refused_count: int
    worker_version: int | None
    steps: list[StepRecord]


async def measure_publishing(
    options: PublishOptions, ledger_directory: Path, model_directory: Path
) -> PublishResult:
    """Kill the learner halfway. Copies of the model outside the ledger go to `model_directory`."""
    max_batch_samples = max(1, round(2 * options.rate_per_s * options.step_interval_s))
    overrides = build_overrides(1) | SHARED_MACHINE_OVERRIDES
    overrides |= {"run.min_batch_samples": 1, "run.max_batch_samples": max_batch_samples}
    cluster = LocalCluster(ledger_directory, gateway_count=2, overrides=overrides)
    _add_learner(cluster, options, model_directory)

    def read_steps() -> list[StepRecord]:
        path = model_directory / STEPS_FILE_NAME
        lines = path.read_bytes() if path.exists() else b""
        return msgspec.json.Decoder(StepRecord).decode_lines(lines)

    async with cluster:
        load_options = _build_load_options(options, ledger_directory)
        site = LocalSite(cluster, load_options.load_process_count)
        load_names = await start_load(site, load_options)
        worker_flags = ["--cores=1", "--max-upload-mbit-s=1"]
        cluster.add_worker("worker", await cluster.create_invite(), worker_flags)
        cluster.start_process("worker")
        await _wait_for_steps(cluster, read_steps, 1)
        start = await take_reading(site)
        await _wait_for_steps(cluster, read_steps, 1 + options.step_count // 2)
        await asyncio.sleep(options.step_interval_s / 2)
        async with lock_steps_file(model_directory):
            await cluster.stop_process("learner", signal.SIGKILL)
        cluster.start_process("learner")
        await _wait_for_steps(cluster, read_steps, 1 + options.step_count)
        await asyncio.sleep(options.step_interval_s / 3)
        end = await take_reading(site)
        logs = await asyncio.gather(*map(site.stop_process, load_names))
    latencies_ms = 1000 * select_window(merge_records(logs), start.time_s, end.time_s)["latency_s"]
    if len(latencies_ms) == 0:
        raise RollexError("no sample was acknowledged")
    p50_ms, p99_ms, max_ms = np.percentile(latencies_ms, [50, 99, 100]).round(1).tolist()
    held_paths = (model_directory / "worker").glob("**/rollex-*.safetensors")
    return PublishResult(
        ack_p50_ms=p50_ms,
        ack_p99_ms=p99_ms,
        ack_max_ms=max_ms,
        acknowledged_per_s=round(len(latencies_ms) / (end.time_s - start.time_s), 1),
        election_count=end.term - start.term,
        refused_count=sum(log.error_count for log in logs),
        worker_version=max((int(path.name.split("-")[1]) for path in held_paths), default=None),
        steps=read_steps(),
    )


def _add_learner(cluster: LocalCluster, options: PublishOptions, model_directory: Path) -> None:
    """The learner, verifier and worker would be other machines, so they avoid the ledger's disk."""
    learner_options = LearnerOptions(
        str(model_directory), options.model_mb, options.changed_share, options.step_interval_s
    )
    arguments = [str(cluster.config_path), msgspec.json.encode(learner_options).decode()]
    module = "rollex.bench.publish.learner"
    cluster.add_process("learner", [sys.executable, "-P", "-m", module, *arguments])
    for name in ("verifier-0", "worker"):
        (model_directory / name).mkdir()
        data_directory = cluster.get_data_directory(name)
        data_directory.parent.mkdir(parents=True, exist_ok=True)
        data_directory.symlink_to(model_directory / name)


def _build_load_options(options: PublishOptions, directory: Path) -> SaturateOptions:
    return SaturateOptions(
        duration_s=options.step_count * options.step_interval_s,
        warmup_s=options.step_interval_s,
        identity_count=options.identity_count,
        rate_per_s=options.rate_per_s,
        core_count=_LOAD_CORE_COUNT,
        directory=directory,
        nats_server_path=None,
        downloads_weights=False,
    )


async def _wait_for_steps(
    cluster: LocalCluster, read_steps: Callable[[], list[StepRecord]], step_count: int
) -> None:
    while (seen_count := len(read_steps())) < step_count:
        deadline = time.monotonic() + STEP_TIMEOUT_S
        while len(read_steps()) == seen_count:
            if time.monotonic() > deadline:
                raise RollexError(f"version {seen_count + 1} took over {STEP_TIMEOUT_S:g} s")
            cluster.check_processes()
            await asyncio.sleep(_POLL_INTERVAL_S)
