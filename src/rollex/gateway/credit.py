"""Tells a connected worker of its account's credit, every few minutes."""

import contextlib
import random
import time

from rollex.gateway.channel import Channel
from rollex.gateway.context import GatewayContext
from rollex.protocol.errors import RollexError
from rollex.protocol.limits import SESSION_TIMEOUT_S
from rollex.protocol.messages import Welcome
from rollex.protocol.queries import GetCredit, IsInviteIgnored

# By then the session of a crashed predecessor has ended, so any other one belongs to a clone.
FIRST_REPORT_DELAY_S = SESSION_TIMEOUT_S + 5
REPORT_INTERVAL_S = 200.0
_QUERY_TIMEOUT_S = 5.0


class CreditReporter:
    def __init__(
        self, context: GatewayContext, channel: Channel, welcome: Welcome, invite_id: bytes
    ) -> None:
        self._context = context
        self._channel = channel
        self._credit_query = GetCredit(welcome.worker_id)
        self._invite_query = IsInviteIgnored(invite_id, welcome.account)
        self._is_invite_ignored: bool | None = None
        self._schedule_report(FIRST_REPORT_DELAY_S)

    def report_if_due(self) -> None:
        if time.monotonic() >= self._due_at and self._context.intake.is_ledger_reachable:
            self._schedule_report(REPORT_INTERVAL_S)
            self._context.tasks.create_task(self._send_report())

    def _schedule_report(self, min_delay_s: float) -> None:
        self._due_at = time.monotonic() + min_delay_s * random.uniform(1, 2)

    async def _send_report(self) -> None:
        cell, root = self._context.ledger, self._context.host_cell.ledger
        if self._is_invite_ignored is None:
            with contextlib.suppress(RollexError):
                self._is_invite_ignored = await root.query(
                    self._invite_query, timeout_s=_QUERY_TIMEOUT_S
                )
        with contextlib.suppress(RollexError):
            credit = await cell.query(self._credit_query, timeout_s=_QUERY_TIMEOUT_S)
            credit.is_invite_ignored = bool(self._is_invite_ignored)
            self._channel.send_message(credit)
