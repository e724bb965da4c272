"""The replica's view of its `Applier`: which jobs it gets, and who waits for their results."""

import itertools
from collections import deque
from dataclasses import dataclass, field

from rollex.consensus.log import Snapshot
from rollex.consensus.state import State
from rollex.ledger.blob_feed import FeedRequest
from rollex.ledger.client.replica_protocol import DONE, NEEDS_ROOT
from rollex.ledger.replica.applier import Job, Report, Watch
from rollex.ledger.replica.calls import Call, Responder
from rollex.protocol.envelopes import Result
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.queries import RunPosition

QUERIES_PER_JOB = 8
MAX_UNREPORTED_QUERIES = 64
# Nobody waits for a follower's results, so it saves CPU time by sending fewer jobs.
FOLLOWER_JOB_INTERVAL_MS = 100
# On a leader, long polls and the store's feed wait this long after a job for another to join.
LEADER_JOB_INTERVAL_MS = 25
# After loading a snapshot, a follower's applier serves its store's feed before it loads the next:
# for as long as the load took, up to this.
MAX_RESTORE_PAUSE_MS = 10_000


@dataclass(slots=True)
class _PendingJob:
    job: Job = field(default_factory=Job)
    entry_bytes: int = 0
    # The ledger time of the state after the job, if the job changes it.
    time_ms: int | None = None
    # One per entry, and then one per query.
    responders: list[Responder | None] = field(default_factory=list)
    feed_responder: Responder | None = None
    is_urgent: bool = False


class JobQueue:
    """Only committed entries enter a job, so its results are valid whoever leads by then."""

    def __init__(self, state: State) -> None:
        self.applied_index = 0
        self.apply_time_s = 0.0
        # Of the state at `applied_index`.
        self.run_position: RunPosition | None = None
        self.abandoned_cell_indexes: list[int] = []
        # The index that the state has after the jobs that were taken so far.
        self.sent_index = 0
        # While it is set, no later entry enters a job.
        self.stop_index: int | None = None
        self._state = state
        state.applied_time_ms = state.log.snapshot.time_ms
        # What the next job does besides applying entries.
        self._next: _PendingJob | None = None
        self._unreported: deque[_PendingJob] = deque()
        self._unreported_bytes = self._unreported_query_count = 0
        self._restored_index = self._next_restore_at_ms = 0
        # The newest snapshot that waits for the applier, with its chunks.
        self._next_snapshot: tuple[Snapshot, list[bytes]] | None = None
        # Each with the index that the state must have reached.
        self._queries: deque[tuple[int, Call]] = deque()
        self._watch_ids = itertools.count()
        self._is_feed_polled = False
        self._sent_at_ms = self._progress_at_ms = 0
        # Each commit index that is not applied, with the time at which `take_jobs` first saw it.
        self._commit_times_ms: deque[tuple[int, int]] = deque()

    @property
    def stall_ms(self) -> int:
        """For how long the applier has had a job without reporting."""
        return self._state.now_ms - self._progress_at_ms if self._unreported else 0

    @property
    def apply_delay_ms(self) -> int:
        """The age of the oldest committed entry that is not applied."""
        return self._state.now_ms - self._commit_times_ms[0][1] if self._commit_times_ms else 0

    @property
    def is_restoring(self) -> bool:
        return self.applied_index < self._restored_index or self._next_snapshot is not None

    @property
    def backlog_bytes(self) -> int:
        """The size of the committed entries in the log that are not applied."""
        log = self._state.log
        return log.count_bytes(max(self.applied_index, log.base_index), self._state.commit_index)

    @property
    def query_count(self) -> int:
        return len(self._queries)

    def restore_snapshot(self, snapshot: Snapshot, chunks: list[bytes]) -> None:
        """Replace the state, unless it reaches `snapshot` first. At most one snapshot waits."""
        if self._next_snapshot is None or self._next_snapshot[0].index < snapshot.index:
            self._next_snapshot = snapshot, chunks
        self._add_snapshot(may_pause=True)

    def add_query(self, call: Call) -> None:
        """Run `call` on a state that includes every entry that is committed now."""
        self._queries.append((self._state.commit_index, call))

    def add_watch(self, call: Call) -> int:
        watch = Watch(next(self._watch_ids), call.is_query, call.encoded_message)
        pending = self._get_next()
        pending.job.new_watches.append(watch)
        pending.is_urgent |= call.is_urgent
        return watch.watch_id

    def end_watch(self, watch_id: int) -> None:
        self._get_next().job.ended_watch_ids.append(watch_id)

    def poll_feed(self, request: FeedRequest, responder: Responder, *, is_caught_up: bool) -> None:
        if self._is_feed_polled:
            # The store has given up on the previous poll. Each one would cost the whole table.
            responder.refuse(RefusedError(Reason.UNAVAILABLE, "the previous poll is unanswered"))
            return
        self._is_feed_polled = True
        pending = self._get_next()
        pending.job.feed_request, pending.job.is_caught_up = request, is_caught_up
        pending.job.commit_time_ms = self._state.commit_time_ms
        pending.feed_responder = responder

    def take_jobs(self, calls: dict[int, Call] | None) -> list[Job]:
        """Return the jobs to send. They remove their own from a leader's `calls`, by log index."""
        jobs: list[Job] = []
        state, times_ms = self._state, self._commit_times_ms
        if state.commit_index > (times_ms[-1][0] if times_ms else self.applied_index):
            times_ms.append((state.commit_index, state.now_ms))
        self._add_snapshot(may_pause=calls is None)
        interval_ms = FOLLOWER_JOB_INTERVAL_MS if calls is None else LEADER_JOB_INTERVAL_MS
        is_due = state.now_ms - self._sent_at_ms >= interval_ms
        while True:
            self._add_entries(calls, is_due=is_due)
            self._add_queries()
            pending = self._next
            if pending is None or not (is_due or pending.responders or pending.is_urgent):
                return jobs
            jobs.append(self._send_next())

    def take_snapshot_job(self) -> Job:
        """Return a job to send at once, which captures the state at `sent_index`."""
        self._get_next().job.takes_snapshot = True
        return self._send_next()

    def handle_report(self, report: Report) -> Job:
        """Answer the calls of the oldest unreported job, and return that job."""
        pending = self._unreported.popleft()
        self._unreported_bytes -= pending.entry_bytes
        now_ms = self._state.now_ms
        if pending.job.snapshot_chunks is not None:
            pause_ms = min(now_ms - self._progress_at_ms, MAX_RESTORE_PAUSE_MS)
            self._next_restore_at_ms = now_ms + pause_ms
        self._progress_at_ms = now_ms
        self.applied_index = pending.job.previous_index
        self.apply_time_s += report.apply_time_s
        self.run_position = report.run_position
        self.abandoned_cell_indexes = report.abandoned_cell_indexes
        if pending.time_ms is not None:
            self._state.applied_time_ms = pending.time_ms
        self._unreported_query_count -= len(pending.job.queries)
        for count, (responder, result) in enumerate(
            zip(pending.responders, report.results, strict=True)
        ):
            self.applied_index += count < len(pending.job.entries)
            if responder is not None:
                _send_result(responder, result)
        while self._commit_times_ms and self._commit_times_ms[0][0] <= self.applied_index:
            self._commit_times_ms.popleft()
        if pending.feed_responder is not None and report.feed_update is not None:
            self._is_feed_polled = False
            pending.feed_responder.reply(report.feed_update)
        return pending.job

    def _get_next(self) -> _PendingJob:
        if self._next is None:
            self._next = _PendingJob()
        return self._next

    def _add_snapshot(self, *, may_pause: bool) -> None:
        if self._next_snapshot is None:
            return
        snapshot, chunks = self._next_snapshot
        if snapshot.index > self.sent_index:
            is_pausing = may_pause and self._state.now_ms < self._next_restore_at_ms
            if is_pausing or self.applied_index < self._restored_index:
                return
            pending = self._get_next()
            pending.job.snapshot_chunks, pending.time_ms = chunks, snapshot.time_ms
            pending.is_urgent = True
            self.sent_index = self._restored_index = snapshot.index
        self._next_snapshot = None

    def _add_entries(self, calls: dict[int, Call] | None, *, is_due: bool) -> None:
        state, log, index = self._state, self._state.log, self.sent_index
        end_index = state.commit_index
        if self.stop_index is not None:
            end_index = min(end_index, self.stop_index)
        # The state is below `base_index` from the arrival of a snapshot until `_add_snapshot`.
        if not log.base_index <= index < end_index:
            return
        if self._unreported_bytes >= state.config.max_unreported_bytes:
            return
        is_full = log.count_bytes(index, end_index) >= state.config.job_bytes
        if calls is None and not (is_due or is_full):
            return
        pending = self._get_next()
        pending.job.needs_results = calls is not None
        calls = calls or {}
        for entry in log.get_entries(index + 1, state.config.job_bytes)[: end_index - index]:
            self.sent_index += 1
            call = calls.pop(self.sent_index, None)
            pending.job.entries.append(entry)
            pending.time_ms = entry.time_ms
            pending.responders.append(None if call is None else call.responder)
        pending.entry_bytes = log.count_bytes(index, self.sent_index)

    def _add_queries(self) -> None:
        for _ in range(min(QUERIES_PER_JOB, MAX_UNREPORTED_QUERIES - self._unreported_query_count)):
            if not self._queries or self._queries[0][0] > self.sent_index:
                return
            call, pending = self._queries.popleft()[1], self._get_next()
            pending.job.queries.append(call.encoded_message)
            pending.responders.append(call.responder)
            self._unreported_query_count += 1

    def _send_next(self) -> Job:
        pending, self._next = self._get_next(), None
        pending.job.previous_index = self.sent_index - len(pending.job.entries)
        self._sent_at_ms = self._state.now_ms
        if not self._unreported:
            self._progress_at_ms = self._state.now_ms
        self._unreported.append(pending)
        self._unreported_bytes += pending.entry_bytes
        return pending.job


def _send_result(responder: Responder, result: Result | None) -> None:
    if result is None:
        responder.reply(NEEDS_ROOT)
    elif isinstance(result, bytes):
        responder.reply(DONE, result)
    else:
        responder.refuse(RefusedError(*result))
