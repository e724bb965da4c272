"""Which blobs the stores must hold, and which receipts prove that they do."""

import sys
from collections.abc import Iterable
from enum import IntEnum
from itertools import islice

from msgspec import Struct, field

from rollex.exchange.tables import DigestMap
from rollex.protocol.blobs import (
    BULK_RECEIPT_LIFETIME_MS,
    REQUIRED_COPY_COUNT,
    Receipt,
    StoredPayload,
    Upload,
)
from rollex.protocol.errors import Reason, RefusedError

# Bounds memory while the store that follows the table is paused.
MAX_TRACKED_CHANGES = 250_000
# Finding the oldest entry of a dict means skipping every deleted one, so the dicts are short.
_SEGMENT_LENGTH = 1024
_REVOCATION_PRUNE_DELAY_MS = 30_000


class BlobState(IntEnum):
    DELETED = 0
    # Retained or permanent: a store that lacks it repairs it in the background.
    KEPT = 1
    # Still needed for training: a recovering node waits for it before it rejoins.
    PINNED = 2


# Reading a member through its class costs as much as three calls.
_DELETED, _KEPT, _PINNED = BlobState


# By blob, the number of some of its payloads, and their size unless the blob is one payload.
PayloadTotals = dict[bytes, tuple[int, int]]


def add_payloads(totals: PayloadTotals, samples: Iterable[StoredPayload]) -> PayloadTotals:
    for sample in samples:
        if digest := sample.bundle_digest:
            count, size = totals.get(digest, (0, 0))
            totals[digest] = count + 1, size + sample.payload_size
        else:
            totals[sample.payload_digest] = totals.get(sample.payload_digest, (0, 0))[0] + 1, 0
    return totals


def is_receipt_revoked(expires_at_ms: int, revoked_at_ms: int) -> bool:
    """Return whether the bulk receipt that expires at `expires_at_ms` predates the revocation."""
    return expires_at_ms - BULK_RECEIPT_LIFETIME_MS < revoked_at_ms


class BlobTable(Struct, dict=True):
    """Replicated state. A live blob is in `pinned`, `retained`, `bundles` or `permanent`.

    They are independent, because the samples of one bundle are released at different times.
    """

    # Node index to the only incarnation whose receipts are valid.
    incarnations: dict[int, int] = field(default_factory=dict)
    # Digest to size.
    pinned: DigestMap[int] = field(default_factory=DigestMap)
    # Digest to the number of pins beyond the first.
    extra_pin_counts: dict[bytes, int] = field(default_factory=dict)
    # Digest of a pinned bundle to the size of its refused and released payloads.
    unused_sizes: dict[bytes, int] = field(default_factory=dict)
    unused_bytes: int = 0
    # Digest to the key of its segment.
    retained: DigestMap[int] = field(default_factory=DigestMap)
    # Segments map a digest to (size, time of retention in ms). Both levels are oldest first.
    retention_segments: dict[int, dict[bytes, tuple[int, int]]] = field(default_factory=dict)
    last_segment_key: int = 0
    retained_count: int = 0
    # Digest to size. A page's bundle has its retained payloads, and counts in `retained_bytes`.
    bundles: dict[bytes, int] = field(default_factory=dict)
    # Archive page to (digests of its bundles, time of retention in ms), oldest first.
    bundled_pages: dict[int, tuple[list[bytes], int]] = field(default_factory=dict)
    # Every payload whose time of retention is before this is in a page's bundle.
    bundled_until_ms: int = 0
    # The time of retention of the latest blob that `retained` has lost.
    evicted_until_ms: int = 0
    # Digest to size.
    permanent: dict[bytes, int] = field(default_factory=dict)
    pinned_bytes: int = 0
    retained_bytes: int = 0
    permanent_bytes: int = 0
    # Digest to the time before which bulk receipts for it are revoked, oldest first.
    revocation_times_ms: dict[bytes, int] = field(default_factory=dict)

    def __post_init__(self) -> None:
        # Not a field: it is local to one replica, and no snapshot contains it.
        self._changes: dict[bytes, BlobState] | None = None

    def register_store(self, node_index: int, incarnation: int) -> None:
        """Supersede the node's earlier receipts. A delayed older registration has no effect."""
        self.incarnations[node_index] = max(incarnation, self.incarnations.get(node_index, 0))

    def check_receipts(self, receipts: Iterable[Receipt], time_ms: int) -> None:
        """Refuse unless two distinct stores, not restarted since, still guarantee the blobs."""
        node_indexes: dict[int, None] = {}
        for receipt in receipts:
            is_current = receipt.incarnation == self.incarnations.get(receipt.node_index)
            if is_current and time_ms <= receipt.expires_at_ms:
                node_indexes[receipt.node_index] = None
        if len(node_indexes) < REQUIRED_COPY_COUNT:
            raise RefusedError(
                Reason.INVALID_RECEIPT,
                f"{len(node_indexes)} stores have a current, unexpired receipt at ledger time "
                f"{time_ms} ms; expected {REQUIRED_COPY_COUNT}",
            )

    def list_unrevoked_receipts(self, upload: Upload) -> list[Receipt]:
        times_ms = self.revocation_times_ms
        revoked_at_ms = max(
            (times_ms[key] for key, _ in upload.blobs if key in times_ms), default=None
        )
        return [
            receipt
            for receipt in upload.receipts
            if revoked_at_ms is None or not is_receipt_revoked(receipt.expires_at_ms, revoked_at_ms)
        ]

    def revoke_receipts(self, digests: Iterable[bytes], time_ms: int) -> None:
        """Let the stores delete those of `digests` that are not live, despite their receipts."""
        times_ms, cutoff_ms = self.revocation_times_ms, time_ms - BULK_RECEIPT_LIFETIME_MS
        # Receipts that were issued before `cutoff_ms` have expired. The delay amortizes the copy.
        if next(iter(times_ms.values()), time_ms) < cutoff_ms - _REVOCATION_PRUNE_DELAY_MS:
            times_ms = {digest: at_ms for digest, at_ms in times_ms.items() if at_ms >= cutoff_ms}
            self.revocation_times_ms = times_ms
        for digest in digests:
            if self.get_state(digest) is _DELETED:
                times_ms.pop(digest, None)
                times_ms[digest] = time_ms
                self._record_change(digest, _DELETED)

    def pin(self, digest: bytes, size: int, count: int = 1) -> None:
        """Add `count` pins. The blob stays until `unpin` has been called once for each."""
        pinned = self.pinned.get_shard(digest)
        if digest not in pinned:
            pinned[digest] = size
            self.pinned_bytes += size
            self._record_change(digest, _PINNED)
            count -= 1
        if count:
            self.extra_pin_counts[digest] = self.extra_pin_counts.get(digest, 0) + count

    def pin_payloads(self, digest: bytes, size: int, count: int, payload_bytes: int) -> None:
        """Pin a bundle for `count` of its payloads, which have `payload_bytes` together."""
        previous_bytes = self.unused_sizes.get(digest, 0)
        is_pinned = digest in self.pinned.get_shard(digest)
        self.pin(digest, size, count)
        if unused_bytes := max(0, (previous_bytes if is_pinned else size) - payload_bytes):
            self.unused_sizes[digest] = unused_bytes
        elif previous_bytes:
            del self.unused_sizes[digest]
        self.unused_bytes += unused_bytes - previous_bytes

    def unpin_payloads(self, payloads: PayloadTotals, time_ms: int, *, retain: bool) -> None:
        """Release the pin of each sample on its bundle."""
        unused_sizes = self.unused_sizes
        for digest, (count, size) in payloads.items():
            if size:
                unused_sizes[digest] = unused_sizes.get(digest, 0) + size
                self.unused_bytes += size
            self.unpin(digest, time_ms, retain=retain, count=count)

    def unpin(self, digest: bytes, time_ms: int, *, retain: bool, count: int = 1) -> None:
        """Release `count` pins. With `retain`, it stays until `enforce_retention` evicts it."""
        extra_pin_count, pinned = self.extra_pin_counts.get(digest, 0) - count, self.pinned
        if retain:
            self._retain_blob(digest, pinned.get_shard(digest)[digest], time_ms)
        if extra_pin_count > 0:
            self.extra_pin_counts[digest] = extra_pin_count
            return
        if extra_pin_count < -1:
            raise KeyError(f"blob {digest.hex()} has fewer than {count} pins")
        self.extra_pin_counts.pop(digest, None)
        if extra_pin_count < 0:
            self.pinned_bytes -= pinned.get_shard(digest).pop(digest)
            self.unused_bytes -= self.unused_sizes.pop(digest, 0)
            self._record_change(digest, _KEPT if retain else self.get_state(digest))

    def _retain_blob(self, digest: bytes, size: int, time_ms: int) -> None:
        """Make a live blob the last that `enforce_retention` evicts."""
        segments, key = self.retention_segments, self.last_segment_key
        retained = self.retained.get_shard(digest)
        if digest in retained:
            del segments[retained[digest]][digest]
        else:
            self.retained_bytes += size
            self.retained_count += 1
        if (segment := segments.get(key)) is None or len(segment) >= _SEGMENT_LENGTH:
            key = self.last_segment_key = key + 1
            segment = segments[key] = {}
        segment[digest] = (size, time_ms)
        retained[digest] = key

    def keep_forever(self, digest: bytes, size: int) -> None:
        if digest not in self.permanent:
            self.permanent[digest] = size
            self.permanent_bytes += size
            self._record_change(digest, self.get_state(digest))

    def remove_permanent(self, digest: bytes) -> None:
        self.permanent_bytes -= self.permanent.pop(digest, 0)
        self._record_change(digest, self.get_state(digest))

    def add_bundles(self, page_index: int, sizes: dict[bytes, int], since_ms: int) -> None:
        digests = [digest for digest in sizes if digest not in self.bundles]
        self.bundled_pages[page_index] = (digests, since_ms)
        for digest in digests:
            self.bundles[digest] = sizes[digest]
            self.retained_bytes += sizes[digest]
            self._record_change(digest, self.get_state(digest))

    def enforce_retention(self, time_ms: int, max_bytes: int, max_age_ms: int, limit: int) -> bool:
        """Evict up to `limit` of the oldest excess blobs; return whether the limit was reached."""
        cutoff_ms = time_ms - max_age_ms
        # A payload that is also in a bundle goes first, so that it is not counted twice.
        limit = (
            self._evict_payloads(sys.maxsize, self.bundled_until_ms, limit)
            if self.bundled_pages
            else limit
        )
        limit = self._evict_bundles(max_bytes, cutoff_ms, limit, time_ms)
        return self._evict_payloads(max_bytes, cutoff_ms, limit) == 0

    def get_state(self, digest: bytes) -> BlobState:
        if digest in self.pinned.get_shard(digest):
            return _PINNED
        if (
            digest in self.retained.get_shard(digest)
            or digest in self.permanent
            or digest in self.bundles
        ):
            return _KEPT
        return _DELETED

    def find_size(self, digest: bytes) -> int | None:
        """Return the size of a blob of payloads, or None if it is deleted."""
        if (size := self.pinned.get_shard(digest).get(digest)) is not None:
            return size
        if (key := self.retained.get_shard(digest).get(digest)) is not None:
            return self.retention_segments[key][digest][0]
        return self.permanent.get(digest)

    def take_changes(self) -> dict[bytes, BlobState] | None:
        """Return the state of each blob that has changed since the previous call.

        None means that they are unknown: this is the first call, or there were too many.
        """
        changes, self._changes = self._changes, {}
        return changes

    def _record_change(self, digest: bytes, state: BlobState) -> None:
        changes = self._changes
        if changes is not None:
            changes[digest] = state
            if len(changes) > MAX_TRACKED_CHANGES:
                self._changes = None

    def _record_changes(self, states: dict[bytes, BlobState]) -> None:
        if self._changes is not None:
            self._changes |= states
            if len(self._changes) > MAX_TRACKED_CHANGES:
                self._changes = None

    def _evict_bundles(self, max_bytes: int, cutoff_ms: int, limit: int, time_ms: int) -> int:
        """Return what remains of `limit`, as `_evict_payloads` does."""
        while limit and self.bundled_pages:
            page_index, (digests, since_ms) = next(iter(self.bundled_pages.items()))
            if self.retained_bytes <= max_bytes and since_ms >= cutoff_ms:
                break
            del self.bundled_pages[page_index]
            for digest in digests:
                self.retained_bytes -= self.bundles.pop(digest)
                self._record_change(digest, self.get_state(digest))
            # Their bulk receipts would keep them on the disks, outside `disk_limit_mb`.
            self.revoke_receipts(digests, time_ms)
            limit -= 1
        return limit

    def _evict_payloads(self, max_bytes: int, cutoff_ms: int, limit: int) -> int:
        while limit and self.retention_segments:
            key, segment = next(iter(self.retention_segments.items()))
            evicted_digests, retained_bytes = [], self.retained_bytes
            for digest, (size, since_ms) in islice(segment.items(), limit):
                if retained_bytes <= max_bytes and since_ms >= cutoff_ms:
                    break
                retained_bytes -= size
                evicted_digests.append(digest)
                self.evicted_until_ms = since_ms
            self.retained_bytes = retained_bytes
            self.retained_count -= len(evicted_digests)
            for digest, retained in self.retained.pair_with_shards(evicted_digests):
                del segment[digest], retained[digest]
            states = dict.fromkeys(evicted_digests, _DELETED)
            for digest, pinned in self.pinned.pair_with_shards(evicted_digests):
                if digest in pinned or digest in self.permanent or digest in self.bundles:
                    states[digest] = self.get_state(digest)
            self._record_changes(states)
            limit -= len(evicted_digests)
            if segment:
                break
            del self.retention_segments[key]
        return limit
