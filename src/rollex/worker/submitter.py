"""Commits and reveals finished samples until each is acknowledged or refused permanently."""

import asyncio
import math
import random
import time
from collections.abc import Callable

from msgspec import Struct

from rollex.protocol.errors import Reason
from rollex.protocol.messages import Refusal, Release, Reveal
from rollex.transport.backoff import Backoff
from rollex.worker.channel import Channel
from rollex.worker.disk import WorkerDisk
from rollex.worker.events import Observer
from rollex.worker.submission import Submission
from rollex.worker.upload_pacer import UploadPacer

MAX_RETRY_DELAY_S = 1.0
# Bounds the delay that a server can impose.
MAX_RETRY_AFTER_S = 300.0
# An unanswered submission waits twice as long before each repeat, up to this factor.
MAX_RESEND_BACKOFF_FACTOR = 8
# Deferred submissions that each completed one sends, so that a backlog drains geometrically.
RETRIES_PER_COMPLETION = 8

RETRIED_REASONS = frozenset(
    {
        Reason.NOT_COMMITTED,
        Reason.UNKNOWN_SESSION,
        Reason.INVALID_RECEIPT,
        Reason.RATE_LIMITED,
        Reason.UNAVAILABLE,
    }
)
# After these, the ledger has already ended the lease.
_ENDED_REASONS = frozenset({Reason.STALE, Reason.DUPLICATE, Reason.UNKNOWN_LEASE, Reason.BANNED})


class _Entry(Struct, gc=False):
    submission: Submission
    # When its last commit or reveal was sent on the current connection.
    sent_at: float = math.inf
    is_revealed: bool = False
    resend_factor: int = 1


class Submitter:
    """Every attempt starts with the commit, which is small, and the reveal follows its reply.

    After a transient refusal one submission at a time probes the gateway, so an outage costs one
    request per worker and retry, however full the outbox is.
    """

    def __init__(
        self,
        disk: WorkerDisk,
        observer: Observer,
        reserve_uplink: Callable[[int], None],
        on_completion: Callable[[], None],
        upload_pacer: UploadPacer,
    ) -> None:
        self._disk = disk
        self._observer = observer
        self._reserve_uplink = reserve_uplink
        self._on_completion = on_completion
        self._channel: Channel | None = None
        self.entries: dict[int, _Entry] = {}
        self.outbox_bytes = 0
        self.revealed_bytes = 0
        self._deferred: dict[int, _Entry] = {}
        self._backoff = Backoff(0.05, MAX_RETRY_DELAY_S)
        self._retry_timer: asyncio.TimerHandle | None = None
        self._blocked_until = 0.0
        self._upload_pacer = upload_pacer
        # Reveals wait for the upload cap here. In the connection they would delay heartbeats.
        self._pending_reveals: dict[int, _Entry] = {}
        self._reveal_timer: asyncio.TimerHandle | None = None

    def add_submission(self, submission: Submission) -> None:
        """Submit a sample that is already on the disk."""
        entry = self.entries[submission.sample_id] = _Entry(submission)
        self.outbox_bytes += len(submission.payload)
        if self._deferred and time.monotonic() < self._blocked_until:
            self._deferred[submission.sample_id] = entry
        else:
            self._send_commit(entry)

    def attach_channel(self, channel: Channel) -> None:
        self._channel = channel
        for entry in self.entries.values():
            self._send_commit(entry)

    def detach_channel(self) -> None:
        self._channel = None
        self._deferred.clear()
        self._pending_reveals.clear()
        for timer in (self._retry_timer, self._reveal_timer):
            if timer is not None:
                timer.cancel()
        self._retry_timer = self._reveal_timer = None
        for entry in self.entries.values():
            entry.sent_at = math.inf

    def find_oldest_request_time(self) -> float:
        return min((entry.sent_at for entry in self.entries.values()), default=math.inf)

    def estimate_upload_s(self) -> float:
        """Return how long the upload cap delays the last of the reveals that are not sent yet."""
        return self._upload_pacer.estimate_duration_s(self.outbox_bytes - self.revealed_bytes)

    def resend_overdue(self, channel: Channel, timeout_s: float) -> None:
        for sample_id, entry in self.entries.items():
            is_overdue = channel.is_overdue(entry.sent_at, timeout_s * entry.resend_factor)
            if is_overdue and sample_id not in self._deferred:
                entry.resend_factor = min(2 * entry.resend_factor, MAX_RESEND_BACKOFF_FACTOR)
                self._send_commit(entry)

    def handle_committed(self, sample_id: int) -> None:
        entry = self.entries.get(sample_id)
        if entry is None or entry.is_revealed or self._channel is None:
            return
        self._observer.on_committed(entry.submission)
        self._deferred.pop(sample_id, None)
        entry.sent_at = math.inf
        self._pending_reveals[sample_id] = entry
        if self._reveal_timer is None:
            self._send_reveals(self._channel)

    def handle_acknowledged(self, sample_id: int) -> None:
        if entry := self.entries.get(sample_id):
            self._observer.on_acknowledged(entry.submission)
            self._complete_entry(entry)

    def handle_refusal(self, sample_id: int, refusal: Refusal) -> None:
        entry = self.entries.get(sample_id)
        if entry is None or self._channel is None:
            return
        is_final = refusal.reason not in RETRIED_REASONS
        self._observer.on_refused(entry.submission, refusal, is_final)
        if not is_final:
            self._defer_entry(entry, refusal.retry_after_s)
            return
        if refusal.reason not in _ENDED_REASONS:
            self._channel.send(Release([sample_id], is_failure=True))
        self._complete_entry(entry)

    def _send_reveals(self, channel: Channel) -> None:
        self._reveal_timer = None
        while self._pending_reveals:
            if delay_s := self._upload_pacer.get_delay_s():
                loop = asyncio.get_running_loop()
                self._reveal_timer = loop.call_later(delay_s, self._send_reveals, channel)
                return
            sample_id = next(iter(self._pending_reveals))
            entry = self._pending_reveals.pop(sample_id)
            submission = entry.submission
            self._set_revealed(entry, True)
            entry.sent_at = time.monotonic()
            self._reserve_uplink(len(submission.payload))
            self._observer.on_reveal_sent(submission)
            channel.send(
                Reveal(sample_id, submission.salt, submission.payload, submission.generation_ms)
            )

    def _send_commit(self, entry: _Entry) -> None:
        if self._channel is not None:
            self._set_revealed(entry, False)
            entry.sent_at = time.monotonic()
            self._observer.on_commit_sent(entry.submission)
            self._channel.send(entry.submission.commit)

    def _set_revealed(self, entry: _Entry, is_revealed: bool) -> None:
        self.revealed_bytes += (is_revealed - entry.is_revealed) * len(entry.submission.payload)
        entry.is_revealed = is_revealed

    def _complete_entry(self, entry: _Entry) -> None:
        sample_id = entry.submission.sample_id
        del self.entries[sample_id]
        self._pending_reveals.pop(sample_id, None)
        self._set_revealed(entry, False)
        self.outbox_bytes -= len(entry.submission.payload)
        self._disk.delete_submission(sample_id)
        self._backoff.reset()
        if self._deferred:
            self._deferred.pop(sample_id, None)
            self._retry_deferred(RETRIES_PER_COMPLETION)
        self._on_completion()

    def _defer_entry(self, entry: _Entry, retry_after_s: float | None) -> None:
        self._deferred[entry.submission.sample_id] = entry
        self._pending_reveals.pop(entry.submission.sample_id, None)
        blocked_until = time.monotonic() + draw_retry_after(retry_after_s)
        self._blocked_until = max(self._blocked_until, blocked_until)
        self._schedule_probe()

    def _schedule_probe(self) -> None:
        if self._deferred and self._retry_timer is None:
            delay_s = max(self._backoff.draw_delay(), self._blocked_until - time.monotonic())
            self._retry_timer = asyncio.get_running_loop().call_later(delay_s, self._send_probe)

    def _send_probe(self) -> None:
        self._retry_timer = None
        self._retry_deferred(1)
        self._schedule_probe()

    def _retry_deferred(self, max_count: int) -> None:
        if time.monotonic() >= self._blocked_until:
            for sample_id in list(self._deferred)[:max_count]:
                self._send_commit(self._deferred.pop(sample_id))


def draw_retry_after(retry_after_s: float | None) -> float:
    """Return a bounded, jittered delay of at least what a server asked for."""
    if retry_after_s is None or not retry_after_s > 0:
        return 0.0
    return min(retry_after_s, MAX_RETRY_AFTER_S) * random.uniform(1.0, 1.5)
