"""A worker's session: the handshake, submissions, pings, retries and reconnections."""

import asyncio
import math
import random
import secrets
import time
from abc import ABC, abstractmethod
from typing import NamedTuple

import msgspec
from nacl.signing import SigningKey, VerifyKey

from rollex.bench.protocol_only.connection import FrameConnection
from rollex.protocol import messages
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.invites import InviteCode
from rollex.protocol.manifests import Manifest
from rollex.protocol.records import RunDescription
from rollex.protocol.signing import SignedDocument, open_document, sign_challenge
from rollex.worker.channel import CHECK_INTERVAL_S, OUTAGE_PING_INTERVAL_S, PING_INTERVAL_S
from rollex.worker.gateways import GatewayTimeouts
from rollex.worker.handshake import convert_refusal
from rollex.worker.link import create_ssl_context
from rollex.worker.submission import Submission
from rollex.worker.submitter import RETRIED_REASONS

# With no frame for this long after a ping, the worker changes gateways.
SILENCE_TIMEOUT_S = 10.0
# Requests are repeated after this long, if the gateway reaches the ledger.
RESEND_TIMEOUT_S = 5.0
MIN_RECONNECT_DELAY_S = 0.5
MAX_RECONNECT_DELAY_S = 15.0

_encoder = msgspec.msgpack.Encoder()


class SessionGroup:
    """What the sessions of one process share. `watch_sessions` must be running."""

    def __init__(self, invite: InviteCode) -> None:
        self.ssl_context = create_ssl_context(invite.ca_certificate)
        # Those that may have an unanswered request.
        self.waiting: set[ProtocolSession] = set()
        self._operator_key = VerifyKey(invite.operator_key)
        # Both by signature.
        self._runs: dict[bytes, RunDescription] = {}
        self._manifests: dict[bytes, Manifest] = {}

    def open_run(self, signed: SignedDocument) -> RunDescription:
        if signed.signature not in self._runs:
            self._runs[signed.signature] = open_document(self._operator_key, signed, RunDescription)
        return self._runs[signed.signature]

    def open_manifest(self, signed: SignedDocument) -> Manifest:
        if signed.signature not in self._manifests:
            self._manifests[signed.signature] = open_document(self._operator_key, signed, Manifest)
        return self._manifests[signed.signature]

    async def watch_sessions(self) -> None:
        while True:
            await asyncio.sleep(CHECK_INTERVAL_S)
            now = time.monotonic()
            self.waiting -= {each for each in list(self.waiting) if not each.check_gateway(now)}


class _Request(NamedTuple):
    submission: Submission
    sent_at: float


class ProtocolSession(ABC):
    """A subclass generates the samples and sends the demands."""

    def __init__(
        self, group: SessionGroup, invite: InviteCode, slot_count: int, local_host: str | None
    ) -> None:
        self.group = group
        self.key = SigningKey.generate()
        self.slot_count = slot_count
        self.local_host = local_host
        self.gateway_urls = invite.gateway_urls
        self.gateway_url = ""
        self.run_id = b""
        self.last_sample_id = 0
        self.is_attached = False
        self.is_stopped = False
        self.connection: FrameConnection | None = None
        # By sample ID.
        self.requests: dict[int, _Request] = {}
        self._invite_token = invite.token
        self._session_id = 1 + secrets.randbelow(2**63 - 1)
        self._connection_index = 0
        self._reconnect_delay_s = MIN_RECONNECT_DELAY_S
        # When the unanswered `Hello` or `Demand` was sent, and the unanswered `Ping`.
        self._demanded_at = self._pinged_at = math.inf
        self._ping_due_at = 0.0
        self._timeouts = GatewayTimeouts()

    @abstractmethod
    def list_lease_ids(self) -> list[int]:
        """Return the leases that have not been submitted."""

    @abstractmethod
    def handle_message(self, message: messages.GatewayMessage) -> None:
        """Called for every message, before the session acts on it. Grants have only new leases."""

    @abstractmethod
    def send_demand(self) -> None: ...

    @abstractmethod
    def handle_result(self, submission: Submission, refusal: messages.Refusal | None) -> None:
        """`submission` is acknowledged, or refused permanently."""

    @abstractmethod
    def handle_disconnect(self) -> None: ...

    def estimate_offline_s(self) -> float:
        """Return how long the worker can do without a gateway, as after the loss of one."""
        return 0.0

    def connect(self) -> None:
        if not self.is_stopped:
            other_urls = [url for url in self.gateway_urls if url != self.gateway_url]
            self.gateway_url = random.choice(other_urls or self.gateway_urls)
            self.connection = FrameConnection(
                self.gateway_url,
                self.group.ssl_context,
                self.local_host,
                self._handle_frame,
                self._reconnect,
            )

    def send_message(self, message: messages.WorkerMessage) -> None:
        if self.connection is not None and not self.is_stopped:
            self.connection.send_frame(_encoder.encode(message))

    def send_awaited_message(self, message: messages.Hello | messages.Demand) -> None:
        self._demanded_at = min(self._demanded_at, time.monotonic())
        self.group.waiting.add(self)
        self.send_message(message)

    def submit_sample(self, submission: Submission) -> None:
        self.requests[submission.sample_id] = _Request(submission, time.monotonic())
        self.group.waiting.add(self)
        if self.is_attached:
            self.send_message(submission.commit)

    def check_gateway(self, now: float) -> bool:
        """Ping or reconnect if a reply is late. Return whether a request is unanswered."""
        sent_at = min([self._demanded_at, *(each.sent_at for each in self.requests.values())])
        if sent_at == math.inf or self.is_stopped:
            return False
        factor = self._timeouts.get_ping_factor(now)
        if now > self._pinged_at + SILENCE_TIMEOUT_S:
            self._reconnect()
        elif (
            (self.is_attached or self._demanded_at < now)
            and self._pinged_at == math.inf
            and now > max(sent_at + factor * CHECK_INTERVAL_S, self._ping_due_at)
        ):
            self._pinged_at, self._ping_due_at = now, now + factor * PING_INTERVAL_S
            self.send_message(messages.Ping())
        return True

    def _handle_frame(self, frame: bytes) -> None:
        if self.is_stopped:
            return
        pinged_at, self._pinged_at = self._pinged_at, math.inf
        message = messages.decode_gateway_message(frame)
        if isinstance(message, messages.Pong) and pinged_at < (now := time.monotonic()):
            self._timeouts.record_pong_delay(now, now - pinged_at)
        if isinstance(message, messages.Grant):
            self._demanded_at = math.inf
            if message.leases:
                message.leases = [e for e in message.leases if e.sample_id > self.last_sample_id]
                self.last_sample_id = max(
                    (lease.sample_id for lease in message.leases), default=self.last_sample_id
                )
        elif isinstance(message, messages.Welcome):
            self.is_attached, self._demanded_at = True, math.inf
            self._reconnect_delay_s = MIN_RECONNECT_DELAY_S
        self.handle_message(message)
        match message:
            case messages.Committed(sample_id=sample_id) if sample_id in self.requests:
                each = self.requests[sample_id].submission
                reveal = messages.Reveal(sample_id, each.salt, each.payload, each.generation_ms)
                self.send_message(reveal)
            case messages.Acknowledged(sample_id=sample_id) if sample_id in self.requests:
                self.handle_result(self.requests.pop(sample_id).submission, None)
            case messages.Pong(is_ledger_reachable=False):
                self._ping_due_at = max(
                    self._ping_due_at, time.monotonic() + OUTAGE_PING_INTERVAL_S
                )
            case messages.Pong():
                self._resend_requests(time.monotonic() - RESEND_TIMEOUT_S)
            case messages.Challenge():
                self._send_hello(message)
            case messages.Welcome():
                self.send_demand()
                self._resend_requests(math.inf)
            case messages.Refusal():
                self._handle_refusal(message)

    def _send_hello(self, challenge: messages.Challenge) -> None:
        run = self.group.open_run(challenge.run)
        self.run_id = run.run_id
        self._connection_index += 1
        hello = messages.Hello(
            public_key=bytes(self.key.verify_key),
            signature=sign_challenge(self.key, run.run_id, challenge.nonce),
            session_id=self._session_id,
            invite_token=self._invite_token,
            name="protocol-only",
            fingerprint=run.fingerprint,
            slot_count=self.slot_count,
            held_sample_ids=[*self.list_lease_ids(), *self.requests],
            connection_index=self._connection_index,
        )
        self.send_awaited_message(hello)

    def _resend_requests(self, sent_before: float) -> None:
        if not self.is_attached:
            return
        for submission, sent_at in list(self.requests.values()):
            if sent_at < sent_before:
                self.submit_sample(submission)
        if self._demanded_at < sent_before < math.inf:
            self._demanded_at = math.inf
            self.send_demand()

    def _retry_sample(self, sample_id: int) -> None:
        if sample_id in self.requests:
            self.submit_sample(self.requests[sample_id].submission)

    def _handle_refusal(self, refusal: messages.Refusal) -> None:
        if refusal.sample_id is not None and refusal.sample_id in self.requests:
            if refusal.reason in RETRIED_REASONS:
                delay_s = (refusal.retry_after_s or MIN_RECONNECT_DELAY_S) * random.uniform(1, 1.5)
                asyncio.get_running_loop().call_later(
                    delay_s, self._retry_sample, refusal.sample_id
                )
            else:
                self.handle_result(self.requests.pop(refusal.sample_id).submission, refusal)
        if refusal.sample_id is None or refusal.reason is Reason.BANNED:
            error = convert_refusal(refusal)
            self.is_stopped = isinstance(error, RefusedError)
            self.gateway_urls = refusal.gateway_urls or self.gateway_urls
            self._reconnect((refusal.retry_after_s or 0.0) if len(self.gateway_urls) == 1 else 0.0)
            if self.is_stopped and refusal.reason is not Reason.BANNED:
                raise error

    def _reconnect(self, min_delay_s: float = 0.0) -> None:
        if self.connection is not None:
            self.connection.close()
        self.connection, self._demanded_at, self._pinged_at = None, math.inf, math.inf
        self.handle_disconnect()
        self.is_attached = False
        delay_s = min_delay_s + random.uniform(0, self._reconnect_delay_s)
        if not self.requests:
            delay_s = max(delay_s, self.estimate_offline_s())
        self._reconnect_delay_s = min(2 * self._reconnect_delay_s, MAX_RECONNECT_DELAY_S)
        asyncio.get_running_loop().call_later(delay_s, self.connect)
