"""Collects the demands of all sessions into one operation for each command, and watches sessions.

The ledger keeps a session alive for as long as the process that watches it sends any operation.
The process reports each session whose heartbeats stop (journal/session-updates.md).
"""

import asyncio
import random
import secrets
import time
from collections import Counter
from collections.abc import Callable
from functools import partial
from typing import Protocol, TypeAlias

from rollex.gateway.intake import IntakeQueue
from rollex.protocol.limits import GATEWAY_RENEWAL_INTERVAL_S, MISSED_HEARTBEAT_S
from rollex.protocol.messages import WaitReason
from rollex.protocol.operations import (
    IntakeDelay,
    OperationResult,
    SessionUpdates,
    UpdateSessions,
)

# These end for one session at a time, so no waiting list can tell when.
OWN_WAIT_REASONS = frozenset(
    {WaitReason.THROTTLED, WaitReason.STANDBY, WaitReason.OLD_VERSION, WaitReason.NEEDS_TOOLS}
)

OnResult: TypeAlias = Callable[[SessionUpdates], None]

# All sessions that wait for the same of `OWN_WAIT_REASONS` together retry at about this rate,
# plus `_RETRIES_PER_SUCCESS` times the rate at which retries get a lease.
_RETRIES_PER_SECOND = 90
_RETRIES_PER_SUCCESS = 4
# An operation with this many demands and silences, or their reserved segments, takes no more.
_MAX_RECORDS_PER_OPERATION = 1024
# A process that was paused has not read the heartbeats that wait in its sockets.
_MAX_REPORTED_SILENCE_S = MISSED_HEARTBEAT_S + GATEWAY_RENEWAL_INTERVAL_S


class WatchedSession(Protocol):
    session_id: int
    # Of its last heartbeat, by `SessionUpdater.get_time`.
    heard_at: float
    wait_reason: WaitReason | None

    @property
    def version(self) -> int | None: ...

    def fetch_changes(self) -> None: ...


class SessionUpdater:
    def __init__(self, intake: IntakeQueue, get_time: Callable[[], float] = time.monotonic) -> None:
        self.get_time = get_time
        # By ID, the sessions whose watch the ledger has confirmed.
        self.watched: dict[int, WatchedSession] = {}
        self.latest_version = 0
        # By its own wait reason, the mean time between the retries of a session.
        self._retry_intervals_s: dict[WaitReason, float] = {}
        # Since those were computed.
        self.served_retry_counts = Counter[WaitReason]()
        self._intake = intake
        self._intake_delay: IntakeDelay | None = None
        # The newest operation. It takes more records until the intake starts its next command.
        self._operation = UpdateSessions(1 + secrets.randbits(62), 0)
        self._command_count = -1
        self._record_count = 0
        self._callbacks: list[OnResult] = []

    @property
    def is_shedding_leases(self) -> bool:
        return self._intake.is_shedding_leases

    @property
    def is_ledger_reachable(self) -> bool:
        return self._intake.is_ledger_reachable

    async def run(self) -> None:
        while True:
            due_at = self.get_time() + GATEWAY_RENEWAL_INTERVAL_S
            await asyncio.sleep(GATEWAY_RENEWAL_INTERVAL_S)
            self._intake_delay = self._intake.measure_delay(loop_lag_s=self.get_time() - due_at)
            self.renew_sessions()

    def join_operation(self, on_result: OnResult, segment_count: int = 0) -> UpdateSessions:
        """Return the operation to which the caller must add one demand's records at once."""
        operation = self._open_operation()
        self._callbacks.append(on_result)
        self._record_count += 1 + segment_count
        return operation

    def draw_retry(self, reason: WaitReason, heartbeat_gap_s: float) -> bool:
        """Return whether a heartbeat repeats its refused demand.

        With a fixed interval, sessions that were refused together would all wait together.
        """
        return random.random() * self._retry_intervals_s.get(reason, 0.0) <= heartbeat_gap_s

    def end_watch(self, session: WatchedSession) -> None:
        if self.watched.get(session.session_id) is session:
            del self.watched[session.session_id]
            silence_s = min(self.get_time() - session.heard_at, _MAX_REPORTED_SILENCE_S)
            self._open_operation().silences.append((session.session_id, round(1000 * silence_s)))
            self._record_count += 1

    def renew_sessions(self) -> None:
        """End the watches of the silent sessions, and renew the others."""
        cutoff, sessions = self.get_time() - MISSED_HEARTBEAT_S, self.watched.values()
        for session in [each for each in sessions if each.heard_at < cutoff]:
            self.end_watch(session)
        waiting_counts = Counter([each.wait_reason for each in sessions])
        for reason in OWN_WAIT_REASONS:
            success_rate = self.served_retry_counts.pop(reason, 0) / GATEWAY_RENEWAL_INTERVAL_S
            retry_rate = _RETRIES_PER_SECOND + _RETRIES_PER_SUCCESS * success_rate
            self._retry_intervals_s[reason] = waiting_counts[reason] // retry_rate
        # While a command is unanswered, all renewals share the next operation.
        if sessions:
            counts = Counter([each.version for each in sessions])
            operation = self._open_operation()
            operation.intake_delay = self._intake_delay
            operation.version_counts = {
                version: count for version, count in counts.items() if version is not None
            }

    def _open_operation(self) -> UpdateSessions:
        intake, operation = self._intake, self._operation
        is_open = self._command_count == intake.command_count
        if not is_open or self._record_count >= _MAX_RECORDS_PER_OPERATION:
            operation = UpdateSessions(operation.gateway_id, operation.sequence + 1)
            self._operation, self._callbacks, self._record_count = operation, [], 0
            self._command_count = intake.command_count
            on_result = partial(self._handle_result, operation, self._callbacks)
            intake.submit_operation(operation, on_result)
        return operation

    def _handle_result(
        self, operation: UpdateSessions, callbacks: list[OnResult], result: OperationResult
    ) -> None:
        if not isinstance(result, SessionUpdates):
            raise TypeError(f"the ledger answered UpdateSessions with {result}")
        self.latest_version = result.latest_version
        self._intake.record_cell_delays(result, operation.intake_delay)
        if result.is_reset:
            self.watched.clear()
        for on_result in callbacks:
            on_result(result)
        for session_id in result.unwatched_ids:
            if (session := self.watched.pop(session_id, None)) is not None:
                session.fetch_changes()
