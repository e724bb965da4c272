"""Opens a connection to a gateway, up to its authenticated challenge."""

import asyncio
import contextlib
import time
from typing import NamedTuple, TypeVar

import msgspec

from rollex.protocol.decoding import decode_message
from rollex.protocol.errors import Reason, RefusedError, UnavailableError
from rollex.protocol.messages import Challenge, GatewayMessage, Refusal, decode_gateway_message
from rollex.protocol.records import RunDescription, RunHeader
from rollex.protocol.run import get_release
from rollex.worker.channel import receive_message
from rollex.worker.link import Connection, Link, RetryAfterError, UntrustedCertificateError
from rollex.worker.trust import OperatorTrust
from rollex.worker.upgrades import check_release, create_upgrade_error

T = TypeVar("T")

_FATAL_REASONS = frozenset({Reason.BANNED, Reason.INVALID_INVITE})
_MAX_QUOTED_LENGTH = 1000
_run_decoder = msgspec.msgpack.Decoder(RunDescription)


class Handshake(NamedTuple):
    """A connection whose gateway awaits `Hello`, and the run that the operator signed."""

    gateway_url: str
    connection: Connection
    nonce: bytes
    run: RunDescription
    round_trip_s: float


async def connect_gateway(
    link: Link, gateway_url: str, trust: OperatorTrust, timeout_s: float
) -> Handshake:
    """The caller must close the returned connection."""
    started_at = time.monotonic()
    async with contextlib.AsyncExitStack() as on_error:
        async with asyncio.timeout(timeout_s):
            connection = await _open_connection(link, gateway_url, trust)
            on_error.push_async_callback(connection.close)
            challenge = expect_message(await receive_message(connection), Challenge)
        try:
            header = trust.open_document(challenge.run, RunHeader)
        except RefusedError as error:
            raise UnavailableError(
                f"the gateway belongs to another operator than the invite: {error.detail}"
            ) from error
        run = _decode_run(header, challenge.run.body)
        on_error.pop_all()
    # TCP and the upgrade take two round trips at least.
    round_trip_s = (time.monotonic() - started_at) / 2
    return Handshake(gateway_url, connection, challenge.nonce, run, round_trip_s)


def expect_message(message: GatewayMessage, message_type: type[T]) -> T:
    if isinstance(message, message_type):
        return message
    if isinstance(message, Refusal):
        raise convert_refusal(message)
    raise UnavailableError(f"received {type(message).__name__}; expected {message_type.__name__}")


def convert_refusal(refusal: Refusal) -> Exception:
    """A gateway's text is unsigned, so it is never shown as advice on what to install."""
    if refusal.reason is Reason.UNSUPPORTED_FORMAT:
        return create_upgrade_error(f"the gateway refuses rollex {get_release()}", None)
    if refusal.reason is Reason.SELF_TEST_FAILED:
        detail = "the gateway refuses this machine's fingerprint; it is not banned"
        return RefusedError(refusal.reason, detail)
    if refusal.reason in _FATAL_REASONS:
        # As one quoted line, it can neither drive the terminal nor pass for an upgrade command.
        detail = refusal.detail[:_MAX_QUOTED_LENGTH]
        return RefusedError(refusal.reason, f"the gateway says {detail!r}")
    return RetryAfterError(f"{refusal.reason}: {refusal.detail}", refusal.retry_after_s)


def _decode_run(header: RunHeader, body: bytes) -> RunDescription:
    """The operator has signed `body`, so only a later release can have made it unreadable."""
    check_release(header.releases, header.min_release)
    try:
        return decode_message(_run_decoder, body)
    except RefusedError as error:
        problem = f"rollex {get_release()} cannot read this run's description ({error.detail})"
        raise create_upgrade_error(problem, header.releases) from None


async def _open_connection(link: Link, gateway_url: str, trust: OperatorTrust) -> Connection:
    """A worker that missed a rotation of the CA finds the new one in the signed challenge."""
    authorities = trust.list_authorities()
    try:
        return await link.connect(gateway_url)
    except UntrustedCertificateError as error:
        with contextlib.suppress(RefusedError):
            if isinstance(message := decode_gateway_message(error.first_frame), Challenge):
                trust.open_document(message.run, RunHeader)
        if trust.list_authorities() == authorities:
            raise
    return await link.connect(gateway_url)
