"""The worker protocol without the shipped worker, for adversaries."""

import asyncio
import contextlib
import secrets
from collections.abc import AsyncIterator, Sequence
from typing import TypeVar

import msgspec
from nacl.signing import SigningKey, VerifyKey

from rollex.bench.fleet.calls import MachineLog, Provenance
from rollex.protocol import messages
from rollex.protocol.errors import RefusedError, UnavailableError
from rollex.protocol.invites import InviteCode
from rollex.protocol.limits import MAX_LEASES_PER_SESSION
from rollex.protocol.manifests import Manifest
from rollex.protocol.records import RunDescription
from rollex.protocol.samples import Lease
from rollex.protocol.signing import open_document, sign_challenge
from rollex.worker.channel import receive_message
from rollex.worker.disk import MemoryDisk
from rollex.worker.handshake import connect_gateway
from rollex.worker.link import Connection, Link
from rollex.worker.submission import Submission
from rollex.worker.trust import OperatorTrust

M = TypeVar("M")

SESSION_ERRORS = (RefusedError, UnavailableError, TimeoutError)
_REPLY_TIMEOUT_S = 10.0


class RawSession:
    """An attached connection that follows the newest manifest."""

    def __init__(self, connection: Connection, operator_key: bytes, run_id: bytes) -> None:
        self.connection = connection
        self.manifest = Manifest(run_id, 0, 0, bytes(32), [])
        self.weights_hashes: dict[int, bytes] = {}
        self._last_sample_id = 0
        self._operator_key = VerifyKey(operator_key)

    def send(self, message: messages.Message) -> None:
        self.connection.send(msgspec.msgpack.encode(message))

    async def receive(self, reply_type: type[M]) -> M:
        """Return the next message of `reply_type`. A refusal raises `RefusedError`."""
        async with asyncio.timeout(_REPLY_TIMEOUT_S):
            while True:
                message = await receive_message(self.connection)
                if isinstance(message, messages.Refusal):
                    raise RefusedError(message.reason, message.detail, message.gateway_urls)
                if isinstance(message, messages.Announcement):
                    self.manifest = open_document(self._operator_key, message.manifest, Manifest)
                    self.weights_hashes[self.manifest.version] = self.manifest.weights_hash
                if isinstance(message, reply_type):
                    return message

    async def take_leases(self, count: int) -> list[Lease]:
        self.send(messages.Demand(self.manifest.version, count, self._last_sample_id))
        leases = (await self.receive(messages.Grant)).leases
        self._last_sample_id = max([self._last_sample_id, *(lease.sample_id for lease in leases)])
        return leases

    async def submit_sample(
        self, log: MachineLog, submission: Submission, provenance: Provenance
    ) -> None:
        # The worker may still be submitting the same sample, and then it removes the entry.
        is_shared = submission.salt in log.submissions
        try:
            with contextlib.suppress(RefusedError):
                log.add_submission(submission, provenance)
                self.send(submission.commit)
                await self.receive(messages.Committed)
                self.send(
                    messages.Reveal(submission.sample_id, submission.salt, submission.payload)
                )
                await self.receive(messages.Acknowledged)
        finally:
            if not is_shared:
                log.remove_submission(submission)


def create_session_id() -> int:
    return 1 + secrets.randbelow(2**63 - 1)


@contextlib.asynccontextmanager
async def open_gateway(
    link: Link, gateway_url: str, invite: InviteCode, timeout_s: float
) -> AsyncIterator[tuple[Connection, bytes, RunDescription]]:
    """Connect, and yield the connection, its nonce and the run that the operator signed."""
    trust = OperatorTrust(invite, MemoryDisk())
    handshake = await connect_gateway(link, gateway_url, trust, timeout_s)
    try:
        yield handshake.connection, handshake.nonce, handshake.run
    finally:
        await handshake.connection.close()


@contextlib.asynccontextmanager
async def open_session(
    link: Link, invite: InviteCode, key: SigningKey, session_id: int, held_ids: Sequence[int] = ()
) -> AsyncIterator[RawSession]:
    """Attach through any gateway, with the largest slot count that the protocol allows."""
    url = secrets.choice(invite.gateway_urls)
    async with open_gateway(link, url, invite, _REPLY_TIMEOUT_S) as (connection, nonce, run):
        session = RawSession(connection, invite.operator_key, run.run_id)
        hello = messages.Hello(
            public_key=bytes(key.verify_key),
            signature=sign_challenge(key, run.run_id, nonce),
            session_id=session_id,
            invite_token=invite.token,
            name="",
            fingerprint=run.fingerprint,
            slot_count=MAX_LEASES_PER_SESSION,
            held_sample_ids=list(held_ids),
        )
        session.send(hello)
        try:
            await session.receive(messages.Announcement)
        except RefusedError as refusal:
            if not refusal.gateway_urls:
                raise
            invite = msgspec.structs.replace(invite, gateway_urls=refusal.gateway_urls)
        else:
            yield session
            return
    async with open_session(link, invite, key, session_id, held_ids) as session:
        yield session
