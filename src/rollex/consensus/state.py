"""The state that every role shares, and the tracking of which part of it is durable."""

from rollex.consensus.config import Config
from rollex.consensus.durability import DurableState, Record, Write
from rollex.consensus.log import MIN_SKIPPED_TERMS, MIN_TERM_GAP, Log, Position, Snapshot, TermGap
from rollex.consensus.messages import Append, Message, SnapshotChunk
from rollex.protocol.errors import RollexError


class InconsistentLogError(RollexError):
    """The leader's log lacks an entry of this node that is, or may be, committed."""

    def __init__(self, index: int) -> None:
        super().__init__(
            f"the other nodes resumed without this node's log entries from index {index} or "
            "earlier. If one of them had an old disk, this disk may hold the only copy of "
            "acknowledged data. To rejoin without those entries, run `rollex ledger recover "
            "--discard-entries` on this machine. If this node was just restored, move the other "
            "nodes' directories away instead"
        )


class State:
    def __init__(self, config: Config, durable: DurableState, incarnation: int) -> None:
        self.config = config
        self.node_index = config.node_index
        self.incarnation = incarnation
        self.now_ms = 0
        self.term = durable.term
        self.durable_term = self._pending_term = durable.term
        self.voted_for = durable.voted_for
        self.is_voter = durable.is_current
        self.has_lost_data = durable.has_lost_data and not durable.is_current
        # `has_lost_data` as of the last confirmed write, and of the current one.
        self._is_loss_durable = self._is_loss_pending = self.has_lost_data
        self._has_lost_blobs = durable.has_lost_blobs
        self.has_witness = durable.has_witness
        self.has_independent_witness = durable.has_independent_witness
        self.witnessed_time_ms = durable.witnessed_time_ms
        self.has_run_before = durable.has_marker
        self.replacement_counts = durable.replacement_counts
        # As of the last confirmed write, and of the current one.
        self.durable_replacement_counts = self._pending_counts = durable.replacement_counts
        self.log = Log(durable.snapshot, durable.entries)
        self.commit_index = durable.snapshot.index
        # The ledger time of the last entry that the state machine has applied, if the host has one.
        self.applied_time_ms: int | None = None
        self._loaded_commit_index = durable.commit_index
        # What was read at the start may be in the page cache only, until the first write is done.
        self.durable_index = 0
        self.outbox: list[tuple[int, Message]] = []

        # The log up to this index is in a write that has begun.
        self._written_index = self.log.last_index
        self._needs_write = True
        self.is_writing = False
        # The shorter of the last two writes, so that one write that hung does not count.
        self.write_latency_ms = 0
        self._write_started_at_ms = self._last_write_duration_ms = 0
        # What `durable_index` becomes when the current write is confirmed.
        self._pending_durable_index = 0
        self._messages_after_current_write: list[tuple[int, Message]] = []
        self._messages_after_next_write: list[tuple[int, Message]] = []
        self._unwritten_chunks: list[bytes] | None = None
        self._partial_snapshot: tuple[int, Snapshot] | None = None
        self._partial_chunks: list[bytes] = []

    @property
    def known_commit_index(self) -> int:
        """Unlike `commit_index`, this survives a restart. No entry up to it is ever replaced."""
        return max(self.commit_index, self._loaded_commit_index)

    @property
    def apply_lag_ms(self) -> int:
        """The ledger time between the last applied entry and the last committed one."""
        return self.measure_lag_ms(self.applied_time_ms)

    @property
    def commit_time_ms(self) -> int:
        return self.log.get_entry(self.commit_index).time_ms

    @property
    def is_election_waiting(self) -> bool:
        """Whether the next write has a term or a vote."""
        return self.term != self._pending_term or bool(self._messages_after_next_write)

    @property
    def has_unwritten_snapshot(self) -> bool:
        return self._unwritten_chunks is not None

    @property
    def is_disk_intact(self) -> bool:
        """Whether it has no known loss, also after a crash."""
        return not (self.has_lost_data or self._is_loss_durable or self._has_lost_blobs)

    @property
    def has_lost_log_or_blobs(self) -> bool:
        return self.has_lost_data or self._has_lost_blobs

    def measure_lag_ms(self, time_ms: int | None) -> int:
        """Return the ledger time from `time_ms` to the last committed entry, or 0 for None."""
        return 0 if time_ms is None else max(0, self.commit_time_ms - time_ms)

    def set_term(self, term: int, voted_for: int | None) -> None:
        self.term, self.voted_for = term, voted_for
        self._needs_write = True
        # Votes of an earlier term are useless, and would pile up behind a stalled disk.
        self._messages_after_next_write.clear()

    def become_voter(self) -> None:
        self.is_voter, self.has_lost_data, self._has_lost_blobs = True, False, False
        self._needs_write = True

    def join_new_cluster(self) -> None:
        self._needs_write |= self.has_lost_data
        self.has_lost_data = self._has_lost_blobs = False

    def set_replacement_counts(self, counts: tuple[int, ...]) -> None:
        self.replacement_counts, self._needs_write = counts, True

    def record_witness(self, *, is_independent: bool) -> None:
        self._needs_write |= not (
            self.has_independent_witness if is_independent else self.has_witness
        )
        self.has_witness = True
        self.has_independent_witness |= is_independent

    def send(self, peer_index: int, message: Message) -> None:
        self.outbox.append((peer_index, message))

    def send_when_durable(self, peer_index: int, message: Message) -> None:
        """Send `message` once the current term, vote and log are fsynced."""
        self._needs_write = True
        self._messages_after_next_write.append((peer_index, message))

    def take_write(self) -> Write | None:
        log = self.log
        if self.is_writing or not (self._needs_write or self._written_index < log.last_index):
            return None
        first_index = max(self._written_index, log.snapshot.index) + 1
        entries = log.get_entries(first_index)
        record = Record(
            self.term,
            self.voted_for,
            log.snapshot,
            first_index,
            entries,
            self.known_commit_index,
            self.has_lost_data,
            self.has_witness,
            self.has_independent_witness,
            self.replacement_counts,
            self.witnessed_time_ms,
        )
        write = Write(record, self._unwritten_chunks, self.is_voter, log.ledger_id)
        self._written_index = self._pending_durable_index = log.last_index
        self._pending_term, self._pending_counts = self.term, self.replacement_counts
        self._messages_after_current_write = self._messages_after_next_write
        self._messages_after_next_write = []
        self._unwritten_chunks, self._is_loss_pending = None, self.has_lost_data
        self._needs_write, self.is_writing = False, True
        self._write_started_at_ms = self.now_ms
        return write

    def confirm_write(self) -> None:
        self.is_writing = False
        duration_ms = self.now_ms - self._write_started_at_ms
        self.write_latency_ms = min(duration_ms, self._last_write_duration_ms)
        self._last_write_duration_ms = duration_ms
        self.durable_index, self.durable_term = self._pending_durable_index, self._pending_term
        self._is_loss_durable = self._is_loss_pending
        self.durable_replacement_counts = self._pending_counts
        self.outbox += self._messages_after_current_write

    def compact_log(self, snapshot: Snapshot) -> None:
        if snapshot.index > self.log.snapshot.index:
            self.log.compact(snapshot, self.config.trailing_log_bytes)
            self._needs_write = True

    def build_append(self, previous_index: int, max_bytes: int, read_round: int = 0) -> Append:
        entries = self.log.get_entries(previous_index + 1, max_bytes) if max_bytes else []
        previous = self.log.get_position(previous_index)
        return Append(self.node_index, self.term, previous, entries, self.commit_index, read_round)

    def build_chunk(self, snapshot_index: int, chunk_count: int) -> SnapshotChunk:
        """Return the next chunk for a peer that has `chunk_count` chunks of `snapshot_index`."""
        snapshot = self.log.snapshot
        is_resumable = snapshot_index == snapshot.index and chunk_count < snapshot.chunk_count
        chunk_index = chunk_count if is_resumable else 0
        return SnapshotChunk(self.node_index, self.term, snapshot, chunk_index)

    def find_conflict_hint(self, position: Position) -> Position:
        return self.log.get_position(max(self.log.find_possible_match(position), self.commit_index))

    def contradicts_commit(self, position: Position) -> bool:
        """Whether a log that contains `position` must differ from this node's committed log."""
        log, (term, index) = self.log, position
        if index < log.base_index:
            return term > log.get_entry(log.base_index).term
        return index <= self.known_commit_index and term != log.get_entry(index).term

    def has_other_committed_gap(self, term_gaps: tuple[TermGap, ...]) -> bool:
        """Whether this node has committed a term gap that a log with `term_gaps` lacks.

        That log lacks everything since a `--trust-disk` recovery, however high its term is.
        """
        own_gaps = self.log.describe_snapshot(self.known_commit_index).term_gaps
        return any(
            gap.next_term - gap.last_position.term >= MIN_SKIPPED_TERMS and gap not in term_gaps
            for gap in own_gaps
        )

    def find_contradicted_index(self, append: Append) -> int | None:
        """Return the index of the last committed entry in `append`, if this node's differs."""
        previous_index = append.previous.log_index
        index = min(self.commit_index, previous_index + len(append.entries))
        if index <= previous_index:
            return None
        position = Position(append.entries[index - previous_index - 1].term, index)
        return index if self.contradicts_commit(position) else None

    def accept_append(self, append: Append) -> int | None:
        """Return the index up to which the log now equals the sender's, or None if unknown."""
        log, entries, index = self.log, append.entries, append.previous.log_index
        # Never beyond `append`: after `--trust-disk` the sender may lack this node's snapshot.
        match_index = index + len(entries)
        if index < log.base_index:
            # Compacted entries are committed, so they need no comparison.
            entries, index = entries[log.base_index - index :], log.base_index
        elif not log.has_position(append.previous):
            return None
        for offset, entry in enumerate(entries):
            if not log.has_position(Position(entry.term, index + offset + 1)):
                is_term_skipped = entry.term - log.last_position.term >= MIN_TERM_GAP
                self._truncate_after(index + offset, is_term_skipped=is_term_skipped)
                log.append_entries(entries[offset:])
                break
        return match_index

    def accept_chunk(self, chunk: SnapshotChunk) -> int | None:
        """Like `accept_append`. The result is None until the snapshot is complete."""
        snapshot = chunk.snapshot
        position = Position(snapshot.term, snapshot.index)
        if snapshot.index <= self.commit_index or self.log.has_position(position):
            return snapshot.index
        commit_index = self.known_commit_index
        is_commit_excluded = snapshot.excludes_position(self.log.get_position(commit_index))
        if is_commit_excluded or self.has_other_committed_gap(snapshot.term_gaps):
            raise InconsistentLogError(commit_index)
        # Two nodes may encode equal states differently, so their chunks must not be mixed.
        if self._partial_snapshot != (chunk.sender, snapshot):
            self._partial_snapshot, self._partial_chunks = (chunk.sender, snapshot), []
        if chunk.chunk_index == len(self._partial_chunks):
            self._partial_chunks.append(chunk.data)
        if len(self._partial_chunks) < snapshot.chunk_count:
            return None
        is_term_skipped = snapshot.excludes_position(self.log.last_position)
        self._truncate_after(min(commit_index, snapshot.index - 1), is_term_skipped=is_term_skipped)
        if snapshot.ledger_id != self.log.ledger_id:
            self.witnessed_time_ms = 0
        self.log.reset_to_snapshot(snapshot)
        self.commit_index = snapshot.index
        self._unwritten_chunks = self._partial_chunks
        self._needs_write = True
        self.discard_partial_snapshot()
        return snapshot.index

    def get_snapshot_progress(self) -> tuple[int, int]:
        """Return the index of the snapshot being received, and the count of its chunks so far."""
        if self._partial_snapshot is None:
            return 0, 0
        return self._partial_snapshot[1].index, len(self._partial_chunks)

    def discard_partial_snapshot(self) -> None:
        self._partial_snapshot, self._partial_chunks = None, []

    def _truncate_after(self, index: int, *, is_term_skipped: bool) -> None:
        # Only the next write records a commit, so any entry that a forced recovery lacks may have
        # been acknowledged.
        if index < (self.log.last_index if is_term_skipped else self.known_commit_index):
            raise InconsistentLogError(index + 1)
        self.log.truncate_after(index)
        self._written_index = min(self._written_index, index)
        self._pending_durable_index = min(self._pending_durable_index, index)
        self.durable_index = min(self.durable_index, index)
