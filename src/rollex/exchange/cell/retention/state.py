"""The records of what a cell keeps, and of what it has archived."""

from msgspec import Struct, field

from rollex.exchange.blobs import PayloadTotals
from rollex.exchange.uploads import FileUse
from rollex.protocol.batches import BatchContents, BatchId
from rollex.protocol.volumes import Volume


class RetentionState(Struct):
    # A moving average over the whole fleet.
    mean_payload_size: float = 0.0
    # Per page, the IDs that are unissued, not terminal, or consumed after the checkpoint.
    page_reference_counts: dict[int, int] = {}
    finished_page_indexes: list[int] = []
    volumes: list[Volume] = []
    # The digest of each archived page that is not in a volume.
    archived_pages: dict[int, bytes] = {}
    # The pages below this index have reduced records.
    reduced_page_count: int = 0
    # The payloads of the pages below this index are bundled or deleted.
    bundled_page_count: int = 0
    # When each later page was archived. Pages that 0.4.0 archived are left out.
    archive_times_ms: dict[int, int] = {}

    # Batches that the checkpoint covers, whose payloads are still pinned.
    covered_batches: list[BatchContents] = []
    # The pinned samples that have left `covered_batches`: by blob, by page and in all.
    released_payloads: PayloadTotals = {}
    released_page_counts: dict[int, int] = {}
    released_sample_count: int = 0
    # No more are added until those are unpinned.
    is_unpinning: bool = False
    # Batches that a checkpoint covers, and that a running backup needs.
    backup_batches: dict[BatchId, BatchContents] = {}

    # The payloads that the first `counted_ban_count` bans keep, by digest, oldest first.
    counted_ban_count: int = 0
    evidence_payload_sizes: dict[bytes, int] = {}
    evidence_payload_bytes: int = 0
    # In cell 0, under `disk_limit_mb`.
    file_use: FileUse = field(default_factory=FileUse)
    # A moving average of consumed payloads, which a rejected one cannot raise. 0 before the first.
    mean_consumed_size: float = 0.0
