"""The replica's end of the feed through which the node's store follows the blob table. No I/O.

The store polls. Each update holds the changes since the previous one, or the whole table if those
are unknown, in as many parts as its size needs. The feed also carries the check that gates a
recovering node's rejoin.
"""

from msgspec import Struct
from msgspec.structs import replace

from rollex.exchange.blobs import BlobState, BlobTable
from rollex.protocol.blobs import DIGEST_BYTES

# The RPC method on the replica's port: an encoded FeedRequest in, an encoded FeedUpdate out.
FEED_METHOD = 64
# In one part of the whole table, of the pinned blobs and of the kept ones.
MAX_DIGESTS_PER_PART = 2**17


class FeedRequest(Struct, frozen=True, array_like=True):
    # The position of the last update that the store applied.
    position: int | None
    completed_check_id: int | None
    # Blobs, pinned or kept, that were missing when the latest check began and still are.
    unrepaired_count: int
    is_registered: bool = True
    # The size of the store's files, with garbage and spare packs.
    disk_bytes: int = 0
    # Live blobs that the store has lacked for several seconds.
    overdue_count: int = 0
    # Set while the store's writes hang or fail.
    disk_fault: str | None = None
    # Set while the store refuses puts for lack of space.
    is_disk_full: bool = False
    # While the store is receiving the whole table: its position, and the parts received.
    table_position: int | None = None
    part_count: int = 0
    # Live blobs that the other stores have said they lack too.
    lost_count: int = 0


class FeedUpdate(Struct, frozen=True, array_like=True):
    """Concatenated digests by their new state. `pinned` overrides `kept`."""

    position: int
    time_ms: int
    # The incarnation that the ledger has on record for this node's store; 0 if none.
    incarnation: int
    # If set, every blob that is not listed is deleted.
    is_complete: bool
    pinned: bytes
    kept: bytes
    deleted: bytes
    # Asks the store to report when it holds a verified copy of every pinned blob.
    check_id: int | None
    # The run's limit on each node's disk use, within which the store may postpone compaction.
    disk_limit_mb: float | None = None
    run_id: bytes = b""
    # For some of `deleted`, the time before which the ledger refuses their bulk receipts.
    revocation_times_ms: dict[bytes, int] = {}
    # If `is_complete`, the update is the concatenation of its parts.
    part_index: int = 0
    is_last_part: bool = True
    # The time of the replica's last committed entry, which the state may not include yet.
    commit_time_ms: int = 0


def split_digests(data: bytes) -> list[bytes]:
    return [data[offset : offset + DIGEST_BYTES] for offset in range(0, len(data), DIGEST_BYTES)]


class BlobFeed:
    """Serves one store. `first_position` is random, below 2**62, to tell replica runs apart."""

    def __init__(self, node_index: int, first_position: int) -> None:
        self._node_index = node_index
        self._position = first_position
        # The latest update, unless it was complete. It is sent again if the store missed it.
        self._last_changes: FeedUpdate | None = None
        # The latest update, if it was complete, until the store has applied it.
        self._whole_table: FeedUpdate | None = None
        self._check_id: int | None = None
        self._is_repaired = False

    @property
    def is_repaired(self) -> bool:
        """Whether the store has completed the latest `start_repair_check`."""
        return self._is_repaired

    def start_repair_check(self) -> None:
        """Have the store fetch and verify every blob that is pinned in the applied state.

        The check begins once the store's new incarnation is applied, and so covers every receipt
        from the disk that was lost. That takes a quorum without this node.
        """
        self._position += 1
        self._last_changes = None
        self._check_id = self._position
        self._is_repaired = False

    def create_update(
        self,
        request: FeedRequest,
        table: BlobTable,
        time_ms: int,
        disk_limit_mb: float | None = None,
        run_id: bytes = b"",
    ) -> FeedUpdate:
        """Answer a poll from the applied state, which must contain committed entries only."""
        if self._check_id is not None and request.completed_check_id == self._check_id:
            self._check_id = None
            self._is_repaired = True
        if self._last_changes is not None and request.position == self._position - 1:
            return self._last_changes
        if self._whole_table is not None and request.table_position == self._position:
            return _slice_part(self._whole_table, request.part_count)
        changes = table.take_changes()
        is_complete = changes is None or request.position != self._position
        groups: dict[BlobState, list[bytes]] = {state: [] for state in BlobState}
        if changes is None or is_complete:
            # One join of all digests would allocate 80 bytes for each, and miss the CPU's cache.
            groups[BlobState.PINNED] += map(b"".join, table.pinned.shards)
            # Repair follows this order, and permanent blobs are the few that matter most.
            groups[BlobState.KEPT] += map(
                b"".join, [table.permanent, table.bundles, *table.retained.shards]
            )
            # The store may hold these under a receipt without ever having seen them live.
            groups[BlobState.DELETED] += (
                digest
                for digest in table.revocation_times_ms
                if table.get_state(digest) is BlobState.DELETED
            )
        else:
            for digest, state in changes.items():
                groups[state].append(digest)
        self._position += 1
        update = FeedUpdate(
            position=self._position,
            time_ms=time_ms,
            incarnation=table.incarnations.get(self._node_index, 0),
            is_complete=is_complete,
            pinned=b"".join(groups[BlobState.PINNED]),
            kept=b"".join(groups[BlobState.KEPT]),
            deleted=b"".join(groups[BlobState.DELETED]),
            check_id=self._check_id,
            disk_limit_mb=disk_limit_mb,
            run_id=run_id,
            revocation_times_ms={
                digest: table.revocation_times_ms[digest]
                for digest in table.revocation_times_ms.keys() & groups[BlobState.DELETED]
            },
        )
        self._last_changes = None if is_complete else update
        self._whole_table = update if is_complete else None
        return _slice_part(update, 0) if is_complete else update


def _slice_part(update: FeedUpdate, part_index: int) -> FeedUpdate:
    part_bytes = MAX_DIGESTS_PER_PART * DIGEST_BYTES
    start, end = part_index * part_bytes, (part_index + 1) * part_bytes
    return replace(
        update,
        pinned=update.pinned[start:end],
        kept=update.kept[start:end],
        part_index=part_index,
        is_last_part=end >= max(len(update.pinned), len(update.kept)),
    )


class TableAssembler:
    """The store's end: joins the parts of the whole table."""

    def __init__(self) -> None:
        self._parts: list[FeedUpdate] = []

    def request_next_part(self, request: FeedRequest) -> FeedRequest:
        if not self._parts:
            return request
        return replace(request, table_position=self._parts[0].position, part_count=len(self._parts))

    def add_part(self, part: FeedUpdate) -> FeedUpdate | None:
        """Take the answer to the latest request, and return the update once it is whole."""
        parts = [*self._parts[: part.part_index], part]
        self._parts = [] if part.is_last_part else parts
        if not part.is_last_part:
            return None
        pinned, kept = (
            b"".join(each.pinned for each in parts),
            b"".join(each.kept for each in parts),
        )
        return replace(part, pinned=pinned, kept=kept)
