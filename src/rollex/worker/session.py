"""Keeps the worker's session attached through whichever gateway answers."""

import asyncio
import contextlib
import math
import secrets
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from typing import TypeVar

from nacl.signing import SigningKey, VerifyKey

from rollex.protocol.errors import Reason, RefusedError, UnavailableError
from rollex.protocol.invites import InviteCode
from rollex.protocol.messages import (
    Challenge,
    GatewayMessage,
    Goodbye,
    Grant,
    Hello,
    Refusal,
    Welcome,
)
from rollex.protocol.records import RunDescription
from rollex.protocol.signing import open_document, sign_challenge
from rollex.transport.backoff import Backoff
from rollex.worker.channel import Channel, receive_message
from rollex.worker.events import Observer
from rollex.worker.gateways import GatewayRotation
from rollex.worker.link import Connection, Link, RetryAfterError
from rollex.worker.options import WorkerOptions
from rollex.worker.participant import Participant

T = TypeVar("T")

# A challenge that is older than this, after slow preparation, is replaced by a new connection's.
MAX_CHALLENGE_AGE_S = 1.0
WELCOME_TIMEOUT_S = 2.0
GOODBYE_TIMEOUT_S = 2.0
# A gateway without a ledger may be the only one that is cut off. The worker tries another one
# before its session can time out, then ever less often.
FIRST_OUTAGE_MOVE_DELAY_S = 16.0
MAX_OUTAGE_MOVE_DELAY_S = 240.0

_FATAL_REASONS = frozenset(
    {Reason.BANNED, Reason.INVALID_INVITE, Reason.SELF_TEST_FAILED, Reason.UNSUPPORTED_FORMAT}
)


class Session:
    """`join_run` prepares the worker for the run that a gateway describes, at most once."""

    def __init__(
        self,
        invite: InviteCode,
        key: SigningKey,
        options: WorkerOptions,
        link: Link,
        observer: Observer,
        join_run: Callable[[RunDescription], Awaitable[Participant]],
    ) -> None:
        self._invite = invite
        self._key = key
        self._options = options
        self._link = link
        self._observer = observer
        self._join_run = join_run
        self._session_id = 1 + secrets.randbelow(2**63 - 1)
        self._gateways = GatewayRotation(invite.gateway_urls)
        self._participant: Participant | None = None
        self._channel: Channel | None = None
        self._hello_sent_at = math.inf
        self._round_trip_s = 0.0
        self._is_ledger_reachable = True
        self._outage_backoff = Backoff(FIRST_OUTAGE_MOVE_DELAY_S, MAX_OUTAGE_MOVE_DELAY_S)
        self._outage_move_delay_s = 0.0
        self._is_ending = False
        self._ended = asyncio.Event()

    async def run(self) -> None:
        """Reconnect until `send_goodbye`. Raise only what no retry can mend."""
        while not self._is_ending:
            gateway_url = self._gateways.current_url
            try:
                await self._use_gateway(gateway_url)
            except (UnavailableError, TimeoutError) as error:
                if not self._is_ending:
                    await self._back_off(gateway_url, error)
        self._ended.set()

    async def send_goodbye(self) -> None:
        """End the session if it is attached, and wait briefly for the gateway to confirm."""
        self._is_ending = True
        if self._channel is not None:
            self._channel.send(Goodbye())
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self._ended.wait(), GOODBYE_TIMEOUT_S)

    def find_oldest_request_time(self) -> float:
        if self._channel is None or self._participant is None:
            return self._hello_sent_at
        return self._participant.find_oldest_request_time()

    def get_silence_timeout(self, unconfirmed_bytes: int) -> float:
        revealed_bytes = self._participant.get_revealed_bytes() if self._participant else 0
        upload_s = min(unconfirmed_bytes, revealed_bytes) / self._options.min_upload_bytes_per_s
        return self._gateways.get_silence_timeout(self._round_trip_s + upload_s)

    def handle_pong(self, channel: Channel) -> None:
        self._report_reachability(channel.outage_started_at is None)
        if channel.outage_started_at is not None:
            outage_s = time.monotonic() - channel.outage_started_at
            if self._gateways.has_alternative and outage_s > self._outage_move_delay_s:
                self._outage_move_delay_s = self._outage_backoff.draw_delay()
                raise UnavailableError(f"the gateway has had no ledger for {outage_s:.0f} s")
        elif self._channel is not None and self._participant is not None:
            self._participant.resend_overdue(channel)
        elif channel.is_overdue(
            self._hello_sent_at, WELCOME_TIMEOUT_S * self._gateways.get_timeout_factor()
        ):
            raise TimeoutError

    async def _back_off(self, gateway_url: str, error: Exception) -> None:
        is_timeout = isinstance(error, TimeoutError)
        retry_after_s = error.retry_after_s if isinstance(error, RetryAfterError) else None
        delay_s = self._gateways.record_failure(is_timeout=is_timeout, retry_after_s=retry_after_s)
        detail = "the gateway does not answer" if is_timeout else str(error)
        self._observer.on_disconnected(gateway_url, detail, delay_s)
        await asyncio.sleep(delay_s)

    async def _use_gateway(self, gateway_url: str) -> None:
        started_at = time.monotonic()
        async with open_gateway(
            self._link, gateway_url, self._invite, self._gateways.get_connect_timeout()
        ) as (connection, nonce, description):
            challenged_at = time.monotonic()
            # TCP and the upgrade take two round trips at least.
            self._round_trip_s = (challenged_at - started_at) / 2
            participant = self._participant = await self._join_run(description)
            if time.monotonic() - challenged_at > MAX_CHALLENGE_AGE_S:
                return
            async with asyncio.timeout(None) as deadline:
                channel = Channel(connection, self, deadline)
                try:
                    self._hello_sent_at = time.monotonic()
                    channel.send(self._build_hello(participant, description.run_id, nonce))
                    await self._serve_channel(gateway_url, channel, participant)
                finally:
                    self._channel = None
                    participant.detach_channel()
                    channel.stop_watchdog()

    def _build_hello(self, participant: Participant, run_id: bytes, nonce: bytes) -> Hello:
        return Hello(
            public_key=bytes(self._key.verify_key),
            signature=sign_challenge(self._key, run_id, nonce),
            session_id=self._session_id,
            invite_token=self._invite.token,
            name=self._options.name,
            fingerprint=participant.fingerprint,
            slot_count=participant.slot_count,
            held_sample_ids=participant.list_held_sample_ids(),
        )

    async def _serve_channel(
        self, gateway_url: str, channel: Channel, participant: Participant
    ) -> None:
        welcome = _expect_message(await channel.receive(), Welcome)
        self._channel = channel
        self._observer.on_connected(gateway_url, welcome)
        participant.attach_channel(gateway_url, channel, welcome)
        while True:
            message = await channel.receive()
            if isinstance(message, Grant):
                self._gateways.record_success()
                channel.end_outage()
                self._report_reachability(True)
            participant.handle_message(message)
            if isinstance(message, Refusal) and (
                message.sample_id is None or message.reason is Reason.BANNED
            ):
                raise _convert_refusal(message)

    def _report_reachability(self, is_reachable: bool) -> None:
        if is_reachable != self._is_ledger_reachable:
            self._is_ledger_reachable = is_reachable
            self._outage_backoff.reset()
            self._outage_move_delay_s = self._outage_backoff.draw_delay()
            self._observer.on_ledger_reachability(is_reachable)


@contextlib.asynccontextmanager
async def open_gateway(
    link: Link, gateway_url: str, invite: InviteCode, timeout_s: float
) -> AsyncIterator[tuple[Connection, bytes, RunDescription]]:
    """Connect, and yield the connection, its nonce and the run that the operator signed."""
    async with contextlib.AsyncExitStack() as stack:
        async with asyncio.timeout(timeout_s):
            connection = await link.connect(gateway_url)
            stack.push_async_callback(connection.close)
            challenge = _expect_message(await receive_message(connection), Challenge)
        try:
            run = open_document(VerifyKey(invite.operator_key), challenge.run, RunDescription)
        except RefusedError as error:
            raise UnavailableError(
                f"the gateway belongs to another operator than the invite: {error.detail}"
            ) from error
        yield connection, challenge.nonce, run


def _expect_message(message: GatewayMessage, message_type: type[T]) -> T:
    if isinstance(message, message_type):
        return message
    if isinstance(message, Refusal):
        raise _convert_refusal(message)
    raise UnavailableError(f"received {type(message).__name__}; expected {message_type.__name__}")


def _convert_refusal(refusal: Refusal) -> Exception:
    if refusal.reason in _FATAL_REASONS:
        return RefusedError(refusal.reason, refusal.detail)
    return RetryAfterError(f"{refusal.reason}: {refusal.detail}", refusal.retry_after_s)
