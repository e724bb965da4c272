"""The benchmark's phases, one after another: intake, the disk's roofline and the comparison."""

import asyncio
import tempfile
from pathlib import Path
from typing import Any

import msgspec

from rollex.bench.driver.cluster import Hosts
from rollex.bench.saturate.intake import build_overrides, measure_intake, open_local_site
from rollex.bench.saturate.options import PAYLOAD_BYTES, SaturateOptions
from rollex.bench.saturate.roofline import measure_disk_bandwidth
from rollex.bench.saturate.sites import open_remote_site
from rollex.cluster.config.schema import LEDGER_NODE_COUNT
from rollex.protocol.errors import RollexError

MAX_ROOFLINE_DURATION_S = 5.0
MAX_NATS_TRIAL_DURATION_S = 15.0
# Each disk measurement and each NATS trial lasts at most this share of the duration.
MAX_PHASE_SHARE = 0.25


async def run_benchmark(options: SaturateOptions) -> dict[str, Any]:
    """Return the figures by name. Every phase writes under `options.directory`."""
    phase_duration_s = MAX_PHASE_SHARE * options.duration_s
    nats_figures = await _compare_nats(options, min(phase_duration_s, MAX_NATS_TRIAL_DURATION_S))
    with _create_directory(options) as name:
        async with open_local_site(options, Path(name)) as site:
            result = await measure_intake(site, options)
    figures = {**msgspec.structs.asdict(result), **nats_figures}
    with _create_directory(options) as name:
        for mode, overwrites in (("append", False), ("overwrite", True)):
            bytes_per_s = await asyncio.to_thread(
                measure_disk_bandwidth,
                Path(name),
                min(phase_duration_s, MAX_ROOFLINE_DURATION_S),
                overwrites=overwrites,
            )
            samples_per_s = bytes_per_s / (LEDGER_NODE_COUNT * PAYLOAD_BYTES)
            figures[f"disk_{mode}_roofline_per_s"] = round(samples_per_s)
    return figures


async def run_benchmark_on_hosts(
    options: SaturateOptions, hosts: Hosts, secret: str
) -> dict[str, Any]:
    """Measure only the intake, with one cell for every three ledger hosts."""
    cell_count, excess_count = options.cell_count, len(hosts.ledger) % LEDGER_NODE_COUNT
    if excess_count or min(len(hosts.gateway), len(hosts.list_verifiers())) < cell_count:
        raise RollexError("--hosts must list three ledger hosts, a gateway and a verifier per cell")
    with _create_directory(options) as name:
        async with open_remote_site(Path(name), build_overrides(cell_count), hosts, secret) as site:
            return msgspec.structs.asdict(await measure_intake(site, options))


async def _compare_nats(options: SaturateOptions, trial_duration_s: float) -> dict[str, Any]:
    if options.nats_server_path is None:
        return {}
    try:
        from rollex.bench.saturate.jetstream import measure_jetstream
    except ModuleNotFoundError as error:
        raise RollexError("--compare-nats needs the NATS client: pip install nats-py") from error
    with _create_directory(options) as name:
        best = await measure_jetstream(options.nats_server_path, Path(name), trial_duration_s)
    return {
        "nats_per_s": best.payloads_per_s,
        "nats_cpu_cores": {"servers": best.server_cores, "clients": best.client_cores},
        "nats_client_shape": msgspec.structs.asdict(best.shape),
    }


def _create_directory(options: SaturateOptions) -> tempfile.TemporaryDirectory[str]:
    try:
        return tempfile.TemporaryDirectory(prefix="rollex-saturate-", dir=options.directory)
    except OSError as error:
        raise RollexError(f"cannot write to directory {options.directory}: {error}") from error
