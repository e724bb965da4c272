"""Workers against real gateways and the real state machine, all on the test's event loop.

Only replication is left out: `MemoryLedger` applies each command at once.
"""

import asyncio
import contextlib
import time
from collections import defaultdict
from functools import partial

import msgspec
import numpy as np
from nacl.signing import SigningKey
from safetensors.numpy import save

from rollex.cluster.local.ports import PortReservations
from rollex.environments import load_environment
from rollex.exchange.machine import Exchange
from rollex.execution.inline import InlineRunner
from rollex.execution.interface import Failure
from rollex.gateway.server import GatewayOptions, run_gateway
from rollex.learner.batches import TrainerState
from rollex.learner.client import LearnerClient
from rollex.ledger.replica.access import create_gateway_view
from rollex.policies import load_policy
from rollex.protocol import commands
from rollex.protocol.blobs import Upload, compute_digest
from rollex.protocol.errors import UnavailableError
from rollex.protocol.invites import InviteCode, encode_invite
from rollex.protocol.messages import decode_gateway_message, decode_worker_message
from rollex.protocol.queries import RunView
from rollex.protocol.run import PluginSpec, SamplingParameters
from rollex.protocol.settings import RunSettings
from rollex.protocol.signing import Signer
from rollex.verifier.service import VerifierOptions, run_verifier
from rollex.weights.cache.storage import MemoryStorage
from rollex.weights.swarm.transport import HttpTransport
from rollex.worker.core import Worker
from rollex.worker.disk import MemoryDisk
from rollex.worker.events import Observer
from rollex.worker.link import WebSocketLink
from rollex.worker.options import WorkerOptions
from rollex.worker.status import StatusTracker
from rollex.worker.weights import FollowerOptions, WeightFollower
from tests.support.exchange import NO_AUDITS, RECEIPTS
from tests.support.waiting import POLL_INTERVAL_S, wait_until
from tests.support.weights import LOOPBACK, MemoryBlobs

INVITE_TOKEN = b"token"
DEFAULT_SETTINGS = {
    "policy": PluginSpec("synthetic", {"median_tokens": 50}),
    "environment": PluginSpec("synthetic", {"problem_count": 16}),
    "sampling": SamplingParameters(max_tokens=4096),
    "group_size": 1,
    "min_batch_samples": 100_000,
    "max_batch_samples": 100_000,
    "verification": NO_AUDITS,
}


class MemoryLedger:
    """Stands in for `LedgerClient`. Calls wait while `has_quorum` is cleared."""

    def __init__(self):
        self.exchange = Exchange()
        self.signer = Signer(SigningKey.generate())
        self.has_quorum = asyncio.Event()
        self.has_quorum.set()
        self.time_ms = 0
        for node_index in range(3):
            self.exchange.apply(commands.RegisterStore(node_index, 1), 0)

    async def submit(self, command, *, wait_s=0, timeout_s=None):
        await self._wait_until_ready(command, wait_s)
        decoded = commands.decode_command(msgspec.msgpack.encode(command))
        return _copy_result(command, self.exchange.apply(decoded, self.time_ms))

    async def query(self, query, *, wait_s=0, timeout_s=None):
        await self._wait_until_ready(query, wait_s)
        result = self.exchange.query(query)
        if isinstance(result, RunView):
            result.signed_documents = create_gateway_view(result, self.signer).signed_documents
        return _copy_result(query, result)

    async def get_node_statuses(self):
        """No leader answers. Gateways ask only while their commands are unanswered."""
        return [None] * 3

    async def advance_time(self, seconds):
        self.time_ms += int(1000 * seconds)
        await self.submit(commands.Tick())

    async def _wait_until_ready(self, request, wait_s):
        deadline = time.monotonic() + wait_s
        await asyncio.sleep(0)
        while not self.exchange.is_ready(request) and time.monotonic() < deadline:
            await asyncio.sleep(POLL_INTERVAL_S)
        await self.has_quorum.wait()


def _copy_result(request, result):
    return msgspec.msgpack.decode(msgspec.msgpack.encode(result), type=request.result_type)


class MemoryStores(MemoryBlobs):
    """Stands in for `BlobClient`."""

    read_progress_count = 0

    async def put_blobs(self, blobs, **_options):
        return Upload((await super().put_blobs([bytes(blob) for blob in blobs])).blobs, RECEIPTS)

    async def get_blobs(self, digests, **_options):
        return await super().get_blobs(digests)

    async def get_payloads(self, samples, **options):
        blobs = await self.get_blobs([sample.blob_digest for sample in samples], **options)
        return [
            blob and (blob[s.payload_offset :][: s.payload_size] if s.bundle_digest else blob)
            for s, blob in zip(samples, blobs, strict=True)
        ]


async def create_inline_runner(run, runner_type=InlineRunner, **options):
    plugins = load_policy(run.policy), load_environment(run.environment)
    return runner_type(*plugins, run.sampling, **options)


class GatedRunner(InlineRunner):
    """Each call waits for a permit, so that a test decides when samples finish."""

    def __init__(self, *arguments, permits, **options):
        super().__init__(*arguments, **options)
        self.permits = permits
        self.running_ids = set()
        self.is_failing = False
        self.failure = Failure("planted failure")

    async def generate_payloads(self, jobs):
        versions, sample_ids = self._weights, {job.sample_id for job in jobs}
        self.running_ids |= sample_ids
        try:
            await self.permits.acquire()
        finally:
            self.running_ids -= sample_ids
        if self.is_failing:
            return [self.failure] * len(jobs)
        return self._generate_on_versions(versions, jobs)


class Recorder(StatusTracker):
    """`events[name]` lists the arguments of each call of the observer's method `on_<name>`."""

    def __init__(self):
        super().__init__()
        self.events = defaultdict(list)
        for name in vars(Observer):
            if name.startswith("on_"):
                setattr(self, name, partial(self._record_event, name, getattr(self, name)))

    def _record_event(self, name, handler, *arguments):
        self.events[name.removeprefix("on_")].append(arguments)
        handler(*arguments)


class FilteredLink:
    """A real link whose messages a test can read, replace or drop (by returning None)."""

    def __init__(self, link):
        self.link = link
        self.sent = []
        self.attempted_urls = []
        self.filter_sent = self.filter_received = lambda message: message
        # Connections to these carry nothing, as to a paused process.
        self.silent_urls = set()
        self.is_offline = False

    async def connect(self, gateway_url):
        self.attempted_urls.append(gateway_url)
        if self.is_offline:
            raise UnavailableError("the network is down")
        return _FilteredConnection(self, gateway_url, await self.link.connect(gateway_url))

    def list_sent(self, message_type):
        return [message for message in self.sent if isinstance(message, message_type)]


class _FilteredConnection:
    def __init__(self, link, url, connection):
        self._link, self._url, self._connection = link, url, connection
        self.close = connection.close

    def send(self, data):
        self._link.sent.append(message := decode_worker_message(data))
        if self._url not in self._link.silent_urls and (message := self._link.filter_sent(message)):
            self._connection.send(msgspec.msgpack.encode(message))

    async def receive(self):
        while True:
            message = decode_gateway_message(await self._connection.receive())
            is_silent = self._url in self._link.silent_urls
            if not is_silent and (message := self._link.filter_received(message)):
                return msgspec.msgpack.encode(message)


class Volunteer:
    """A worker on a `GatedRunner`, with no prefetching unless `options` asks for it."""

    def __init__(
        self,
        invite,
        *,
        key=None,
        link=None,
        disk=None,
        storage=None,
        transport=None,
        slot_count=1,
        batch_size=1,
        **options,
    ):
        self.key = key or SigningKey.generate()
        self.disk = disk or MemoryDisk()
        self.link = FilteredLink(link or WebSocketLink())
        self.recorder = Recorder()
        self.events = self.recorder.events
        self.runner = None
        self._permits = asyncio.Semaphore(0)
        self._runner_options = {"slot_count": slot_count, "batch_size": batch_size}
        self.worker = Worker(
            invite,
            self.key,
            WorkerOptions(**{"max_prefetch_batches": 0} | options),
            link=self.link,
            disk=self.disk,
            create_runner=self._create_runner,
            create_follower=partial(
                WeightFollower,
                storage or MemoryStorage(),
                transport or HttpTransport(),
                FollowerOptions(),
            ),
            observer=self.recorder,
        )
        self.task = asyncio.create_task(self.worker.run())

    async def _create_runner(self, run):
        options = self._runner_options | {"permits": self._permits}
        self.runner = await create_inline_runner(run, GatedRunner, **options)
        return self.runner

    @property
    def acknowledged_ids(self):
        return [submission.sample_id for (submission,) in self.events["acknowledged"]]

    @property
    def gateway_url(self):
        return self.events["connected"][-1][0]

    def permit_batches(self, count=1):
        for _ in range(count):
            self._permits.release()

    async def wait_until(self, condition):
        """Also fail at once if the worker has raised."""
        await wait_until(lambda: condition() or (self.task.done() and self.task.result()))

    async def wait_for_running(self, count=1):
        await self.wait_until(lambda: self.runner and len(self.runner.running_ids) == count)
        return sorted(self.runner.running_ids)

    async def wait_for_acknowledged(self, count):
        await self.wait_until(lambda: len(self.events["acknowledged"]) >= count)

    async def submit_samples(self, count=1):
        """Let `count` more batches of one sample finish, and wait for their acknowledgements."""
        expected_count = len(self.events["acknowledged"]) + count
        self.permit_batches(count)
        await self.wait_for_acknowledged(expected_count)

    async def kill(self):
        await cancel_task(self.task)
        await self.link.link.close()


async def cancel_task(task):
    task.cancel()
    await asyncio.wait([task])


class MemoryCluster:
    """Use `open_memory_cluster`."""

    def __init__(self, settings, ports, ssl_context, ca_certificate):
        self.ledger = MemoryLedger()
        self.stores = MemoryStores()
        self.learner = LearnerClient(settings, self.ledger, self.stores)
        self.operator_key = self.ledger.signer.key
        scheme = "https" if ssl_context else "http"
        self._ports = {f"{scheme}://{LOOPBACK}:{port}": port for port in ports}
        self.urls = list(self._ports)
        self.invite = InviteCode(
            self.urls, bytes(self.operator_key.verify_key), INVITE_TOKEN, ca_certificate
        )
        self.invite_text = encode_invite(self.invite)
        self._ssl_context = ssl_context
        self._random = np.random.default_rng(0)
        self._tasks = {}
        self._volunteers = []

    @property
    def state(self):
        return self.ledger.exchange.state.cell

    async def start(self):
        await self.learner.open_session(self._create_trainer_state)
        await self.ledger.submit(commands.CreateInvite(compute_digest(INVITE_TOKEN), "open"))
        for url in self.urls:
            await self.start_gateway(url)

    async def start_gateway(self, url, advertised_urls=()):
        port = self._ports[url]
        options = GatewayOptions(LOOPBACK, port, self._ssl_context, gateway_urls=advertised_urls)
        self._tasks[url] = asyncio.create_task(run_gateway(options, self.ledger, self.stores))
        await asyncio.sleep(5 * POLL_INTERVAL_S)

    async def stop_gateway(self, url):
        await cancel_task(self._tasks.pop(url))

    def start_verifier(self):
        verifier = run_verifier(VerifierOptions(), self.ledger, self.stores, create_inline_runner)
        self._tasks["verifier"] = asyncio.create_task(verifier)

    async def publish_versions(self, count=1):
        for _ in range(count):
            await self.learner.publish_version(self._create_trainer_state())
        await self.ledger.advance_time(0.1)

    def add_volunteer(self, invite=None, **options):
        self._volunteers.append(Volunteer(invite or self.invite, **options))
        return self._volunteers[-1]

    async def close(self):
        self.ledger.has_quorum.set()
        await asyncio.gather(*(volunteer.kill() for volunteer in self._volunteers))
        await asyncio.gather(*map(cancel_task, self._tasks.values()))
        await self.learner.close()

    def _create_trainer_state(self):
        values = self._random.integers(0, 2**16, 100_000, np.uint16)
        return TrainerState(save({"w": values}), b"checkpoint")


@contextlib.asynccontextmanager
async def open_memory_cluster(gateway_count=1, ssl_context=None, ca_certificate=None, **settings):
    """Other keyword arguments are `RunSettings`."""
    with contextlib.closing(PortReservations()) as reservations:
        ports = [reservations.reserve_port() for _ in range(gateway_count)]
        run_settings = RunSettings(**DEFAULT_SETTINGS | settings)
        cluster = MemoryCluster(run_settings, ports, ssl_context, ca_certificate)
        try:
            await cluster.start()
            yield cluster
        finally:
            await cluster.close()
