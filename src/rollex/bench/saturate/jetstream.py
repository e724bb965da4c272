"""The comparison: three-replica NATS JetStream streams that only append payloads, with fsync."""

import asyncio
import contextlib
import json
import logging
import multiprocessing
import os
import time
from collections.abc import AsyncIterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import nats
import nats.errors
import psutil
from msgspec import Struct
from nats.js.api import StorageType

from rollex.bench.saturate.options import PAYLOAD_BYTES
from rollex.cluster.config.schema import LEDGER_NODE_COUNT, LOOPBACK_HOST
from rollex.cluster.local.ports import PortReservations
from rollex.cluster.local.supervisor import Process, Supervisor
from rollex.protocol.errors import RollexError
from rollex.runtime import run_event_loop

# Like the stores, a stream discards old payloads.
MAX_STREAM_BYTES = 2**27
MAX_MESSAGE_BYTES = 2**23
START_TIMEOUT_S = 60.0
RETRY_DELAY_S = 1.0
PUBLISH_TIMEOUT_S = 10.0
CLIENT_START_DELAY_S = 3.0

_logger = logging.getLogger(__name__)


class ClientShape(Struct, frozen=True):
    """A process keeps `concurrency` messages of `batch_size` payloads in flight to one stream."""

    stream_count: int
    process_count: int
    concurrency: int
    batch_size: int


CLIENT_SHAPES = (
    ClientShape(1, 8, 128, 1),
    ClientShape(12, 12, 256, 1),
    ClientShape(1, 4, 8, 56),
    ClientShape(12, 12, 8, 56),
    ClientShape(12, 12, 4, 240),
    ClientShape(24, 24, 2, 480),
)


class TrialResult(Struct, frozen=True):
    """Acknowledged payloads per second, and the mean busy cores of all servers and all clients."""

    shape: ClientShape
    payloads_per_s: int
    server_cores: float
    client_cores: float


async def measure_jetstream(
    server_path: Path, directory: Path, trial_duration_s: float
) -> TrialResult:
    async with _run_servers(server_path, directory) as (urls, servers):
        # The client logs a traceback if a server is not listening yet.
        await asyncio.sleep(RETRY_DELAY_S)
        try:
            return await find_best_trial(urls, servers, trial_duration_s)
        except RollexError as error:
            log_tail = (directory / "0.log").read_text()[-500:]
            raise RollexError(f"{error}. Its log ends with: {log_tail}") from error


async def find_best_trial(
    urls: list[str], local_servers: list[psutil.Process], trial_duration_s: float
) -> TrialResult:
    """Try each of `CLIENT_SHAPES`, and return the fastest."""
    results = []
    stream_count = max(shape.stream_count for shape in CLIENT_SHAPES)
    leader_urls = [await _create_stream(index, urls) for index in range(stream_count)]
    for shape in CLIENT_SHAPES:
        results.append(await _run_trial(shape, leader_urls, local_servers, trial_duration_s))
        _logger.info("NATS: %s", results[-1])
    return max(results, key=lambda result: result.payloads_per_s)


def write_server_config(directory: Path, index: int, clients: list[str], routes: list[str]) -> Path:
    """`clients` and `routes` are the servers' two addresses. A server's name is its index."""
    config = {
        "server_name": str(index),
        "listen": clients[index],
        "max_payload": MAX_MESSAGE_BYTES,
        "jetstream": {"store_dir": f"{directory}/{index}", "sync_interval": "always"},
        "cluster": {
            "name": "comparison",
            "listen": routes[index],
            "routes": [f"nats://{route}" for route in routes],
        },
    }
    path = directory / f"{index}.json"
    path.write_text(json.dumps(config))
    return path


@contextlib.asynccontextmanager
async def _run_servers(
    server_path: Path, directory: Path
) -> AsyncIterator[tuple[list[str], list[psutil.Process]]]:
    """Yield the servers' client URLs and processes."""
    with contextlib.closing(PortReservations()) as ports:
        clients, routes = (
            [f"{LOOPBACK_HOST}:{ports.reserve_port()}" for _ in range(LEDGER_NODE_COUNT)]
            for _ in range(2)
        )
        supervisor = Supervisor()
        supervisor.open()
        try:
            for index in range(LEDGER_NODE_COUNT):
                config_path = write_server_config(directory, index, clients, routes)
                command = [str(server_path), "--config", str(config_path)]
                supervisor.start_process(Process(str(index), command, directory / f"{index}.log"))
            servers = [psutil.Process(process.pid) for process in supervisor.processes.values()]
            yield [f"nats://{address}" for address in clients], servers
        finally:
            await supervisor.close()


async def _create_stream(index: int, urls: list[str]) -> str:
    """Return the URL of the stream's leader, which saves the clients a hop."""
    deadline = time.monotonic() + START_TIMEOUT_S
    while time.monotonic() < deadline:
        with contextlib.suppress(nats.errors.Error, OSError):
            async with await nats.connect(urls[0], allow_reconnect=False) as client:
                info = await client.jetstream().add_stream(
                    name=str(index),
                    storage=StorageType.FILE,
                    num_replicas=LEDGER_NODE_COUNT,
                    max_bytes=MAX_STREAM_BYTES,
                )
                if info.cluster is not None and info.cluster.leader is not None:
                    return urls[int(info.cluster.leader)]
        await asyncio.sleep(RETRY_DELAY_S)
    raise RollexError(
        f"JetStream did not start within {START_TIMEOUT_S:g} s; `sync_interval` needs nats-server "
        "2.10 or later"
    )


async def _run_trial(
    shape: ClientShape, leader_urls: list[str], servers: list[psutil.Process], duration_s: float
) -> TrialResult:
    start_at = time.monotonic() + CLIENT_START_DELAY_S
    window = start_at, start_at + duration_s
    loop = asyncio.get_running_loop()
    with ProcessPoolExecutor(shape.process_count, multiprocessing.get_context("spawn")) as executor:
        stream_indexes = [index % shape.stream_count for index in range(shape.process_count)]
        counts = [
            loop.run_in_executor(executor, _run_client, shape, index, leader_urls[index], window)
            for index in stream_indexes
        ]
        clients = [psutil.Process(child.pid) for child in multiprocessing.active_children()]
        await asyncio.sleep(start_at - time.monotonic())
        cores = await asyncio.gather(*(_measure_cores(p, duration_s) for p in (servers, clients)))
        payload_count = shape.batch_size * sum(await asyncio.gather(*counts))
    return TrialResult(shape, round(payload_count / duration_s), *cores)


async def _measure_cores(processes: list[psutil.Process], duration_s: float) -> float:
    for process in processes:
        process.cpu_percent()
    await asyncio.sleep(duration_s)
    return round(sum(process.cpu_percent() for process in processes) / 100, 2)


def _run_client(
    shape: ClientShape, stream_index: int, url: str, window: tuple[float, float]
) -> int:
    return run_event_loop(_publish_messages(shape, str(stream_index), url, *window))


async def _publish_messages(
    shape: ClientShape, subject: str, url: str, start_at: float, end_at: float
) -> int:
    """Publish until `end_at`, and count the acknowledgements from `start_at` on."""
    message = os.urandom(shape.batch_size * PAYLOAD_BYTES)
    async with await nats.connect(url) as client:
        stream = client.jetstream(timeout=PUBLISH_TIMEOUT_S)

        async def publish_serially() -> int:
            acknowledged_count = 0
            while time.monotonic() < end_at:
                with contextlib.suppress(nats.errors.Error):
                    await stream.publish(subject, message)
                    acknowledged_count += start_at <= time.monotonic() < end_at
            return acknowledged_count

        return sum(await asyncio.gather(*[publish_serially() for _ in range(shape.concurrency)]))
