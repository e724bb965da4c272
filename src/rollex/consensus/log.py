"""The in-memory log: the entries after the last snapshot, and some before it."""

from bisect import bisect_left, bisect_right
from operator import attrgetter
from typing import NamedTuple

from msgspec import Struct

# The approximate memory of an entry apart from its command.
ENTRY_OVERHEAD_BYTES = 128
# A node that recovers without a peer's reply skips one to two times this many terms, since that
# peer may have used terms that no other disk records.
MIN_SKIPPED_TERMS = 2**20
# A snapshot records each step of at least this many terms between two consecutive entries. Only
# such a skip makes one: an election adds one term, and only once two nodes have fsynced the last.
MIN_TERM_GAP = MIN_SKIPPED_TERMS // 2
# Each restore begins a generation. Of two snapshots, the one with the higher term must also have
# the higher index, so a generation has this many terms and this many indexes.
GENERATION_SIZE = 2**32


class Entry(Struct, frozen=True, array_like=True, gc=False):
    """`command` is opaque here. It is empty in the entry with which a leader begins its term."""

    term: int
    time_ms: int
    command: bytes
    # Set only at index 1. See `Log.ledger_id`.
    ledger_id: int = 0


class Position(NamedTuple):
    """Identifies an entry. Of two logs, the one that ends at the greater position is newer."""

    term: int
    log_index: int

    @property
    def is_restored_snapshot(self) -> bool:
        """No entry has the first term of a generation."""
        return self.term > 0 and self.term % GENERATION_SIZE == 0


class TermGap(NamedTuple):
    """The entry after `last_position` is in `next_term`."""

    last_position: Position
    next_term: int


class Snapshot(Struct, frozen=True, array_like=True, gc=False):
    """Describes the state after the entry at `index`, encoded in `chunk_count` chunks."""

    index: int = 0
    term: int = 0
    time_ms: int = 0
    chunk_count: int = 0
    term_gaps: tuple[TermGap, ...] = ()
    ledger_id: int = 0

    def excludes_position(self, position: Position) -> bool:
        """Whether `term_gaps` shows that the snapshot's log has no entry at `position`."""
        return any(
            gap.last_position < position and position.term < gap.next_term for gap in self.term_gaps
        )


class Log:
    """Holds the indexes from `base_index + 1` to `last_index`; `base_index <= snapshot.index`."""

    def __init__(self, snapshot: Snapshot, entries: list[Entry]) -> None:
        self.reset_to_snapshot(snapshot)
        self.append_entries(entries)

    def reset_to_snapshot(self, snapshot: Snapshot) -> None:
        self.snapshot = snapshot
        self.base_index = self.last_index = snapshot.index
        # The first element stands for the entry at `base_index`, whose command is not needed.
        self._entries = [Entry(snapshot.term, snapshot.time_ms, b"")]
        # The running total of entry sizes, parallel to `_entries`.
        self._end_offsets = [0]

    @property
    def last_position(self) -> Position:
        return Position(self._entries[-1].term, self.last_index)

    @property
    def ledger_id(self) -> int:
        """Tells apart the logs of one cluster that have equal positions and no common entry.

        It is drawn at the first entry, or by a restore. An upgrade derives it from the state.
        """
        if self.snapshot.index == 0 and self.last_index > 0:
            return self.get_entry(1).ledger_id
        return self.snapshot.ledger_id

    def list_term_gaps(self) -> tuple[TermGap, ...]:
        return self.describe_snapshot(self.last_index).term_gaps

    def find_recovery_epoch(self) -> int:
        """Return the first term after the latest restore or forced recovery, or 0."""
        gaps = self.list_term_gaps()
        return gaps[-1].next_term if gaps else 0

    def get_entry(self, index: int) -> Entry:
        if index < self.base_index:
            raise IndexError(f"index {index} is before base_index {self.base_index}")
        return self._entries[index - self.base_index]

    def get_position(self, index: int) -> Position:
        return Position(self.get_entry(index).term, index)

    def has_position(self, position: Position) -> bool:
        term, index = position
        return self.base_index <= index <= self.last_index and self.get_entry(index).term == term

    def get_entries(self, first_index: int, max_bytes: int | None = None) -> list[Entry]:
        """Return the entries from `first_index` on, up to the one that reaches `max_bytes`."""
        start = first_index - self.base_index
        if max_bytes is None:
            return self._entries[start:]
        end = bisect_left(self._end_offsets, self._end_offsets[start - 1] + max_bytes, start)
        return self._entries[start : end + 1]

    def count_bytes(self, after_index: int, last_index: int) -> int:
        offsets, base_index = self._end_offsets, self.base_index
        return offsets[last_index - base_index] - offsets[after_index - base_index]

    def find_possible_match(self, position: Position) -> int:
        """Return the last index at which this log can match a log that contains `position`.

        Terms never decrease along a log. The result is below `base_index` if no index qualifies.
        """
        entry_count = bisect_right(self._entries, position.term, key=attrgetter("term"))
        return min(position.log_index, self.base_index + entry_count - 1)

    def describe_snapshot(self, index: int) -> Snapshot:
        """Return the snapshot of the state at `index`, without its chunk count."""
        gaps, entry = list(self.snapshot.term_gaps), self.get_entry(index)
        term = self.snapshot.term
        while term < entry.term:
            last_index = self.find_possible_match(Position(term, index))
            next_term = self.get_entry(last_index + 1).term
            if next_term - term >= MIN_TERM_GAP:
                gaps.append(TermGap(Position(term, last_index), next_term))
            term = next_term
        ledger_id = self.ledger_id if index else 0
        return Snapshot(index, entry.term, entry.time_ms, 0, tuple(gaps), ledger_id)

    def append_entries(self, entries: list[Entry]) -> None:
        offset = self._end_offsets[-1]
        for entry in entries:
            offset += len(entry.command) + ENTRY_OVERHEAD_BYTES
            self._end_offsets.append(offset)
        self._entries += entries
        self.last_index += len(entries)

    def truncate_after(self, index: int) -> None:
        del self._entries[index - self.base_index + 1 :]
        del self._end_offsets[index - self.base_index + 1 :]
        self.last_index = index

    def compact(self, snapshot: Snapshot, trailing_bytes: int) -> None:
        """Drop the entries that `snapshot` covers, except for the last `trailing_bytes`."""
        end_offset = self._end_offsets[snapshot.index - self.base_index]
        dropped_count = bisect_left(self._end_offsets, end_offset - trailing_bytes)
        del self._entries[:dropped_count]
        del self._end_offsets[:dropped_count]
        self.base_index += dropped_count
        self.snapshot = snapshot
