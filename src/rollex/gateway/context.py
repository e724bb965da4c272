"""What all connections of one gateway process share."""

import asyncio
from collections.abc import Callable
from dataclasses import dataclass, field

from rollex.gateway import metrics
from rollex.gateway.budgets import MessageBudget
from rollex.gateway.channel import Channel
from rollex.gateway.credit import CreditReporter
from rollex.gateway.demands import WaitingLists
from rollex.gateway.intake import IntakeQueue
from rollex.gateway.screening import Screening
from rollex.gateway.session_updates import SessionUpdater
from rollex.ledger.client.blobs import BlobClient
from rollex.ledger.client.cells import CellClients
from rollex.ledger.client.replicas import LedgerClient
from rollex.protocol.errors import Reason
from rollex.protocol.messages import Refusal
from rollex.protocol.records import RunDescription
from rollex.protocol.signing import SignedDocument
from rollex.weights.swarm.tracker import Tracker

_RETRY_AFTER_S = 1.0


@dataclass(slots=True)
class GatewayContext:
    ledger: LedgerClient
    blobs: BlobClient
    host_cell: CellClients
    intake: IntakeQueue
    session_updater: SessionUpdater
    screening: Screening
    waiting_lists: WaitingLists
    credit_reporter: CreditReporter
    tracker: Tracker
    create_download_token: Callable[[int], str]
    tasks: asyncio.TaskGroup
    run: RunDescription
    signed_run: SignedDocument
    # The encoded `Announcement` of the newest manifest.
    announcement: bytes = b""
    # That of the newest `RunView`.
    largest_max_tokens: int = 0
    fresh_versions: range = range(0)
    has_volunteer_checks: bool = False
    # By public key, for the workers that were recently connected.
    budgets: dict[bytes, MessageBudget] = field(default_factory=dict)


def send_refusal(channel: Channel, refusal: Refusal) -> None:
    """Send `refusal`. One that names no sample refuses the connection, and closes it."""
    metrics.REFUSALS.labels(refusal.reason.value).inc()
    if refusal.reason in (Reason.UNAVAILABLE, Reason.RATE_LIMITED):
        refusal.retry_after_s = refusal.retry_after_s or _RETRY_AFTER_S
    channel.send_message(refusal)
    if refusal.sample_id is None:
        channel.close()
