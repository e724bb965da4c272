"""A load process: many identities, each the shipped worker with its own connections."""

import asyncio
import gc
import logging
import random
import time
from collections.abc import Sequence
from functools import partial

import msgspec
from nacl.signing import SigningKey

from rollex.bench.saturate.follower import HashOnlyFollower
from rollex.bench.saturate.options import Identity, LoadPlan
from rollex.bench.saturate.records import SampleLog
from rollex.environments import load_environment
from rollex.execution.inline import InlineRunner
from rollex.execution.interface import Failure, Job, Output
from rollex.policies import load_policy
from rollex.protocol.errors import UnavailableError
from rollex.protocol.invites import decode_invite
from rollex.protocol.messages import Refusal
from rollex.protocol.records import RunDescription
from rollex.protocol.samples import Lease
from rollex.weights.cache.storage import MemoryStorage
from rollex.weights.swarm.transport import HttpTransport
from rollex.worker.core import FollowerFactory, Worker
from rollex.worker.disk import MemoryDisk
from rollex.worker.events import LeaseEnd, Observer
from rollex.worker.link import Connection, WebSocketLink, create_ssl_context
from rollex.worker.options import WorkerOptions
from rollex.worker.submission import Submission
from rollex.worker.weights import FollowerOptions, WeightFollower

MAX_BATCH_SIZE = 8
START_INTERVAL_S = 0.005
# A paced identity makes up for a delay of at most this long.
MAX_PACING_DEBT_S = 2.0
# Full collections of a heap of workers would stall the process and inflate the latencies.
GC_THRESHOLDS = (50_000, 20, 100)

_logger = logging.getLogger(__name__)


class PacedRunner(InlineRunner):
    """Finishes batches at once or, if the identity has a rate, as a Poisson process."""

    def __init__(self, identity: Identity, run: RunDescription) -> None:
        batch_size = min(identity.concurrency, MAX_BATCH_SIZE)
        super().__init__(
            load_policy(run.policy),
            load_environment(run.environment),
            run.sampling,
            slot_count=round(identity.concurrency / batch_size),
            batch_size=batch_size,
        )
        self._rate_per_s = identity.rate_per_s
        self._due_at = 0.0

    async def generate_payloads(self, jobs: Sequence[Job]) -> Sequence[Output | Failure]:
        versions = self._weights
        if self._rate_per_s is not None:
            now = time.monotonic()
            self._due_at = max(self._due_at or now, now - MAX_PACING_DEBT_S)
            self._due_at += len(jobs) * random.expovariate(self._rate_per_s)
            await asyncio.sleep(self._due_at - now)
        return self._generate_on_versions(versions, jobs)


class AcknowledgementObserver(Observer):
    """Latency runs from a sample's first reveal to its acknowledgement, retries included."""

    def __init__(self, log: SampleLog) -> None:
        self.log = log
        self._revealed_at: dict[int, float] = {}

    def on_reveal_sent(self, submission: Submission) -> None:
        self._revealed_at.setdefault(submission.sample_id, time.monotonic())

    def on_acknowledged(self, submission: Submission) -> None:
        latency_s = time.monotonic() - self._revealed_at.pop(submission.sample_id)
        self.log.add_record(submission.sample_id, submission.payload_digest, latency_s)

    def on_refused(self, submission: Submission, refusal: Refusal, is_final: bool) -> None:
        if is_final:
            self._record_error(f"sample {submission.sample_id} was refused: {refusal.detail}")

    def on_lease_ended(self, lease: Lease, cause: LeaseEnd, detail: str) -> None:
        if cause is LeaseEnd.FAILED:
            self._record_error(f"sample {lease.sample_id} failed: {detail}")

    def on_disconnected(self, gateway_url: str, detail: str, retry_delay_s: float) -> None:
        _logger.warning("disconnected from %s: %s", gateway_url, detail)

    def _record_error(self, message: str) -> None:
        _logger.error(message)
        self.log.error_count += 1


class PinnedLink:
    """Reaches only `gateway_urls`, so that rebalancing cannot undo an even assignment."""

    def __init__(self, link: WebSocketLink, gateway_urls: list[str]) -> None:
        self._link = link
        self._gateway_urls = gateway_urls

    async def connect(self, gateway_url: str) -> Connection:
        if gateway_url not in self._gateway_urls:
            raise UnavailableError(f"this worker is pinned to {self._gateway_urls}")
        return await self._link.connect(gateway_url)


async def run_load(plan: LoadPlan, log: SampleLog) -> None:
    gc.set_threshold(*GC_THRESHOLDS)
    observer = AcknowledgementObserver(log)
    ssl_context = create_ssl_context(decode_invite(plan.identities[0].invite).ca_certificate)
    link = WebSocketLink(ssl_context)
    follower_type = WeightFollower if plan.downloads_weights else HashOnlyFollower
    try:
        async with asyncio.TaskGroup() as tasks:
            for identity in plan.identities:
                transport = HttpTransport(ssl=ssl_context)
                create_follower = partial(
                    follower_type, MemoryStorage(), transport, FollowerOptions()
                )
                worker = _create_worker(identity, link, observer, create_follower)
                tasks.create_task(worker.run())
                await asyncio.sleep(START_INTERVAL_S)
    finally:
        await link.close()


def _create_worker(
    identity: Identity,
    link: WebSocketLink,
    observer: Observer,
    create_follower: FollowerFactory,
) -> Worker:
    async def create_runner(run: RunDescription) -> PacedRunner:
        return PacedRunner(identity, run)

    invite = decode_invite(identity.invite)
    return Worker(
        msgspec.structs.replace(invite, gateway_urls=identity.gateway_urls[:1]),
        SigningKey.generate(),
        WorkerOptions(max_unacknowledged_samples=identity.concurrency, max_prefetch_batches=0),
        link=PinnedLink(link, identity.gateway_urls),
        disk=MemoryDisk({}),
        create_runner=create_runner,
        create_follower=create_follower,
        observer=observer,
    )
