"""Every decision of a blob store: which receipts to give, what to delete and what to repair.

No I/O and no clock: feed updates, completed writes and the local time go in.

The invariant behind "two copies": a blob is deleted only if it is not live in a state whose
ledger time is past every receipt given for it, and which has superseded the receipts of all
earlier runs of this store. No later log entry can then pin it with a receipt of this store.
"""

import heapq
import itertools
from collections.abc import Collection, Iterable, Iterator
from random import Random

from msgspec import Struct

from rollex.exchange.tables import DigestMap
from rollex.ledger.blob_feed import FeedRequest, FeedUpdate, split_digests
from rollex.protocol.blobs import DIGEST_BYTES, Receipt, get_receipt_lifetime_ms

# A blob is often pinned before its third copy has arrived from the writer.
REPAIR_DELAY_S = 1.0
REPAIR_RETRY_DELAY_S = 0.5
# The delay before peers that lacked a blob are asked for it again.
ABSENT_RETRY_DELAY_S = 10.0
DIGESTS_PER_BATCH = 256
# Bounds the time that a step of an update, or a `collect_garbage` call, holds the event loop.
DIGESTS_PER_STEP = 512
# Random low bits keep incarnations distinct when a store sees an old ledger state.
INCARNATION_RANDOM_BITS = 30


class _BlobRecord(Struct, gc=False):
    """One record serves all purposes, since each lookup among so many misses the CPU's cache."""

    # The expiry of the latest receipt, which stays valid even if the copy fails to be read.
    expires_at_ms: int = 0
    is_verified: bool = False
    is_live: bool = False
    is_pinned: bool = False
    # The number of the latest update that listed the blob as live.
    update_number: int = 0


class _Schedule:
    """Batches of digests, each due at some time."""

    def __init__(self) -> None:
        # The cyclic garbage collector stops visiting a tuple that holds no container.
        self._heap: list[tuple[float, int, tuple[bytes, ...]]] = []
        self._order = itertools.count()

    def add_digests(self, due_at: float, digests: list[bytes]) -> None:
        for offset in range(0, len(digests), DIGESTS_PER_BATCH):
            batch = tuple(digests[offset : offset + DIGESTS_PER_BATCH])
            heapq.heappush(self._heap, (due_at, next(self._order), batch))

    def is_due(self, now: float) -> bool:
        return bool(self._heap) and self._heap[0][0] < now

    def pop_batch(self, now: float) -> tuple[bytes, ...]:
        """Return a batch that was due before `now`, or an empty one."""
        return heapq.heappop(self._heap)[2] if self.is_due(now) else ()


class Inventory:
    """The state of one run of one store.

    `stored_digests` are the blobs found on disk at the start. They count as missing until a
    repair, which reads the local disk before it asks a peer, has verified them.
    """

    def __init__(self, node_index: int, stored_digests: Iterable[bytes], random: Random) -> None:
        self.node_index = node_index
        self.incarnation = 0
        # True from the first state that has `incarnation` on record. Receipts need it.
        self.is_registered = False
        self.disk_limit_mb: float | None = None
        self._random = random
        self._position: int | None = None
        self._time_ms = 0
        self._may_delete = False
        self._update_number = 0
        # Every blob that is live or has a verified copy. A garbage check removes the record.
        self._records: DigestMap[_BlobRecord] = DigestMap()
        # The live blobs without a verified copy.
        self._missing: set[bytes] = set()
        # Due in ledger ms. Every stored blob that is not live is in here.
        self._garbage_checks = _Schedule()
        self._garbage_checks.add_digests(0, list(stored_digests))
        # Due in local seconds, by whether the blobs are pinned.
        self._repairs = {True: _Schedule(), False: _Schedule()}
        self._check_id: int | None = None
        # The blobs that were missing when the check began and still are. Only the pinned ones,
        # the blockers, delay the node's vote, but the node is not repaired until it has all.
        self._unrepaired: set[bytes] = set()
        self._check_blockers: set[bytes] = set()

    @property
    def missing_count(self) -> int:
        return len(self._missing)

    @property
    def needs_registration(self) -> bool:
        """Whether `RegisterStore(node_index, incarnation)` must be submitted, again if need be."""
        return self.incarnation > 0 and not self.is_registered

    @property
    def is_current(self) -> bool:
        """Whether this run has registered, and verified or fetched all that was live by then."""
        return self.is_registered and not self._unrepaired

    @property
    def has_garbage_checks(self) -> bool:
        """Whether `collect_garbage` has work to do."""
        return self._may_delete and self._garbage_checks.is_due(self._time_ms)

    def create_feed_request(self) -> FeedRequest:
        completed_check_id = None if self._check_blockers else self._check_id
        return FeedRequest(self._position, completed_check_id, len(self._unrepaired))

    def apply_update_in_steps(self, update: FeedUpdate, now_s: float) -> Iterator[None]:
        """Apply the answer to the latest `create_feed_request`, a step for each iteration.

        Any other method may be called between two steps. Until the last step the store deletes
        nothing, and its receipts are those that it would give had the update not yet arrived.
        """
        self._may_delete = False
        self._update_number += 1
        due_at_s = now_s + (0 if update.is_complete else REPAIR_DELAY_S)
        for data, is_pinned in ((update.kept, False), (update.pinned, True)):
            for digests in _split_steps(data):
                self._add_live(digests, is_pinned, due_at_s)
                yield
        for digests in (
            self._find_unlisted() if update.is_complete else _split_steps(update.deleted)
        ):
            self._remove_live(digests)
            yield
        self._finish_update(update, now_s)

    def issue_receipt(self, digests: list[bytes], *, is_bulk: bool) -> Receipt:
        """Guarantee blobs that have just been fsynced. Requires `is_registered`."""
        expires_at_ms = self._time_ms + get_receipt_lifetime_ms(is_bulk=is_bulk)
        self._hold_blobs(digests, expires_at_ms)
        return Receipt(self.node_index, self.incarnation, expires_at_ms)

    def record_copies(self, digests: list[bytes]) -> None:
        """Note durable, verified copies that no receipt was asked for."""
        self._hold_blobs(digests, 0)

    def record_corruption(self, digest: bytes, now_s: float) -> None:
        """Note that the local copy failed its checksum or could not be read."""
        if record := self._records.get_shard(digest).get(digest):
            record.is_verified = False
            if record.is_live and digest not in self._missing:
                self._missing.add(digest)
                self._schedule_repairs([digest], now_s)

    def collect_garbage(self) -> list[bytes]:
        """Return blobs that the caller must delete before it records another write."""
        garbage = []
        check_count = 0
        while check_count < DIGESTS_PER_STEP and self.has_garbage_checks:
            batch = self._garbage_checks.pop_batch(self._time_ms)
            check_count += len(batch)
            for digest in batch:
                shard = self._records.get_shard(digest)
                record = shard.get(digest)
                if record is None or (not record.is_live and record.expires_at_ms < self._time_ms):
                    shard.pop(digest, None)
                    garbage.append(digest)
        return garbage

    def take_repairs(self, now_s: float) -> list[bytes]:
        """Return missing blobs to fetch, pinned ones first. Report back with `finish_repairs`."""
        digests: list[bytes] = []
        for is_pinned in (True, False):
            schedule = self._repairs[is_pinned]
            while len(digests) < DIGESTS_PER_BATCH and (batch := schedule.pop_batch(now_s)):
                digests += [digest for digest in batch if digest in self._missing]
        return list(dict.fromkeys(digests))

    def finish_repairs(
        self, digests: list[bytes], absent_digests: Collection[bytes], now_s: float
    ) -> None:
        """Reschedule those of `digests` that are still missing.

        `absent_digests` are those that every peer said it lacks. Waiting for them cannot help,
        and usually the peers have applied a deletion that this node has not.
        """
        self._unrepaired.difference_update(absent_digests)
        self._check_blockers.difference_update(absent_digests)
        missing = [digest for digest in digests if digest in self._missing]
        absent = [digest for digest in missing if digest in absent_digests]
        unfetched = [digest for digest in missing if digest not in absent_digests]
        self._schedule_repairs(absent, now_s + ABSENT_RETRY_DELAY_S)
        self._schedule_repairs(unfetched, now_s + REPAIR_RETRY_DELAY_S)

    def _finish_update(self, update: FeedUpdate, now_s: float) -> None:
        self._position = update.position
        self.disk_limit_mb = update.disk_limit_mb
        was_registered = self.is_registered
        self._update_incarnation(update)
        # A restarted replica replays states that lack blobs which were already seen to be live.
        self._may_delete = update.time_ms > self._time_ms and update.incarnation == self.incarnation
        self._time_ms = max(self._time_ms, update.time_ms)

        has_new_check = update.check_id not in (None, self._check_id)
        if update.incarnation == self.incarnation and (has_new_check or not was_registered):
            self._check_id = update.check_id
            self._unrepaired = set(self._missing)
            self._check_blockers = {digest for digest in self._missing if self._is_pinned(digest)}
            self._repairs[True].add_digests(now_s, sorted(self._check_blockers))

    def _update_incarnation(self, update: FeedUpdate) -> None:
        if self.incarnation == 0 or update.incarnation > self.incarnation:
            generation = (update.incarnation >> INCARNATION_RANDOM_BITS) + 1
            random_bits = self._random.getrandbits(INCARNATION_RANDOM_BITS)
            self.incarnation = generation << INCARNATION_RANDOM_BITS | random_bits
            self.is_registered = False
        elif update.incarnation == self.incarnation:
            self.is_registered = True
        elif update.time_ms > self._time_ms:
            # The operator has restored the ledger to a state from before the registration.
            self.is_registered = False

    def _find_unlisted(self) -> Iterator[list[bytes]]:
        """Yield, shard by shard, the live blobs that the current update has not listed."""
        for shard in filter(None, self._records.shards):
            yield [
                digest
                for digest, record in shard.items()
                if record.is_live and record.update_number != self._update_number
            ]

    def _remove_live(self, digests: list[bytes]) -> None:
        for digest in digests:
            if record := self._records.get_shard(digest).get(digest):
                record.is_live = False
        self._clear_missing(digests)
        self._garbage_checks.add_digests(0, digests)

    def _add_live(self, digests: list[bytes], is_pinned: bool, due_at_s: float) -> None:
        unscheduled = []
        for digest in digests:
            record = self._ensure_record(digest)
            # A missing blob is already scheduled. It is scheduled again to raise its priority.
            if not record.is_verified and (
                digest not in self._missing or is_pinned > record.is_pinned
            ):
                unscheduled.append(digest)
            record.is_live = True
            record.is_pinned = is_pinned
            record.update_number = self._update_number
        self._missing.update(unscheduled)
        self._repairs[is_pinned].add_digests(due_at_s, unscheduled)

    def _ensure_record(self, digest: bytes) -> _BlobRecord:
        shard = self._records.get_shard(digest)
        record = shard.get(digest)
        if record is None:
            record = shard[digest] = _BlobRecord()
        return record

    def _is_pinned(self, live_digest: bytes) -> bool:
        return self._records.get_shard(live_digest)[live_digest].is_pinned

    def _schedule_repairs(self, digests: list[bytes], due_at_s: float) -> None:
        for is_pinned, schedule in self._repairs.items():
            schedule.add_digests(due_at_s, [d for d in digests if self._is_pinned(d) == is_pinned])

    def _hold_blobs(self, digests: list[bytes], expires_at_ms: int) -> None:
        for digest in digests:
            record = self._ensure_record(digest)
            record.is_verified = True
            if record.expires_at_ms < expires_at_ms:
                record.expires_at_ms = expires_at_ms
        self._clear_missing(digests)
        self._garbage_checks.add_digests(expires_at_ms, digests)

    def _clear_missing(self, digests: list[bytes]) -> None:
        if self._missing:
            self._missing.difference_update(digests)
            self._unrepaired.difference_update(digests)
            self._check_blockers.difference_update(digests)


def _split_steps(data: bytes) -> Iterator[list[bytes]]:
    step_bytes = DIGESTS_PER_STEP * DIGEST_BYTES
    for offset in range(0, len(data), step_bytes):
        yield split_digests(data[offset : offset + step_bytes])
