"""One node's disk, page cache and marker. Production's `Replay` interprets the records."""

import copy
from dataclasses import dataclass, field

from rollex.consensus.durability import DurableState, Marker, Record, Replay, Write


@dataclass
class Image:
    """The fsynced content of a data directory."""

    records: list[tuple[Marker, Record]] = field(default_factory=list)
    snapshots: dict[int, list[bytes]] = field(default_factory=dict)
    # A dict, because the order of a set of bytes differs between interpreter runs.
    blobs: dict[bytes, None] = field(default_factory=dict)

    def clone(self) -> "Image":
        return Image(copy.copy(self.records), copy.copy(self.snapshots), copy.copy(self.blobs))


class SimulatedDisk:
    def __init__(self) -> None:
        self.image = Image()
        self.marker: Marker | None = None
        # Written but not fsynced: it survives a process crash, and may survive a power loss.
        self.cached_record: tuple[Marker, Record] | None = None
        # Every (term, index) that was ever fsynced here, even if the disk has since lost it.
        self.synced_positions: set[tuple[int, int]] = set()
        self.is_full = False
        self.max_sync_time = 4
        self._last_name = Marker(0, 0)

    def load_state(self, disk_id: int) -> tuple[DurableState, list[bytes]]:
        replay = Replay(self.marker)
        for name, record in filter(None, [*self.image.records, self.cached_record]):
            replay.add_record(name, record)
        self._last_name = Marker(disk_id, replay.write_count)
        state = replay.build_state()
        if state.snapshot.index and state.snapshot.index not in self.image.snapshots:
            state = DurableState(state.term, state.voted_for)
        if replay.has_marked_record and not state.is_current:
            self.marker = None
        return state, self.image.snapshots.get(state.snapshot.index, [])

    def begin_write(self, write: Write) -> None:
        self.sync_cache()
        if write.snapshot_chunks is not None:
            self.image.snapshots[write.record.snapshot.index] = write.snapshot_chunks
        self._last_name = Marker(self._last_name.disk_id, self._last_name.write_count + 1)
        self.cached_record = (self._last_name, write.record)

    def finish_write(self, write: Write) -> None:
        self.sync_cache()
        if write.is_disk_current:
            self.marker = self._last_name
        image, snapshot_index = self.image, write.record.snapshot.index
        if any(index < snapshot_index for index in image.snapshots):
            image.snapshots = {i: s for i, s in image.snapshots.items() if i >= snapshot_index}
            while len(image.records) > 1 and _get_last_index(image.records[0][1]) <= snapshot_index:
                del image.records[0]

    def sync_cache(self) -> None:
        if self.cached_record is not None:
            record = self.cached_record[1]
            for index, entry in enumerate(record.entries, record.first_index):
                self.synced_positions.add((entry.term, index))
            self.image.records.append(self.cached_record)
            self.cached_record = None

    def lose_power(self, *, keeps_cache: bool) -> None:
        if keeps_cache:
            self.sync_cache()
        self.cached_record = self.marker = None


def _get_last_index(record: Record) -> int:
    return record.first_index + len(record.entries) - 1
