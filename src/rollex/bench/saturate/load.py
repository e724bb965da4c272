"""A load process: many identities, each a protocol-only worker with its own connections."""

import asyncio
import logging
import random
import time
from collections import deque
from collections.abc import Sequence

from rollex.bench.protocol_only.session import ProtocolSession, SessionGroup
from rollex.bench.protocol_only.swarm import SwarmClient
from rollex.bench.saturate.options import TOKENS_PER_SAMPLE, Identity, LoadPlan
from rollex.bench.saturate.records import SampleLog
from rollex.cluster.garbage_collection import reduce_garbage_collection
from rollex.environments.synthetic import SyntheticEnvironment
from rollex.policies.interface import GenerationRequest
from rollex.policies.synthetic import SyntheticPolicy, build_generation
from rollex.protocol import messages
from rollex.protocol.invites import decode_invite
from rollex.protocol.manifests import Manifest
from rollex.protocol.payloads import Payload, encode_payload
from rollex.protocol.run import Problem, SamplingParameters
from rollex.protocol.samples import Lease
from rollex.protocol.swarm import SwarmNotice
from rollex.worker.submission import Submission, build_submission

START_INTERVAL_S = 0.005
HEARTBEAT_INTERVAL_S = 4.0
# The time for which an identity downloads a new version.
DOWNLOAD_S = 0.1
# A paced identity makes up for a delay of at most this long.
MAX_PACING_DEBT_S = 2.0

_POLICY = SyntheticPolicy(TOKENS_PER_SAMPLE)
_SAMPLING = SamplingParameters(TOKENS_PER_SAMPLE)
_logger = logging.getLogger(__name__)


class LoadSession(ProtocolSession):
    """Finishes samples at once or, if the identity has a rate, as a Poisson process.

    Latency runs from a sample's first reveal to its acknowledgement, retries included.
    """

    def __init__(
        self,
        group: SessionGroup,
        identity: Identity,
        problems: Sequence[Problem],
        log: SampleLog,
        *,
        downloads_weights: bool,
    ) -> None:
        super().__init__(group, decode_invite(identity.invite), identity.concurrency, None)
        self.gateway_urls = identity.gateway_urls[:1]
        self._identity, self._problems, self._log = identity, problems, log
        self._swarm = SwarmClient(self, 0.0) if downloads_weights else None
        self._leases: deque[Lease] = deque()
        self._version: int | None = None
        self._weights_hashes: dict[int, bytes] = {}
        self._revealed_at: dict[int, float] = {}
        self._standing_count = 0
        self._due_at = 0.0
        self._is_scheduled = False

    def list_lease_ids(self) -> list[int]:
        return [lease.sample_id for lease in self._leases]

    def send_demand(self) -> None:
        self._standing_count = self._count_free_slots()
        demand = messages.Demand(self._version, self._standing_count, self.last_sample_id)
        self.send_awaited_message(demand)

    def handle_message(self, message: messages.GatewayMessage) -> None:
        if isinstance(message, messages.Committed):
            self._revealed_at.setdefault(message.sample_id, time.monotonic())
        elif isinstance(message, messages.Grant):
            self._standing_count -= len(message.leases)
            self._leases += message.leases
            self._drop_leases(message.cancelled_sample_ids)
        elif isinstance(message, messages.Announcement):
            self._follow_manifest(self.group.open_manifest(message.manifest))
        elif isinstance(message, messages.Welcome):
            self._drop_leases(message.lost_sample_ids)
            if self._swarm is not None:
                self._swarm.join_mesh(message.download_token)
        elif isinstance(message, messages.Refusal) and message.gateway_urls:
            # An even assignment must survive the redirection to another cell.
            pinned_urls = self._identity.gateway_urls
            message.gateway_urls = [url for url in message.gateway_urls if url in pinned_urls]
        elif self._swarm is not None and isinstance(message, SwarmNotice):
            self._swarm.handle_notice(message)

    def handle_result(self, submission: Submission, refusal: messages.Refusal | None) -> None:
        now = time.monotonic()
        latency_s = now - self._revealed_at.pop(submission.sample_id, now)
        if refusal is None:
            self._log.add_record(submission.sample_id, submission.payload_digest, latency_s)
        else:
            _logger.error("sample %d was refused: %s", submission.sample_id, refusal.detail)
            self._log.error_count += 1
        self._schedule_generation()

    def handle_disconnect(self) -> None:
        if self.is_attached:
            _logger.warning("disconnected from %s", self.gateway_url)
        if self._swarm is not None:
            self._swarm.leave_mesh()

    def _count_free_slots(self) -> int:
        return 0 if self._version is None else max(0, self.slot_count - len(self._leases))

    def _drop_leases(self, sample_ids: list[int]) -> None:
        if sample_ids:
            self._leases = deque(each for each in self._leases if each.sample_id not in sample_ids)
        self._schedule_generation()

    def _follow_manifest(self, manifest: Manifest) -> None:
        if self._version is None or manifest.version > self._version:
            if self._swarm is not None and self._version is not None:
                self._swarm.start_download(manifest)
                asyncio.get_running_loop().call_later(DOWNLOAD_S, self._swarm.finish_download)
            self._version = manifest.version
            self._weights_hashes[manifest.version] = manifest.weights_hash
            self.send_demand()

    def _schedule_generation(self) -> None:
        if not self._is_scheduled:
            self._is_scheduled = True
            delay_s = max(0.0, self._due_at - time.monotonic())
            asyncio.get_running_loop().call_later(delay_s, self._generate_samples)

    def _generate_samples(self) -> None:
        self._is_scheduled, now = False, time.monotonic()
        while self._leases and len(self.requests) < self.slot_count:
            if rate_per_s := self._identity.rate_per_s:
                if self._due_at > now:
                    self._schedule_generation()
                    break
                self._due_at = max(self._due_at or now, now - MAX_PACING_DEBT_S)
                self._due_at += random.expovariate(rate_per_s)
            self.submit_sample(self._build_submission(self._leases.popleft()))
        if self.is_attached and self._count_free_slots() > self._standing_count:
            self.send_demand()

    def _build_submission(self, lease: Lease) -> Submission:
        weights_hash = self._weights_hashes[lease.version]
        prompt = self._problems[lease.problem_index].prompt
        request = GenerationRequest(prompt, lease.seed, _SAMPLING)
        plan = _POLICY.plan_sample(request, lease.version)
        payload = Payload(build_generation(weights_hash, request, plan), float(plan.is_correct))
        return build_submission(self.key, self.run_id, lease, weights_hash, encode_payload(payload))


async def run_load(plan: LoadPlan, log: SampleLog) -> None:
    reduce_garbage_collection()
    group = SessionGroup(decode_invite(plan.identities[0].invite))
    problems = SyntheticEnvironment().load_problems()
    sessions = [
        LoadSession(group, identity, problems, log, downloads_weights=plan.downloads_weights)
        for identity in plan.identities
    ]
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(group.watch_sessions())
        for session in sessions:
            session.connect()
            await asyncio.sleep(START_INTERVAL_S)
        while True:
            for session in sessions:
                await asyncio.sleep(HEARTBEAT_INTERVAL_S / len(sessions))
                if session.is_attached:
                    session.send_demand()
