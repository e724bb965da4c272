"""A worker written against the wire protocol alone. It records every call in a history.

Unlike the shipped worker it hides nothing: it records each announcement, even an older one.
"""

import asyncio
import contextlib
import secrets
import time
from collections.abc import Callable
from dataclasses import dataclass
from itertools import cycle

import aiohttp
import msgspec
from nacl.signing import SigningKey, VerifyKey

from rollex.bench.history import records
from rollex.bench.history.files import Recorder
from rollex.bench.history.records import Result
from rollex.environments import load_environment
from rollex.policies import load_policy
from rollex.policies.interface import GenerationRequest
from rollex.policies.synthetic import compute_answer_tokens
from rollex.protocol import messages
from rollex.protocol.blobs import compute_digest
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.invites import InviteCode
from rollex.protocol.manifests import Manifest, Weights
from rollex.protocol.payloads import Payload, encode_payload
from rollex.protocol.records import RunDescription
from rollex.protocol.samples import Lease
from rollex.protocol.seeds import ALL_POSITIONS
from rollex.protocol.signing import (
    compute_commitment,
    open_document,
    sign_challenge,
    sign_commitment,
)

REPLY_TIMEOUT_S = 30.0
# Under load, a request without a reply for this long is repeated on a new connection.
RETRY_TIMEOUT_S = 3.0
RETRY_DELAY_S = 0.05
SLOT_COUNT = 8

_TRANSIENT_REASONS = (Reason.UNAVAILABLE, Reason.RATE_LIMITED, Reason.NOT_COMMITTED)


@dataclass
class Submission:
    lease: Lease
    commit: messages.Commit
    reveal: messages.Reveal
    is_forged: bool


class RawWorker:
    """Sends one request at a time. A closed connection raises `ConnectionError`."""

    def __init__(self, http: aiohttp.ClientSession, invite: InviteCode, recorder: Recorder) -> None:
        self.key = SigningKey.generate()
        self.worker_id = -1
        self.version = -1
        self.acknowledged_count = 0
        self.reply_timeout_s = REPLY_TIMEOUT_S
        self.weights_hashes: dict[int, bytes] = {}
        self.socket: aiohttp.ClientWebSocketResponse | None = None
        self._http = http
        self._invite = invite
        self._recorder = recorder
        self._urls = cycle(invite.gateway_urls)
        self._session_id = 1 + secrets.randbits(62)
        self._leases: dict[int, Lease] = {}
        self._last_sample_id = 0

    async def open_connection(self) -> messages.Hello:
        """Receive the challenge, and return the valid answer to it without sending it."""
        await self.close()
        async with asyncio.timeout(self.reply_timeout_s):
            self.socket = await self._http.ws_connect(next(self._urls) + messages.SESSION_PATH)
        challenge = await self.receive_reply(messages.Challenge)
        self.run = self._open_document(challenge.run, RunDescription)
        self._policy = load_policy(self.run.policy)
        return messages.Hello(
            bytes(self.key.verify_key),
            sign_challenge(self.key, self.run.run_id, challenge.nonce),
            self._session_id,
            self._invite.token,
            "raw",
            self.run.fingerprint,
            SLOT_COUNT,
            list(self._leases),
        )

    async def connect(self) -> None:
        """Connect, and try again until a gateway and a quorum are up."""
        while True:
            try:
                await self.send_message(await self.open_connection())
                self.worker_id = (await self.receive_reply(messages.Welcome)).worker_id
                await self.receive_reply(messages.Announcement)
                return
            except RefusedError as error:
                if error.gateway_urls:
                    self._urls = cycle(error.gateway_urls)
                elif error.reason not in _TRANSIENT_REASONS:
                    raise
            except (OSError, aiohttp.ClientError):
                pass
            await asyncio.sleep(RETRY_DELAY_S)

    async def close(self) -> None:
        if self.socket is not None:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(RETRY_DELAY_S):
                    await self.socket.close()
            self.socket = None

    async def send_message(self, message: object) -> None:
        assert self.socket is not None
        data = message if isinstance(message, bytes) else msgspec.msgpack.encode(message)
        try:
            await self.socket.send_bytes(data)
        except ConnectionError:
            # The refusal with which the gateway closed the connection may still be unread.
            refusal = await self.receive_reply(messages.Refusal)
            raise RefusedError(refusal.reason, refusal.detail, refusal.gateway_urls) from None

    async def receive_reply(self, reply_type: type):
        """Return the next message of `reply_type`. A refusal raises `RefusedError`."""
        assert self.socket is not None
        async with asyncio.timeout(self.reply_timeout_s):
            async for frame in self.socket:
                if frame.type is not aiohttp.WSMsgType.BINARY:
                    break
                message = messages.decode_gateway_message(frame.data)
                self._note_message(message)
                if isinstance(message, reply_type):
                    return message
                if isinstance(message, messages.Refusal):
                    raise RefusedError(message.reason, message.detail, message.gateway_urls)
        raise ConnectionError("the gateway closed the connection")

    async def take_leases(self, count: int = 1, token_count: int = ALL_POSITIONS) -> list[Lease]:
        """Return `count` leases that are not submitted yet."""
        while missing_count := max(0, count - len(self._leases)):
            demand = messages.Demand(self.version, missing_count, self._last_sample_id, token_count)
            await self.send_message(demand)
            if not (await self.receive_reply(messages.Grant)).leases:
                await asyncio.sleep(RETRY_DELAY_S)
        return list(self._leases.values())[:count]

    def generate_payload(self, lease: Lease, forgery: str | None = None) -> Payload:
        """`forgery` "score" claims too much, and "tokens" pastes the answer after a wrong token."""
        environment = load_environment(self.run.environment)
        problem = _load_problems(self.run)[lease.problem_index]
        weights = Weights(lease.version, self.weights_hashes[lease.version], b"")
        request = GenerationRequest(problem.prompt, lease.seed, self.run.sampling)
        [generation] = self._policy.generate_tokens(weights, [request])
        if forgery == "tokens":
            answer = compute_answer_tokens(problem.prompt)
            generation.token_ids[0] ^= 1
            generation.token_ids[-len(answer) :] = answer
        score = environment.score_completion(problem, self._policy.decode_tokens(generation)).value
        return Payload(generation, score + (forgery == "score"))

    def prepare_submission(
        self, lease: Lease, forgery: str | None = None, payload: bytes | None = None
    ) -> Submission:
        """Commit to the lease's sample or, if it is given, to `payload`."""
        is_forged = forgery is not None or payload is not None
        payload = payload or encode_payload(self.generate_payload(lease, forgery))
        salt, weights_hash = secrets.token_bytes(16), self.weights_hashes[lease.version]
        public_key, digest = bytes(self.key.verify_key), compute_digest(payload)
        commitment = compute_commitment(
            self.run.run_id, public_key, lease, weights_hash, digest, salt
        )
        commit = messages.Commit(
            lease.sample_id,
            lease.task_id,
            lease.seed,
            lease.version,
            weights_hash,
            commitment,
            sign_commitment(self.key, commitment),
        )
        return Submission(lease, commit, messages.Reveal(lease.sample_id, salt, payload), is_forged)

    async def commit_sample(self, submission: Submission) -> None:
        digest = compute_digest(submission.reveal.payload)
        record = records.Commit(
            0, 0, self.worker_id, submission.lease.sample_id, digest, Result.TIMEOUT
        )
        await self._call(submission.commit, messages.Committed, record)

    async def reveal_sample(self, submission: Submission) -> None:
        record = records.Reveal(
            0,
            0,
            self.worker_id,
            submission.lease.sample_id,
            submission.commit.version,
            compute_digest(submission.reveal.payload),
            submission.is_forged,
            Result.TIMEOUT,
        )
        await self._call(submission.reveal, messages.Acknowledged, record)
        self.acknowledged_count += 1
        self.drop_lease(submission.lease)

    async def submit_sample(self, submission: Submission) -> None:
        await self.commit_sample(submission)
        await self.reveal_sample(submission)

    async def submit_samples(self, count: int, forgery: str | None = None) -> list[Submission]:
        submissions = []
        for _ in range(count):
            [lease] = await self.take_leases()
            submissions.append(self.prepare_submission(lease, forgery))
            await self.submit_sample(submissions[-1])
        return submissions

    def drop_lease(self, lease: Lease) -> None:
        self._leases.pop(lease.sample_id, None)

    async def run_load(self, interval_s: float, choose_forgery: Callable[[], str | None]) -> None:
        """Submit samples through every fault, until cancelled or banned."""
        self.reply_timeout_s = RETRY_TIMEOUT_S
        submission, is_connected = None, False
        while True:
            try:
                if not is_connected:
                    await self.connect()
                    is_connected = True
                if submission is None:
                    [lease] = await self.take_leases()
                    submission = self.prepare_submission(lease, choose_forgery())
                await self.submit_sample(submission)
                submission = None
            except RefusedError as error:
                if error.reason is Reason.BANNED:
                    return
                is_connected = error.reason in (Reason.STALE, Reason.DUPLICATE)
                if is_connected and submission is not None:
                    self.drop_lease(submission.lease)
                    submission = None
                elif error.reason not in (*_TRANSIENT_REASONS, Reason.UNKNOWN_SESSION):
                    raise
            except (OSError, aiohttp.ClientError):
                is_connected = False
            await asyncio.sleep(interval_s)

    async def _call(
        self, request: object, reply_type: type, record: records.Commit | records.Reveal
    ) -> None:
        record.invoked_at = time.monotonic()
        try:
            await self.send_message(request)
            while (await self.receive_reply(reply_type)).sample_id != record.sample_id:
                pass
            record.result = Result.OK
        except RefusedError as error:
            record.result, record.reason = Result.REFUSED, error.reason.value
            raise
        finally:
            record.returned_at = time.monotonic()
            self._recorder.append(record)

    def _note_message(self, message: messages.GatewayMessage) -> None:
        now = time.monotonic()
        match message:
            case messages.Announcement():
                manifest = self._open_document(message.manifest, Manifest)
                self._recorder.append(
                    records.Observe(
                        now, now, self._session_id, manifest.version, manifest.weights_hash
                    )
                )
                self.version = max(self.version, manifest.version)
                self.weights_hashes |= {a.version: a.weights_hash for a in manifest.artifacts}
            case messages.Grant():
                for lease in message.leases:
                    terms = (lease.sample_id, lease.task_id, lease.seed, lease.version)
                    self._recorder.append(records.Lease(now, now, self.worker_id, *terms))
                    if lease.sample_id > self._last_sample_id:
                        self._leases[lease.sample_id] = lease
                        self._last_sample_id = lease.sample_id
            case messages.Refusal(reason=Reason.BANNED):
                self._recorder.append(records.Ban(now, now, self.worker_id))

    def _open_document(self, document, document_type):
        return open_document(VerifyKey(self._invite.operator_key), document, document_type)


_problems_by_run: dict[bytes, list] = {}


def _load_problems(run: RunDescription) -> list:
    if run.run_id not in _problems_by_run:
        _problems_by_run[run.run_id] = list(load_environment(run.environment).load_problems())
    return _problems_by_run[run.run_id]
