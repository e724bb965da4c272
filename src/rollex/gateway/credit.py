"""Tells each connected worker of its account's credit, every few minutes."""

import contextlib
import random
import time
from dataclasses import dataclass

from rollex.gateway.channel import Channel
from rollex.ledger.client.replicas import LedgerClient
from rollex.protocol.errors import RollexError
from rollex.protocol.limits import SESSION_TIMEOUT_S
from rollex.protocol.messages import Welcome
from rollex.protocol.queries import MAX_CREDITS_PER_QUERY, AreInvitesIgnored, GetCredits
from rollex.transport.batcher import Batcher

# By then the session of a crashed predecessor has ended, so any other one belongs to a clone.
FIRST_REPORT_DELAY_S = SESSION_TIMEOUT_S + 5
REPORT_INTERVAL_S = 200.0
# Each query costs every replica a round of heartbeats (journal/gateway-cpu.md).
QUERY_INTERVAL_S = 2.0
_QUERY_TIMEOUT_S = 5.0


@dataclass(slots=True)
class CreditRecipient:
    channel: Channel
    welcome: Welcome
    invite_id: bytes
    is_invite_ignored: bool | None = None
    due_at: float = 0.0

    def __post_init__(self) -> None:
        self.schedule_report(FIRST_REPORT_DELAY_S)

    def schedule_report(self, min_delay_s: float) -> None:
        self.due_at = time.monotonic() + min_delay_s * random.uniform(1, 2)


class CreditReporter:
    """Keep `run` running. A report whose query fails is skipped."""

    def __init__(self, cell: LedgerClient, root: LedgerClient) -> None:
        self._cell, self._root = cell, root
        self._recipients = Batcher(self._send_reports, MAX_CREDITS_PER_QUERY, QUERY_INTERVAL_S)

    async def run(self) -> None:
        await self._recipients.run()

    def queue_report(self, recipient: CreditRecipient) -> None:
        recipient.schedule_report(REPORT_INTERVAL_S)
        self._recipients.add_item(recipient)

    async def _send_reports(self, recipients: list[CreditRecipient]) -> None:
        if unchecked := [each for each in recipients if each.is_invite_ignored is None]:
            query = AreInvitesIgnored(
                [(each.invite_id, each.welcome.account) for each in unchecked]
            )
            with contextlib.suppress(RollexError):
                flags = await self._root.query(query, timeout_s=_QUERY_TIMEOUT_S)
                for recipient, is_ignored in zip(unchecked, flags, strict=True):
                    recipient.is_invite_ignored = is_ignored
        with contextlib.suppress(RollexError):
            worker_ids = [each.welcome.worker_id for each in recipients]
            credits = await self._cell.query(GetCredits(worker_ids), timeout_s=_QUERY_TIMEOUT_S)
            for recipient, credit in zip(recipients, credits, strict=True):
                if credit is not None:
                    credit.is_invite_ignored = bool(recipient.is_invite_ignored)
                    recipient.channel.send_message(credit)
