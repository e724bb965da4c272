"""What a node writes to its disk, and what a sequence of such writes adds up to."""

from msgspec import Struct, field

from rollex.consensus.log import Entry, Snapshot


class Record(Struct, frozen=True, array_like=True):
    """One atomic update: `entries` replace the log from `first_index` on."""

    term: int
    voted_for: int | None
    snapshot: Snapshot
    first_index: int
    entries: list[Entry]
    commit_index: int = 0
    has_lost_data: bool = False
    # Whether a witness has ever reported to this node, and whether an independent one has.
    has_witness: bool = False
    has_independent_witness: bool = False
    # The highest that the node has seen, by node index. Empty while all are 0.
    replacement_counts: tuple[int, ...] = ()
    # The ledger time of the latest commit point that an independent witness has had on its disk.
    witnessed_time_ms: int = 0
    # A record must not end with a zero byte, which would look like a torn write.
    terminator: bool = False


class Write(Struct, frozen=True):
    """Asks the host to make `record` durable, and then to call `Node.confirm_write`."""

    record: Record
    # The content of `record.snapshot` if it came from a peer. It must be durable before `record`.
    snapshot_chunks: list[bytes] | None
    # False during recovery. If True, the marker is updated after the fsync.
    is_disk_current: bool
    # The log's, for the marker.
    ledger_id: int = 0


class Marker(Struct, frozen=True, array_like=True):
    """Names one record. `disk_id` is drawn at each start, so no two records share a name."""

    disk_id: int
    write_count: int


class DurableState(Struct):
    """`entries` follow `snapshot`. `is_current` means that no confirmed write is missing.

    `has_lost_data` means that the disk was found empty, damaged or older than its marker, and
    that the node has not recovered since. After a reboot, normally neither is set.

    `has_lost_blobs` says the same of the store's directory. It is not logged, since that directory
    shows its own loss until it is repaired or put back.
    """

    term: int = 0
    voted_for: int | None = None
    snapshot: Snapshot = Snapshot()
    entries: list[Entry] = field(default_factory=list)
    is_current: bool = False
    commit_index: int = 0
    has_lost_data: bool = True
    has_lost_blobs: bool = False
    has_witness: bool = False
    has_independent_witness: bool = False
    # Whether a marker or the start record shows that the node may have been a voter.
    has_marker: bool = False
    replacement_counts: tuple[int, ...] = ()
    witnessed_time_ms: int = 0


class Replay:
    """Rebuilds the state from the readable records of a disk, oldest first."""

    def __init__(self, marker: Marker | None) -> None:
        self.write_count = 0
        self.marker = marker
        self.has_marked_record = False
        self._is_end_missing = False
        self._last_record = Record(0, None, Snapshot(), 1, [], has_lost_data=True)
        self._first_index = 1
        self._entries: list[Entry] = []

    def add_record(self, name: Marker, record: Record) -> None:
        kept_count = record.first_index - self._first_index
        if name.write_count != self.write_count + 1 or not 0 <= kept_count <= len(self._entries):
            # The earlier entries are replaced, or a record that may have replaced them is missing.
            self._first_index, kept_count = record.first_index, 0
        self._entries[kept_count:] = record.entries
        self._last_record = record
        self.write_count = name.write_count
        self.has_marked_record |= name == self.marker
        self._is_end_missing = False

    def add_damage(self) -> None:
        """Note unreadable records. If a readable one follows, its name shows what is missing."""
        self._is_end_missing = True

    def build_state(self) -> DurableState:
        record = self._last_record
        state = DurableState(record.term, record.voted_for, record.snapshot)
        state.has_witness, state.has_marker = record.has_witness, self.marker is not None
        state.has_independent_witness = record.has_independent_witness
        state.replacement_counts = record.replacement_counts
        state.witnessed_time_ms = record.witnessed_time_ms
        covered_count = record.snapshot.index + 1 - self._first_index
        if covered_count >= 0:
            state.entries = self._entries[covered_count:]
            state.is_current = self.has_marked_record
            is_rolled_back = self.marker is not None and not self.has_marked_record
            state.has_lost_data = record.has_lost_data or is_rolled_back or self._is_end_missing
            state.commit_index = record.commit_index
        return state
