"""Adversaries that the shipped worker cannot play. Each speaks the worker protocol itself."""

import asyncio
import contextlib
import itertools
import math
import struct
from collections.abc import Awaitable, Callable
from typing import Any

import aiohttp
import msgspec
from aiohttp.connector import Connection as HttpConnection
from nacl.signing import SigningKey

from rollex.bench.fleet.calls import MachineLog, Provenance
from rollex.bench.fleet.exhaustion import EXHAUSTING_KINDS, ResourceExhauster
from rollex.bench.fleet.misbehavior import Misbehavior
from rollex.bench.fleet.raw_session import (
    SESSION_ERRORS,
    RawSession,
    create_session_id,
    open_session,
)
from rollex.bench.workload.adversaries import Adversary, AdversaryKind
from rollex.bench.workload.sample_model import SAMPLING
from rollex.policies.interface import GenerationRequest
from rollex.policies.synthetic import SamplePlan, build_generation
from rollex.protocol import messages
from rollex.protocol.errors import UnavailableError
from rollex.protocol.invites import InviteCode
from rollex.protocol.limits import HEARTBEAT_INTERVAL_S, MAX_MESSAGE_BYTES
from rollex.protocol.payloads import Payload, decode_payload, encode_payload
from rollex.protocol.samples import Lease
from rollex.worker.link import Link, WebSocketLink
from rollex.worker.submission import Submission, build_submission

# Kinds that run no shipped worker once they start.
STANDALONE_KINDS = (*EXHAUSTING_KINDS, AdversaryKind.MALFORMED, AdversaryKind.SLOW_UPLOAD)
SLOW_UPLOAD_COUNT = 20
SLOW_UPLOAD_BYTES_PER_S = 10
MAX_QUEUED_SUBMISSIONS = 64

_RECONNECT_DELAY_S = 0.5
_FUTURE_VERSION_STEP = 1000
_SLOW_FRAME_BYTES = 16_000
# A final, masked, binary WebSocket frame with a 16-bit length and a mask of zero.
_SLOW_FRAME_HEADER = struct.pack("!BBHI", 0x82, 0xFE, _SLOW_FRAME_BYTES, 0)


class _ExposedConnector(aiohttp.TCPConnector):
    """Gives access to the newest connection's byte stream, below the WebSocket framing."""

    _transport: asyncio.Transport | None = None

    async def connect(self, *arguments: Any, **options: Any) -> HttpConnection:
        connection = await super().connect(*arguments, **options)
        self._transport = connection.transport
        return connection

    def write_bytes(self, data: bytes) -> None:
        if self._transport is None or self._transport.is_closing():
            raise UnavailableError("the connection closed")
        self._transport.write(data)


class Attacker:
    """One adversary's identity, on connections of its own."""

    def __init__(
        self,
        adversary: Adversary,
        invite: InviteCode,
        key: SigningKey,
        link: Link,
        log: MachineLog,
        misbehavior: Misbehavior,
    ) -> None:
        self._invite = invite
        self._key = key
        self._link = link
        self._log = log
        self._misbehavior = misbehavior
        self._request_interval_s = 1 / adversary.requests_per_s
        self._session_id = create_session_id()
        self._run_id = b""
        self._defects = itertools.cycle(("sample", "sample", "cut_off", "oversized"))
        # A separate cycle, so that a demand that gets no lease skips neither defect.
        self._sample_defects = itertools.cycle(("nan_score", "future_version"))
        self._previous: tuple[Submission, Provenance] | None = None
        self._queue: asyncio.Queue[tuple[Submission, Provenance]] = asyncio.Queue(
            MAX_QUEUED_SUBMISSIONS
        )

    async def run_attack(self) -> None:
        """Play the adversary's kind until cancelled. For the other kinds, return at once."""
        match self._misbehavior.kind:
            case kind if kind in EXHAUSTING_KINDS:
                exhauster = ResourceExhauster(
                    self._link, self._log, self._misbehavior, self._request_interval_s
                )
                await exhauster.run_attacks(self._invite, self._key)
            case AdversaryKind.MALFORMED:
                await self._repeat_in_session(self._link, self._send_malformed)
            case AdversaryKind.SLOW_UPLOAD:
                await asyncio.gather(*(self._upload_slowly() for _ in range(SLOW_UPLOAD_COUNT)))
            case AdversaryKind.REPLAY | AdversaryKind.EQUIVOCATE:
                await self._repeat_in_session(self._link, self._submit_queued)

    def follow_submission(self, submission: Submission) -> None:
        """Queue a conflicting or an earlier submission, for a second session to send."""
        current = self._log.submissions[submission.salt]
        entry = None
        if self._run_id and self._misbehavior.decide_to(AdversaryKind.EQUIVOCATE):
            commit = submission.commit
            lease = Lease(commit.sample_id, commit.task_id, 0, commit.seed, commit.version)
            generation = decode_payload(submission.payload).generation
            inverted = msgspec.structs.replace(generation, token_ids=~generation.token_ids)
            payload = encode_payload(Payload(inverted, 0.0))
            conflicting = build_submission(
                self._key, self._run_id, lease, commit.weights_hash, payload
            )
            entry = (conflicting, Provenance(True, 0.0, commit.version))
        elif self._misbehavior.kind is AdversaryKind.REPLAY and current[1].is_forged:
            entry = self._previous
        self._previous = current
        if entry is not None and not self._queue.full():
            self._queue.put_nowait(entry)

    async def _repeat_in_session(
        self, link: Link, action: Callable[[RawSession], Awaitable[None]]
    ) -> None:
        while True:
            with contextlib.suppress(*SESSION_ERRORS):
                async with open_session(link, self._invite, self._key, self._session_id) as session:
                    self._run_id = session.manifest.run_id
                    while True:
                        await action(session)
            await asyncio.sleep(_RECONNECT_DELAY_S)

    async def _send_malformed(self, session: RawSession) -> None:
        await asyncio.sleep(self._request_interval_s)
        if not self._misbehavior.decide_to(AdversaryKind.MALFORMED):
            return
        defect = next(self._defects)
        if defect in ("cut_off", "oversized"):
            size = MAX_MESSAGE_BYTES if defect == "oversized" else _SLOW_FRAME_BYTES
            frame = msgspec.msgpack.encode(messages.Reveal(0, bytes(16), bytes(size)))
            session.connection.send(frame if defect == "oversized" else frame[: size // 2])
            await session.receive(messages.Acknowledged)
            return
        for lease in await session.take_leases(1):
            request = GenerationRequest("", lease.seed, SAMPLING)
            generation = build_generation(b"", request, SamplePlan(_SLOW_FRAME_BYTES // 8, False))
            payload = encode_payload(Payload(generation, math.nan))
            weights_hash = session.weights_hashes.get(lease.version, session.manifest.weights_hash)
            if next(self._sample_defects) == "future_version":
                lease = msgspec.structs.replace(lease, version=lease.version + _FUTURE_VERSION_STEP)
            submission = build_submission(self._key, self._run_id, lease, weights_hash, payload)
            await session.submit_sample(self._log, submission, Provenance(True, 0, lease.version))
            session.send(messages.Release([lease.sample_id], is_failure=False))

    async def _submit_queued(self, session: RawSession) -> None:
        try:
            async with asyncio.timeout(HEARTBEAT_INTERVAL_S):
                entry = await self._queue.get()
        except TimeoutError:
            await session.take_leases(0)
        else:
            await session.submit_sample(self._log, *entry)

    async def _upload_slowly(self) -> None:
        connector = _ExposedConnector(ssl=self._log.context.ssl_context)
        link = WebSocketLink(connector=connector)

        async def trickle_frame(_session: RawSession) -> None:
            if not self._misbehavior.decide_to(AdversaryKind.SLOW_UPLOAD):
                await asyncio.sleep(self._request_interval_s)
                return
            connector.write_bytes(_SLOW_FRAME_HEADER)
            for _ in range(_SLOW_FRAME_BYTES // SLOW_UPLOAD_BYTES_PER_S):
                await asyncio.sleep(1)
                connector.write_bytes(bytes(SLOW_UPLOAD_BYTES_PER_S))

        try:
            await self._repeat_in_session(link, trickle_frame)
        finally:
            await link.close()
