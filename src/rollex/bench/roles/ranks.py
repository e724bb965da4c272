"""The benchmark learner's ranks. Rank 0 starts the others, and gathers their gradients."""

import asyncio
import contextlib
import logging
import multiprocessing
import os
import secrets
import select
import socket
import sys
import time
from collections import deque
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from multiprocessing.connection import Client, Connection
from multiprocessing.process import BaseProcess
from pathlib import Path
from typing import Any, NoReturn

import msgspec
from msgspec import Struct

from rollex.bench.history.files import Recorder
from rollex.bench.roles.recording import RecordingLedgerClient
from rollex.bench.roles.seals import SealRecorder
from rollex.bench.workload.sample_model import build_run_settings
from rollex.bench.workload.schema import ClaimMode, Workload
from rollex.cluster.clients import Clients, create_blob_client
from rollex.cluster.config.credentials import load_security
from rollex.cluster.config.schema import Config
from rollex.cluster.exit_codes import ExitCode
from rollex.cluster.garbage_collection import reduce_garbage_collection
from rollex.cluster.logs import configure_logging
from rollex.cluster.trainer import open_learner
from rollex.learner.batches import Batch, Rank
from rollex.learner.client import LearnerClient
from rollex.learner.publishing import PublisherOptions
from rollex.ledger.client.cells import CellClients
from rollex.protocol.blobs import compute_digest
from rollex.protocol.commands import Command
from rollex.protocol.errors import Reason, RefusedError, RollexError
from rollex.protocol.rewards import Baseline
from rollex.protocol.roles import Role
from rollex.runtime import run_event_loop
from rollex.transport.addresses import parse_address

_CONNECT_INTERVAL_S = 0.1

_logger = logging.getLogger(__name__)


class RankExitedError(RollexError):
    """A rank has died, so the others must stop."""


class Gradient(Struct):
    """What stands in for a gradient: the samples that were trained on. See `Train`."""

    sample_ids: list[int] = []
    payload_digests: list[bytes] = []
    member_counts: list[int] = []
    context_counts: dict[int, int] = {}

    def add_batch(self, batch: Batch) -> None:
        for sample in batch.samples:
            self.sample_ids.append(sample.record.sample_id)
            self.payload_digests.append(compute_digest(sample.payload))
            trained_count = len(sample.build_sequence([]).target_ids)
            if context_count := sample.record.token_count - trained_count:
                self.context_counts[sample.record.sample_id] = context_count
            baseline = sample.baseline or Baseline()
            self.member_counts.append(baseline.count - baseline.prior_count)

    def add_gradient(self, other: "Gradient") -> None:
        self.sample_ids += other.sample_ids
        self.payload_digests += other.payload_digests
        self.member_counts += other.member_counts
        self.context_counts |= other.context_counts


class Launch(Struct, frozen=True):
    """What all ranks of one incarnation of the learner share."""

    config: Config
    workload: Workload
    history_directory: Path
    incarnation: int
    rank_server_addresses: list[str] = []

    def connect_learner(
        self, on_submit: Callable[[Command[Any]], None] = lambda _: None
    ) -> contextlib.AbstractAsyncContextManager[LearnerClient]:
        @contextlib.asynccontextmanager
        async def open_recording_clients() -> AsyncIterator[Clients]:
            recorder = Recorder(self.history_directory, "learner")
            seals = SealRecorder(recorder, self.incarnation)
            cells = []
            for config in map(self.config.select_cell, range(len(self.config.list_cells()))):
                ledger = RecordingLedgerClient(config, Role.LEARNER, recorder, seals)
                ledger.on_submit = on_submit
                cells.append(CellClients(ledger, create_blob_client(config, Role.LEARNER)))
            yield Clients(cells[0].ledger, cells[0].blobs, cells[1:])

        options = PublisherOptions(byte_scale=self.workload.model.weight_byte_scale)
        return open_learner(build_run_settings(self.workload), open_recording_clients(), options)

    async def compute_gradient(
        self,
        client: LearnerClient,
        interval_s: float | None,
        on_sealed: Callable[[], Awaitable[None]],
        observe: Callable[[AsyncIterator[Batch]], AsyncIterator[Batch]] = aiter,
    ) -> Gradient:
        """Take a rank's share of a step. With no `interval_s`, take only what is sealed.

        `on_sealed` follows the last seal. A per-step learner touches the payloads only after it.
        """
        options, gradient = self.workload.learner, Gradient()
        is_streaming = options.claim_mode is ClaimMode.STREAMING and not client.is_replaying
        duration_s = interval_s if interval_s and is_streaming else 0.0
        seconds_per_sample = duration_s * options.rank_count / options.max_batch_samples
        batches = (
            client.stream_batches(duration_s=duration_s)
            if interval_s
            else client.read_sealed_batches()
        )
        untrained: deque[Batch] = deque()
        async for batch in observe(batches):
            if duration_s:
                trained_at = time.monotonic() + len(batch.samples) * seconds_per_sample
                gradient.add_batch(batch)
                await asyncio.sleep(trained_at - time.monotonic())
            else:
                untrained.append(batch)
        await on_sealed()
        while untrained:
            gradient.add_batch(untrained.popleft())
            await asyncio.sleep(0)
        return gradient


class RankGroup:
    """Rank 0's handle on the other ranks, for one session. The nodes take the ranks in turn."""

    def __init__(self, launch: Launch) -> None:
        self.rank = Rank(0, launch.workload.learner.rank_count, secrets.randbits(63))
        self._connections: dict[int, Connection] = {}
        self._local_processes: dict[int, BaseProcess] = {}
        addresses = [None, *launch.rank_server_addresses]
        for index in range(1, self.rank.count):
            rank = Rank(index, self.rank.count, self.rank.session_token)
            if address := addresses[index % len(addresses)]:
                self._connections[index] = _connect_rank_server(address, launch.config)
                send_message(self._connections[index], (launch.incarnation, rank))
            else:
                self._connections[index], child_connection = multiprocessing.Pipe()
                with child_connection:
                    self._local_processes[index] = start_rank(launch, rank, child_connection)

    def begin_step(self, interval_s: float | None) -> None:
        for index, connection in self._connections.items():
            with self._detect_exit(index):
                send_message(connection, interval_s)

    async def wait_for_seals(self) -> None:
        """Return once each other rank has sealed its share of the step."""
        for index, connection in self._connections.items():
            with self._detect_exit(index):
                await asyncio.to_thread(receive_message, connection, None)

    async def gather_gradients(self, gradient: Gradient) -> None:
        """Add those of the other ranks to `gradient`, in order of rank."""
        for index, connection in self._connections.items():
            with self._detect_exit(index):
                other = await asyncio.to_thread(receive_message, connection, Gradient)
            gradient.add_gradient(other)

    def check_processes(self) -> None:
        for index, connection in self._connections.items():
            poller = select.poll()
            poller.register(connection, select.POLLRDHUP)
            if poller.poll(0):
                self._raise_exit_error(index)

    def close(self) -> None:
        for index, connection in self._connections.items():
            if process := self._local_processes.get(index):
                process.kill()
                process.join()
            else:
                # Unlike closing, this also wakes a thread that waits for the gradient.
                with (
                    contextlib.suppress(OSError),
                    socket.socket(fileno=os.dup(connection.fileno())) as duplicate,
                ):
                    duplicate.shutdown(socket.SHUT_RDWR)

    @contextlib.contextmanager
    def _detect_exit(self, index: int) -> Iterator[None]:
        try:
            yield
        except (EOFError, ConnectionError):
            self._raise_exit_error(index)

    def _raise_exit_error(self, index: int) -> NoReturn:
        if process := self._local_processes.get(index):
            process.join()
            if process.exitcode == ExitCode.REFUSED:
                raise RefusedError(Reason.FENCED, f"rank {index} is fenced")
        raise RankExitedError(f"rank {index} has exited")


def start_rank(launch: Launch, rank: Rank, connection: Connection) -> BaseProcess:
    context = multiprocessing.get_context("spawn")
    process = context.Process(target=_run_rank, args=(launch, rank, connection))
    process.start()
    return process


def send_message(connection: Connection, message: object) -> None:
    connection.send_bytes(msgspec.msgpack.encode(message))


def receive_message(connection: Connection, message_type: Any) -> Any:
    return msgspec.msgpack.decode(connection.recv_bytes(), type=message_type)


def load_learner_secret(config: Config) -> bytes:
    return load_security(config, Role.LEARNER).list_secrets(Role.LEARNER)[0]


def _connect_rank_server(address: str, config: Config) -> Connection:
    """Wait until the server listens. The driver's start has the timeout."""
    while True:
        with contextlib.suppress(ConnectionRefusedError):
            return Client(parse_address(address), authkey=load_learner_secret(config))
        time.sleep(_CONNECT_INTERVAL_S)


@contextlib.contextmanager
def exit_when_session_ends() -> Iterator[None]:
    """A fenced rank exits permanently. After another rank's death, the supervisor restarts all."""
    try:
        yield
    except RankExitedError as error:
        _logger.warning("%s", error)
        sys.exit(1)
    except RefusedError as error:
        if error.reason is not Reason.FENCED:
            raise
        _logger.warning("%s", error)
        sys.exit(ExitCode.REFUSED)


def _run_rank(launch: Launch, rank: Rank, connection: Connection) -> None:
    async def report_seals() -> None:
        await asyncio.to_thread(send_message, connection, None)

    async def run_steps() -> None:
        async with launch.connect_learner() as client:
            await client.open_session(None, rank)
            while True:
                interval_s = await asyncio.to_thread(receive_message, connection, float | None)
                gradient = await launch.compute_gradient(client, interval_s, report_seals)
                await asyncio.to_thread(send_message, connection, gradient)
                await client.publish_version(None)

    configure_logging(launch.config.log, f"learner-{rank.index}")
    reduce_garbage_collection()
    # The connection ends when rank 0 dies.
    with exit_when_session_ends(), contextlib.suppress(EOFError, ConnectionError):
        run_event_loop(run_steps())
