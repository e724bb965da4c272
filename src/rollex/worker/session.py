"""Keeps the worker's session attached through whichever gateway answers."""

import asyncio
import contextlib
import itertools
import math
import random
import secrets
import time
from collections.abc import Awaitable, Callable
from importlib import metadata

from msgspec import msgpack
from nacl.signing import SigningKey

from rollex.protocol.errors import Reason, UnavailableError, UpgradeRequiredError
from rollex.protocol.invites import InviteCode
from rollex.protocol.messages import (
    HELD_OUT_CAPABILITY,
    TOOLS_CAPABILITY,
    GatewayList,
    GatewayMessage,
    Goodbye,
    Grant,
    Hello,
    Refusal,
    Welcome,
)
from rollex.protocol.records import RunDescription
from rollex.protocol.signing import sign_challenge
from rollex.worker.channel import Channel, receive_message
from rollex.worker.events import Observer
from rollex.worker.gateway_policy import GatewayPolicy
from rollex.worker.handover import Handover
from rollex.worker.handshake import Handshake, connect_gateway, convert_refusal, expect_message
from rollex.worker.link import Link, RetryAfterError
from rollex.worker.options import WorkerOptions
from rollex.worker.participant import Participant
from rollex.worker.policy_file import RequestToken
from rollex.worker.submitter import draw_retry_after
from rollex.worker.trust import OperatorTrust

# A challenge that is older than this, after slow preparation, is replaced by a new connection's.
MAX_CHALLENGE_AGE_S = 1.0
WELCOME_TIMEOUT_S = 2.0
TOKEN_TIMEOUT_S = 20.0
GOODBYE_TIMEOUT_S = 2.0
_RELEASE = metadata.version("rollex")


class _RedirectedError(Exception):
    """The worker belongs to another cell, whose gateways are now the ranked ones."""


class Session:
    """`join_run` prepares the worker for the run that a gateway describes, at most once."""

    def __init__(
        self,
        invite: InviteCode,
        trust: OperatorTrust,
        key: SigningKey,
        options: WorkerOptions,
        link: Link,
        observer: Observer,
        join_run: Callable[[RunDescription, RequestToken], Awaitable[Participant]],
    ) -> None:
        self._invite = invite
        self._trust = trust
        self._key = key
        self._options = options
        self._link = link
        self._observer = observer
        self._join_run = join_run
        self._session_id = 1 + secrets.randbelow(2**63 - 1)
        self._connection_indexes = itertools.count()
        self._policy = GatewayPolicy(invite.gateway_urls, random.SystemRandom())
        self._timeouts = self._policy.timeouts
        self._handover = Handover(self._policy, self)
        self._next_handshake: Handshake | None = None
        self._participant: Participant | None = None
        self._channel: Channel | None = None
        self._hello_sent_at = math.inf
        self._round_trip_s = 0.0
        self._is_ledger_reachable = True
        self._is_ending = False
        self._ended = asyncio.Event()

    async def run(self) -> None:
        """Reconnect until `send_goodbye`. Raise only errors that a retry cannot fix."""
        try:
            while not self._is_ending:
                handshake, self._next_handshake = self._next_handshake, None
                gateway_url = self._policy.ranking.current_url
                if handshake is not None and handshake.gateway_url != gateway_url:
                    await handshake.connection.close()
                    continue
                try:
                    await self._use_gateway(handshake or await self.connect_gateway(gateway_url))
                except (UnavailableError, TimeoutError) as error:
                    if not self._is_ending:
                        await self._handle_disconnect(gateway_url, error)
        finally:
            if self._next_handshake is not None:
                await self._next_handshake.connection.close()
        self._ended.set()

    async def send_goodbye(self) -> None:
        """End the session if it is attached, and wait briefly for the gateway to confirm."""
        self._is_ending = True
        if self._channel is not None:
            self._channel.send(Goodbye())
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self._ended.wait(), GOODBYE_TIMEOUT_S)

    async def connect_gateway(self, gateway_url: str) -> Handshake:
        timeout_s = self._timeouts.get_connect_timeout(time.monotonic())
        return await connect_gateway(self._link, gateway_url, self._trust, timeout_s)

    def is_downloading(self) -> bool:
        return self._participant is not None and self._participant.is_downloading

    def find_oldest_request_time(self) -> float:
        if self._channel is None or self._participant is None:
            return self._hello_sent_at
        return self._participant.find_oldest_request_time()

    def handle_silence(self, silence_s: float, unconfirmed_bytes: int) -> None:
        transfer_s = self._estimate_transfer_s(unconfirmed_bytes)
        self._policy.handle_silence(time.monotonic(), silence_s, transfer_s)
        self._handover.run_actions()

    def get_ping_factor(self) -> float:
        return self._timeouts.get_ping_factor(time.monotonic())

    def record_ping_time(self, round_trip_s: float, unconfirmed_bytes: int) -> None:
        transfer_s = self._estimate_transfer_s(unconfirmed_bytes)
        self._timeouts.record_pong_delay(time.monotonic(), round_trip_s - transfer_s)
        self._policy.handle_pong(round_trip_s - transfer_s + self._round_trip_s)

    def handle_pong(self, channel: Channel) -> None:
        self._report_reachability(channel.outage_started_at is None)
        if self._channel is None or self._participant is None:
            timeout_s = WELCOME_TIMEOUT_S * self._timeouts.get_factor(time.monotonic())
            if channel.is_overdue(self._hello_sent_at, timeout_s):
                raise TimeoutError
        elif channel.outage_started_at is None:
            self._participant.resend_overdue(channel, self.get_ping_factor())

    def _estimate_transfer_s(self, unconfirmed_bytes: int) -> float:
        """Return the time that a ping and its pong may spend on the link."""
        revealed_bytes = self._participant.get_revealed_bytes() if self._participant else 0
        upload_s = min(unconfirmed_bytes, revealed_bytes) / self._options.min_upload_bytes_per_s
        return self._round_trip_s + upload_s

    async def _handle_disconnect(self, gateway_url: str, error: Exception) -> None:
        is_timeout = isinstance(error, TimeoutError)
        retry_after_s = error.retry_after_s if isinstance(error, RetryAfterError) else None
        reconnection = self._policy.handle_disconnect(
            time.monotonic(), is_timeout=is_timeout, retry_after_s=draw_retry_after(retry_after_s)
        )
        if reconnection is None:
            return
        min_delay_s, max_delay_s = reconnection
        detail = "the gateway does not answer" if is_timeout else str(error)
        self._observer.on_disconnected(gateway_url, detail, min_delay_s)
        await asyncio.sleep(min_delay_s)
        if self._participant is not None and max_delay_s > min_delay_s:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(max_delay_s - min_delay_s):
                    await self._participant.wait_until_gateway_needed()

    async def _use_gateway(self, handshake: Handshake) -> None:
        challenged_at, self._round_trip_s = time.monotonic(), handshake.round_trip_s

        async def request_token() -> tuple[str, str]:
            nonlocal challenged_at
            challenged_at = -math.inf
            return handshake.gateway_url, await self._request_token(handshake)

        try:
            participant = self._participant = await self._join_run(handshake.run, request_token)
            if time.monotonic() - challenged_at > MAX_CHALLENGE_AGE_S:
                return
            async with asyncio.timeout(None) as deadline:
                channel = Channel(handshake.connection, self, deadline)
                try:
                    self._hello_sent_at = time.monotonic()
                    channel.send(self._build_hello(participant, handshake))
                    self._handover.attach_channel(channel)
                    await self._serve_channel(handshake.gateway_url, channel, participant)
                finally:
                    self._channel = None
                    self._next_handshake = self._handover.detach_channel()
                    participant.detach_channel()
                    channel.stop_watchdog()
        except _RedirectedError:
            return
        finally:
            await handshake.connection.close()

    async def _request_token(self, handshake: Handshake) -> str:
        handshake.connection.send(msgpack.encode(self._build_hello(None, handshake)))
        async with asyncio.timeout(TOKEN_TIMEOUT_S):
            reply = await receive_message(handshake.connection)
        return self._expect_welcome(reply).download_token

    def _expect_welcome(self, reply: GatewayMessage) -> Welcome:
        if isinstance(reply, Refusal) and self._policy.handle_redirection(reply.gateway_urls):
            raise _RedirectedError
        return expect_message(reply, Welcome)

    def _build_hello(self, participant: Participant | None, handshake: Handshake) -> Hello:
        """With no `participant`, it asks only for a download token."""
        tools = [TOOLS_CAPABILITY] if participant and participant.can_run_tools else []
        return Hello(
            public_key=bytes(self._key.verify_key),
            signature=sign_challenge(self._key, handshake.run.run_id, handshake.nonce),
            session_id=self._session_id,
            invite_token=self._invite.token,
            name=self._options.name,
            fingerprint=participant.fingerprint if participant else b"",
            slot_count=participant.slot_count if participant else 1,
            held_sample_ids=participant.list_held_sample_ids() if participant else [],
            release=_RELEASE,
            connection_index=next(self._connection_indexes),
            capabilities=[HELD_OUT_CAPABILITY, *tools],
        )

    async def _serve_channel(
        self, gateway_url: str, channel: Channel, participant: Participant
    ) -> None:
        welcome = self._expect_welcome(await channel.receive())
        self._channel = channel
        self._observer.on_connected(gateway_url, welcome)
        participant.attach_channel(gateway_url, channel, welcome)
        while True:
            message = await channel.receive()
            if isinstance(message, Grant):
                self._policy.handle_grant(time.monotonic())
                channel.end_outage()
                self._report_reachability(True)
            elif isinstance(message, GatewayList):
                self._policy.handle_gateway_list(time.monotonic(), message.urls)
                self._handover.run_actions()
            try:
                participant.handle_message(message)
            except UpgradeRequiredError:
                participant.stop_leases()
                await self._end_session(channel)
                raise
            if isinstance(message, Refusal) and (
                message.sample_id is None or message.reason is Reason.BANNED
            ):
                raise convert_refusal(message)

    async def _end_session(self, channel: Channel) -> None:
        """Return the leases from within `_serve_channel`. The gateway then closes the channel."""
        channel.send(Goodbye())
        with contextlib.suppress(TimeoutError, UnavailableError):
            async with asyncio.timeout(GOODBYE_TIMEOUT_S):
                while True:
                    await channel.receive()

    def _report_reachability(self, is_reachable: bool) -> None:
        if not (is_reachable and self._is_ledger_reachable):
            self._policy.handle_reachability(time.monotonic(), is_reachable)
            self._handover.run_actions()
        if is_reachable != self._is_ledger_reachable:
            self._is_ledger_reachable = is_reachable
            self._observer.on_ledger_reachability(is_reachable)
