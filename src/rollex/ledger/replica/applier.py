"""The half of a replica that holds the `Exchange`: jobs go in, and one report per job comes out.

It has no I/O and knows nothing of Raft. It runs in a process of its own, so that it has a whole
core and so that no pause of the state machine delays replication (journal/replica-processes.md).
"""

import logging
from collections.abc import Callable
from typing import Any

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from rollex.consensus.log import Entry
from rollex.exchange.cell.updates import get_run_position
from rollex.exchange.checksums import compute_state_checksum
from rollex.exchange.machine import Exchange
from rollex.ledger.blob_feed import BlobFeed, FeedRequest
from rollex.ledger.replica.divergence import Checksums
from rollex.protocol.commands import Tick
from rollex.protocol.envelopes import (
    Envelope,
    LogCommand,
    Result,
    decode_log_command,
    decode_log_entry,
)
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.queries import Query, RunPosition, decode_query

# The replicas compare their counters at the log indexes that are multiples of this.
CHECKSUM_INTERVAL = 256

_logger = logging.getLogger(__name__)
_encoder = msgspec.msgpack.Encoder()
_ENCODED_TRUE = _encoder.encode(True)


class Watch(Struct, array_like=True, gc=False):
    """A long poll, whose ID is reported once the state machine is ready for its message."""

    watch_id: int
    is_query: bool
    encoded_message: bytes


class _WatchGroup(Struct, gc=False):
    """The watches of one message. All gateway processes send the same few long polls."""

    message: LogCommand | Query[Any]
    watch_ids: list[int]


class Job(Struct, array_like=True):
    """The steps of one job, in the order in which they run."""

    # If set, it replaces the state.
    snapshot_chunks: list[bytes] | None = None
    entries: list[Entry] = []
    needs_results: bool = False
    queries: list[bytes] = []
    feed_request: FeedRequest | None = None
    # Whether the state now includes all that the node has to recover.
    is_caught_up: bool = False
    commit_time_ms: int = 0
    new_watches: list[Watch] = []
    ended_watch_ids: list[int] = []
    # Asks the host to encode the state as it is after this job.
    takes_snapshot: bool = False
    # The log index of the state to which `entries` are applied.
    previous_index: int = 0


class Report(Struct, array_like=True):
    # One per entry, which is empty unless `needs_results`, and then one per query.
    # None if the reply is withheld.
    results: list[Result | None]
    feed_update: bytes | None
    # Whether the node's store has verified every pinned blob since either process started.
    is_store_current: bool
    ready_watch_ids: list[int]
    # Whether the latest `Tick` left work for the next one.
    needs_tick: bool
    # The time in entries, without queries and checksums.
    apply_time_s: float
    checksums: Checksums
    # Measured by the host.
    duration_s: float = 0.0
    is_at_barrier: bool = False
    # What `GetRunPosition` reads, as of the end of the job.
    run_position: RunPosition | None = None
    abandoned_cell_indexes: list[int] = []


class Applier:
    """Any exception is fatal, since the state may then differ from the other replicas'."""

    # An entry that takes `checksum_time_ms` past a multiple of this gets a checksum with records.
    checksum_round_ms = 250

    def __init__(self, feed: BlobFeed, read_clock: Callable[[], float]) -> None:
        self.exchange = Exchange()
        self._feed = feed
        self._read_clock = read_clock
        self._is_repair_check_started = False
        self._encoded_watches: dict[int, bytes] = {}
        self._watch_groups: dict[bytes, _WatchGroup] = {}
        self._needs_tick = False

    def run_job(self, job: Job) -> Report:
        if job.snapshot_chunks is not None:
            self.exchange = Exchange.decode_snapshot(b"".join(job.snapshot_chunks))
        results, apply_time_s, checksums = self._apply_entries(job)
        results += map(self._run_query, job.queries)
        feed_update = None
        if job.feed_request is not None:
            feed_update = self._create_feed_update(job.feed_request, job)
        is_store_current = self._is_repair_check_started and self._feed.is_repaired
        ready_ids = self._update_watches(job)
        return Report(
            results,
            feed_update,
            is_store_current,
            ready_ids,
            self._needs_tick,
            apply_time_s,
            checksums,
            is_at_barrier=self.exchange.is_at_barrier,
            run_position=get_run_position(self.exchange.state.cell),
            abandoned_cell_indexes=list(self.exchange.state.root.abandoned_cell_indexes),
        )

    def _apply_entries(self, job: Job) -> tuple[list[Result | None], float, Checksums]:
        results, apply_time_s, checksums = [], 0.0, {}
        state = self.exchange.state
        for index, entry in enumerate(job.entries, job.previous_index + 1):
            started_at, last_round = self._read_clock(), self._get_checksum_round()
            results.append(self._apply_entry(entry, job.needs_results))
            apply_time_s += self._read_clock() - started_at
            if (round_number := self._get_checksum_round()) != last_round:
                checksums[index] = compute_state_checksum(state, round_number)
            elif index % CHECKSUM_INTERVAL == 0:
                checksums[index] = compute_state_checksum(state, None)
        return results, apply_time_s, checksums

    def _get_checksum_round(self) -> int:
        return self.exchange.state.cell.scheduling.intake.checksum_time_ms // self.checksum_round_ms

    def _apply_entry(self, entry: Entry, needs_result: bool) -> Result | None:
        if not entry.command:
            return b""
        command = decode_log_entry(entry.command)
        result = self.exchange.apply_entry(command, entry.time_ms)
        if not isinstance(command, Envelope):
            return result
        if type(command.command) is Tick:
            self._needs_tick = result == _ENCODED_TRUE
        if not needs_result:
            return b""
        return None if self.exchange.is_reply_withheld(command) else result

    def _run_query(self, encoded_query: bytes) -> Result | None:
        query = decode_query(encoded_query)
        if self.exchange.is_reply_withheld(query):
            return None
        try:
            return _encoder.encode(self.exchange.query(query))
        except RefusedError as error:
            return error.reason, error.detail
        except Exception as error:
            # A query changes nothing, so its failure does not have to stop the replica.
            _logger.exception("query %s failed", type(query).__name__)
            return Reason.UNAVAILABLE, f"the query failed: {error!r}"

    def _create_feed_update(self, request: FeedRequest, job: Job) -> bytes:
        if request.position is None and request.table_position is None:
            # The store has just started, so its disk is suspect again.
            self._is_repair_check_started = False
        if job.is_caught_up and not self._is_repair_check_started:
            self._feed.start_repair_check()
            self._is_repair_check_started = True
        state = self.exchange.state.cell
        disk_limit_mb = state.settings.retention.disk_limit_mb
        update = self._feed.create_update(
            request,
            state.blobs,
            state.time_ms,
            disk_limit_mb,
            # So only a restore restarts the stores, and a new run does not.
            state.run_series.first_run_id,
        )
        return _encoder.encode(replace(update, commit_time_ms=job.commit_time_ms))

    def _update_watches(self, job: Job) -> list[int]:
        for watch in job.new_watches:
            self._add_watch(watch)
        for watch_id in job.ended_watch_ids:
            self._remove_watch(watch_id)
        groups = self._watch_groups.values()
        ready_ids = [key for g in groups if self._is_ready(g.message) for key in g.watch_ids]
        for watch_id in ready_ids:
            self._remove_watch(watch_id)
        return sorted(ready_ids)

    def _add_watch(self, watch: Watch) -> None:
        encoded = self._encoded_watches[watch.watch_id] = watch.encoded_message
        if encoded not in self._watch_groups:
            decode = decode_query if watch.is_query else decode_log_command
            self._watch_groups[encoded] = _WatchGroup(decode(encoded), [])
        self._watch_groups[encoded].watch_ids.append(watch.watch_id)

    def _remove_watch(self, watch_id: int) -> None:
        if (encoded := self._encoded_watches.pop(watch_id, None)) is not None:
            watch_ids = self._watch_groups[encoded].watch_ids
            watch_ids.remove(watch_id)
            if not watch_ids:
                del self._watch_groups[encoded]

    def _is_ready(self, message: LogCommand | Query[Any]) -> bool:
        try:
            return self.exchange.is_ready(message)
        except RefusedError:
            # Running it reports the refusal from a state that is confirmed to be the latest.
            return True
