"""The worker protocol on one connection: the handshake, then the dispatch of messages."""

import asyncio
import contextlib
import secrets
from functools import partial

from nacl.signing import VerifyKey

from rollex.gateway.budgets import SAMPLE_IDS_PER_UNIT
from rollex.gateway.channel import Channel
from rollex.gateway.context import GatewayContext, send_refusal
from rollex.gateway.credit import CreditRecipient
from rollex.gateway.demands import DemandTracker
from rollex.gateway.submissions import SubmissionHandler
from rollex.protocol.blobs import compute_digest
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.messages import (
    HELD_OUT_CAPABILITY,
    TOOLS_CAPABILITY,
    Challenge,
    Commit,
    Demand,
    Goodbye,
    Hello,
    Ping,
    Pong,
    Refusal,
    Release,
    Reveal,
    Welcome,
    WorkerMessage,
)
from rollex.protocol.operations import (
    AttachSession,
    DetachSession,
    Operation,
    OperationResult,
    ReleaseLeases,
)
from rollex.protocol.queries import Applicant
from rollex.protocol.signing import verify_challenge
from rollex.weights.swarm.member import Member


async def authenticate_worker(context: GatewayContext, channel: Channel) -> Hello | None:
    """Return the worker's proven `Hello`, or None if it disconnects."""
    nonce = secrets.token_bytes(16)
    channel.send_message(Challenge(nonce, context.signed_run))
    hello = await _answer_pings(context, channel)
    if hello is None:
        return None
    if not isinstance(hello, Hello):
        raise RefusedError(Reason.UNAUTHENTICATED, "the first message must be hello")
    verify_challenge(VerifyKey(hello.public_key), context.run.run_id, nonce, hello.signature)
    if hello.fingerprint != context.run.fingerprint and not is_token_request(context, hello):
        raise RefusedError(
            Reason.SELF_TEST_FAILED,
            f"this machine computes fingerprint {hello.fingerprint.hex()}, not "
            f"{context.run.fingerprint.hex()}, so its samples would not verify; it is not banned",
        )
    return hello


def is_token_request(context: GatewayContext, hello: Hello) -> bool:
    """Without the policy's file, a worker cannot compute its fingerprint."""
    return context.run.policy_file is not None and not hello.fingerprint


async def attach_worker(
    context: GatewayContext, channel: Channel, hello: Hello, source: bytes
) -> Welcome:
    operation = AttachSession(
        hello.public_key,
        hello.session_id,
        compute_digest(hello.invite_token),
        hello.name,
        hello.slot_count,
        hello.held_sample_ids,
        hello.connection_index,
        source,
        release=hello.release,
        lacks_tools=bool(context.run.tools) and TOOLS_CAPABILITY not in hello.capabilities,
        keeps_held_out_leases=HELD_OUT_CAPABILITY in hello.capabilities,
    )
    pings = asyncio.create_task(_accept_only_pings(context, channel))
    try:
        applicant = Applicant(hello.public_key, operation.invite_id, source)
        await context.screening.check_applicant(applicant)
        budget = channel.budget = context.budgets.setdefault(hello.public_key, channel.budget)
        await budget.wait_for_refill()
        if channel.is_closed:
            raise RefusedError(Reason.UNAVAILABLE, "the connection is closed")
        budget.spend_units(1 + len(hello.held_sample_ids) / SAMPLE_IDS_PER_UNIT)
        welcome = await _apply_operation(context, operation)
    finally:
        pings.cancel()
        await asyncio.wait([pings])
    if not isinstance(welcome, Welcome):
        raise TypeError(f"the ledger answered AttachSession with {welcome}")
    budget.add_lease_units({*hello.held_sample_ids} - {*welcome.lost_sample_ids})
    welcome.download_token = context.create_download_token(welcome.worker_id)
    channel.remove_read_limit()
    channel.send_message(welcome)
    return welcome


async def serve_worker(
    context: GatewayContext, channel: Channel, hello: Hello, welcome: Welcome, member: Member
) -> None:
    """Handle messages until the connection closes. The session outlives the connection."""
    intake, worker_id, session_id = context.intake, welcome.worker_id, hello.session_id
    refuse = partial(send_refusal, channel)
    demands = DemandTracker(
        worker_id, session_id, channel, context.session_updater, context.waiting_lists, refuse
    )

    def count_delivery(token_count: int) -> None:
        member.token_count += token_count
        demands.record_delivery(token_count)
        demands.retry_if_throttled()

    submissions = SubmissionHandler(
        context, channel, worker_id, VerifyKey(hello.public_key), count_delivery
    )
    recipient = CreditRecipient(channel, welcome, compute_digest(hello.invite_token))
    channel.send_frame(context.announcement)

    def handle_message(message: WorkerMessage) -> bool:
        """Return whether the worker has said goodbye."""
        match message:
            case Commit() | Reveal():
                submissions.handle_request(message)
            case Demand():
                demands.update_demand(message)
                if channel.last_received_at >= recipient.due_at and intake.is_ledger_reachable:
                    context.credit_reporter.queue_report(recipient)
            case Ping():
                channel.send_message(Pong(intake.is_ledger_reachable))
            case Release():
                channel.budget.spend_units(len(message.sample_ids) / SAMPLE_IDS_PER_UNIT)
                intake.check_capacity()
                release = ReleaseLeases(worker_id, session_id, message)
                intake.submit_operation(release, lambda _: demands.retry_if_throttled())
            case Goodbye():
                return True
            case Hello():
                raise RefusedError(Reason.MALFORMED, "hello was sent twice")
            case _:
                context.tracker.handle_request(member, message)
        return False

    try:
        if await channel.dispatch_messages(handle_message):
            await _apply_operation(context, DetachSession(worker_id, session_id))
    finally:
        demands.close()


async def _answer_pings(context: GatewayContext, channel: Channel) -> WorkerMessage | None:
    """Return the next message that is not a ping."""
    while isinstance(message := await channel.receive_message(), Ping):
        channel.send_message(Pong(context.intake.is_ledger_reachable))
    return message


async def _accept_only_pings(context: GatewayContext, channel: Channel) -> None:
    """During a ledger outage, an unanswered ping would send the worker to the next gateway."""
    with contextlib.suppress(RefusedError):
        await _answer_pings(context, channel)
    channel.close()


async def _apply_operation(context: GatewayContext, operation: Operation) -> OperationResult:
    context.intake.check_capacity()
    future: asyncio.Future[OperationResult] = asyncio.get_running_loop().create_future()
    context.intake.submit_operation(operation, future.set_result)
    # The callback must still find the future pending if this connection is cancelled.
    result = await asyncio.shield(future)
    if isinstance(result, Refusal):
        raise RefusedError(result.reason, result.detail, result.gateway_urls)
    return result
