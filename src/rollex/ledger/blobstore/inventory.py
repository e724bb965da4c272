"""Every decision of a blob store: which receipts to give, what to delete and what to repair.

No I/O and no clock: feed updates, completed writes and the local time go in.

The invariant behind "two copies": a blob is deleted only if it is not live in a state whose
ledger time is past every receipt given for it that it has not revoked, and which has superseded the
receipts of all earlier runs of this store. No later log entry can then pin it with a receipt of
this store.
"""

import math
from collections.abc import Collection, Iterable, Iterator
from itertools import chain
from random import Random

from msgspec import Struct

from rollex.exchange.blobs import is_receipt_revoked
from rollex.exchange.tables import DigestMap
from rollex.ledger.blob_feed import FeedRequest, FeedUpdate, TableAssembler, split_digests
from rollex.ledger.blobstore.lost_blobs import LostBlobs
from rollex.ledger.blobstore.schedule import DIGESTS_PER_BATCH, DigestSchedule
from rollex.protocol.blobs import DIGEST_BYTES, Receipt, get_receipt_lifetime_ms
from rollex.protocol.envelopes import check_same_run

# A blob is often pinned before its third copy has arrived from the writer.
REPAIR_DELAY_S = 1.0
REPAIR_RETRY_DELAY_S = 0.5
# The delay before peers that lacked a blob are asked for it again.
ABSENT_RETRY_DELAY_S = 10.0
# A blob that has been missing for this long makes the node unhealthy.
OVERDUE_DELAY_S = 10.0
# Bounds how long a step of an update, `collect_garbage` or `take_repairs` holds the event loop.
DIGESTS_PER_STEP = 512
# Random low bits keep incarnations distinct when a store sees an old ledger state.
INCARNATION_RANDOM_BITS = 30


class _BlobRecord(Struct, gc=False):
    """One record serves all purposes, since each lookup among so many misses the CPU's cache."""

    # The expiry of the latest receipt of each kind. It stays valid if the copy fails to be read.
    expires_at_ms: int = 0
    bulk_expires_at_ms: int = 0
    is_verified: bool = False
    is_live: bool = False
    is_pinned: bool = False
    # The number of the latest update that listed the blob as live.
    update_number: int = 0
    # The number of the latest repair check that does not wait for the blob.
    check_number: int = 0
    # While it is missing: the local time from which it is overdue, and whether it counts as such.
    overdue_at_s: float = 0.0
    is_overdue: bool = False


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
        # That of the first state that has both a run and `incarnation`.
        self._run_id = b""
        self._position: int | None = None
        self._assembler = TableAssembler()
        self._time_ms = self._commit_time_ms = 0
        self._may_delete = False
        self._update_number = 0
        # Every blob that is live or has a verified copy. A garbage check removes the record.
        self._records: DigestMap[_BlobRecord] = DigestMap()
        # Due in ledger ms. Every stored blob that is not live is in here.
        self._garbage_checks = DigestSchedule()
        self.record_unverified_copies(list(stored_digests))
        # Due in local seconds, by whether the blobs are pinned. Every missing blob is in here.
        self._repairs = {True: DigestSchedule(), False: DigestSchedule()}
        # Due in local seconds, at `overdue_at_s`.
        self._overdue_checks = DigestSchedule()
        # A repair check begins with each registration, and when the replica asks for one.
        self._check_number = 0
        self._check_id: int | None = None
        # The live blobs without a verified copy. Sets of them would hold the event loop too long.
        self.missing_count = 0
        # Those that have been missing for OVERDUE_DELAY_S, unless no peer has them either.
        self.overdue_count = 0
        self.lost_blobs = LostBlobs()
        # Those that have had no verified copy since the check began. Only the pinned ones delay
        # the node's vote, but the node is not repaired until it has all.
        self._unrepaired_count = 0
        self._pinned_missing_count = 0
        self._pinned_unrepaired_count = 0

    @property
    def needs_registration(self) -> bool:
        """Whether `RegisterStore(node_index, incarnation)` must be submitted, again if need be."""
        return self.incarnation > 0 and not self.is_registered

    @property
    def is_current(self) -> bool:
        """Whether this run has registered, and verified or fetched all that was live by then."""
        return self.is_registered and self._unrepaired_count == 0

    @property
    def may_delay_vote(self) -> bool:
        """Whether the node's replica may be waiting for repair."""
        return not self.is_registered or self._pinned_unrepaired_count > 0

    @property
    def may_discard_unlisted(self) -> bool:
        """Whether no needed copy can be in the records that the scan at the start missed."""
        return self._may_delete and self.is_current

    @property
    def has_garbage_checks(self) -> bool:
        """Whether `collect_garbage` has work to do."""
        return self._may_delete and self._garbage_checks.is_due(self._time_ms)

    def has_repairs(self, now_s: float) -> bool:
        """Whether `take_repairs` has work to do."""
        return any(schedule.is_due(now_s) for schedule in self._repairs.values())

    def is_missing(self, digest: bytes) -> bool:
        return bool(self._find_missing([digest]))

    def is_pinned(self, digest: bytes) -> bool:
        record = self._records.get_shard(digest).get(digest)
        return record is not None and record.is_live and record.is_pinned

    def needs_earlier_copy(self, digest: bytes) -> bool:
        """Whether the ledger may rely on a copy that an earlier run wrote."""
        record = self._records.get_shard(digest).get(digest)
        if record is None:
            return not self.is_registered
        is_exempt = self.is_registered and record.check_number == self._check_number
        return not (record.is_verified or is_exempt)

    def create_feed_request(self, disk_bytes: int = 0) -> FeedRequest:
        completed_check_id = None if self._pinned_unrepaired_count else self._check_id
        request = FeedRequest(
            self._position,
            completed_check_id,
            self._unrepaired_count,
            self.is_registered,
            disk_bytes,
            self.overdue_count,
            lost_count=len(self.lost_blobs),
        )
        return self._assembler.request_next_part(request)

    def apply_update_in_steps(self, part: FeedUpdate, now_s: float) -> Iterator[None]:
        """Apply the answer to the latest `create_feed_request`, a step for each iteration.

        Any other method may be called between two steps. Until the last step the store deletes
        nothing, and its receipts are those that it would give had the update not yet arrived.
        """
        if (update := self._assembler.add_part(part)) is None:
            return
        if self._run_id and update.run_id:
            check_same_run(self._run_id, update.run_id)
        self._may_delete = False
        self._update_number += 1
        due_at_s = now_s + (0 if update.is_complete else REPAIR_DELAY_S)
        for data, is_pinned in ((update.kept, False), (update.pinned, True)):
            for digests in _split_steps(data):
                self._add_live(digests, is_pinned, due_at_s, now_s)
                yield
        unlisted = self._find_unlisted() if update.is_complete else ()
        for digests in chain(unlisted, _split_steps(update.deleted)):
            self._remove_live(digests, update.revocation_times_ms)
            yield
        while digests_due := self._overdue_checks.pop_batch(now_s):
            for record in self._find_missing(digests_due).values():
                self._set_overdue(record, record.overdue_at_s < now_s)
            yield
        self._finish_update(update, now_s)

    def issue_receipt(self, digests: list[bytes], *, is_bulk: bool) -> Receipt:
        """Guarantee blobs that have just been fsynced. Requires `is_registered`.

        Deletion follows the applied time, so any expiry is safe. It counts from the last committed
        entry, or a lagging applier would make it useless. The ledger and `_remove_live` both decide
        from the expiry whether a revocation covers a bulk receipt, so they agree at any lag.
        """
        issued_at_ms = max(self._time_ms, self._commit_time_ms)
        expires_at_ms = issued_at_ms + get_receipt_lifetime_ms(is_bulk=is_bulk)
        self._retain_blobs(digests, expires_at_ms, is_bulk=is_bulk)
        return Receipt(self.node_index, self.incarnation, expires_at_ms)

    def record_commit_time(self, time_ms: int) -> None:
        """Keep receipts useful while the replica's applier gives no update."""
        self._commit_time_ms = max(self._commit_time_ms, time_ms)

    def record_copies(self, digests: list[bytes]) -> None:
        """Note durable, verified copies that no receipt was asked for."""
        self._retain_blobs(digests, 0, is_bulk=False)

    def record_unverified_copies(self, digests: list[bytes]) -> None:
        """Note copies that a scan of the disk has found."""
        self._garbage_checks.add_digests(0, digests)

    def record_corruption(self, digest: bytes, now_s: float) -> None:
        """Note that the local copy failed its checksum or could not be read."""
        record = self._records.get_shard(digest).get(digest)
        if record is not None and record.is_verified:
            record.is_verified = False
            record.check_number = self._check_number
            if record.is_live:
                record.overdue_at_s, record.is_overdue = now_s + OVERDUE_DELAY_S, False
                self._overdue_checks.add_digests(record.overdue_at_s, [digest])
                self._add_to_missing_counts(record, 1)
                self._repairs[record.is_pinned].add_digests(now_s, [digest])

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
                if record is None or (
                    not record.is_live
                    and record.expires_at_ms < self._time_ms
                    and record.bulk_expires_at_ms < self._time_ms
                ):
                    shard.pop(digest, None)
                    garbage.append(digest)
        return garbage

    def take_repairs(self, now_s: float, max_count: int = DIGESTS_PER_BATCH) -> list[bytes]:
        """Return missing blobs to fetch, pinned ones first. Report back with `finish_repairs`."""
        digests: list[bytes] = []
        check_count = 0
        for is_pinned in (True, False):
            while (
                len(digests) < max_count
                and check_count < DIGESTS_PER_STEP
                and (batch := self._repairs[is_pinned].pop_batch(now_s, max_count - len(digests)))
            ):
                check_count += len(batch)
                digests += self._select_missing(batch)
        return list(dict.fromkeys(digests))

    def finish_repairs(
        self, digests: list[bytes], absent_digests: Collection[bytes], now_s: float
    ) -> None:
        """Reschedule those of `digests` that are still missing.

        `absent_digests` are those that every peer said it lacks. Waiting for them cannot help,
        and usually the peers have applied a deletion that this node has not.
        """
        retries: dict[tuple[bool, float], list[bytes]] = {}
        for digest, record in self._select_missing(digests).items():
            delay_s = REPAIR_RETRY_DELAY_S
            if digest in absent_digests:
                delay_s = ABSENT_RETRY_DELAY_S
                self._add_to_missing_counts(record, -1)
                record.check_number = self._check_number
                self._add_to_missing_counts(record, 1)
                record.overdue_at_s = math.inf
                self._set_overdue(record, False)
                self.lost_blobs.record_absence(digest, self._time_ms, self._commit_time_ms)
            retries.setdefault((record.is_pinned, delay_s), []).append(digest)
        for (is_pinned, delay_s), retried_digests in retries.items():
            self._repairs[is_pinned].add_digests(now_s + delay_s, retried_digests)

    def _finish_update(self, update: FeedUpdate, now_s: float) -> None:
        self._position = update.position
        self.disk_limit_mb = update.disk_limit_mb
        was_registered = self.is_registered
        self._update_incarnation(update)
        # A restarted replica replays states that lack blobs which were already seen to be live.
        self._may_delete = update.time_ms > self._time_ms and update.incarnation == self.incarnation
        self._time_ms = max(self._time_ms, update.time_ms)
        self.record_commit_time(update.commit_time_ms)

        has_new_check = update.check_id not in (None, self._check_id)
        if update.incarnation == self.incarnation and (has_new_check or not was_registered):
            self._check_id = update.check_id
            self._check_number += 1
            self._unrepaired_count = self.missing_count
            self._pinned_unrepaired_count = self._pinned_missing_count
            self._repairs[True].limit_due_times(now_s)

    def _update_incarnation(self, update: FeedUpdate) -> None:
        if self.incarnation == 0 or update.incarnation > self.incarnation:
            generation = (update.incarnation >> INCARNATION_RANDOM_BITS) + 1
            random_bits = self._random.getrandbits(INCARNATION_RANDOM_BITS)
            self.incarnation = generation << INCARNATION_RANDOM_BITS | random_bits
            self.is_registered = False
        elif update.incarnation == self.incarnation:
            self.is_registered = True
            self._run_id = self._run_id or update.run_id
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

    def _find_missing(self, digests: Iterable[bytes]) -> dict[bytes, _BlobRecord]:
        return {
            digest: record
            for digest in digests
            if (record := self._records.get_shard(digest).get(digest))
            and record.is_live
            and not record.is_verified
        }

    def _select_missing(self, digests: Collection[bytes]) -> dict[bytes, _BlobRecord]:
        """Like `_find_missing`, for a repair. The others no longer count as lost."""
        missing = self._find_missing(digests)
        self.lost_blobs.remove_digests(digest for digest in digests if digest not in missing)
        return missing

    def _remove_live(self, digests: list[bytes], revocation_times_ms: dict[bytes, int]) -> None:
        for digest in digests:
            if record := self._records.get_shard(digest).get(digest):
                if record.is_live and not record.is_verified:
                    self._add_to_missing_counts(record, -1)
                record.is_live = False
                if digest in revocation_times_ms and is_receipt_revoked(
                    record.bulk_expires_at_ms, revocation_times_ms[digest]
                ):
                    record.bulk_expires_at_ms = 0
        self._garbage_checks.add_digests(0, digests)

    def _add_live(
        self, digests: list[bytes], is_pinned: bool, due_at_s: float, now_s: float
    ) -> None:
        unscheduled, newly_missing, overdue_at_s = [], [], now_s + OVERDUE_DELAY_S
        for digest in digests:
            record = self._ensure_record(digest)
            if not record.is_verified:
                # A missing blob is already scheduled. It is scheduled again to raise its priority.
                if not record.is_live or is_pinned > record.is_pinned:
                    unscheduled.append(digest)
                if record.is_live:
                    self._add_to_missing_counts(record, -1)
                else:
                    record.overdue_at_s, record.is_overdue = overdue_at_s, False
                    newly_missing.append(digest)
            record.is_live = True
            record.is_pinned = is_pinned
            record.update_number = self._update_number
            if not record.is_verified:
                self._add_to_missing_counts(record, 1)
        self._repairs[is_pinned].add_digests(due_at_s, unscheduled)
        self._overdue_checks.add_digests(overdue_at_s, newly_missing)

    def _ensure_record(self, digest: bytes) -> _BlobRecord:
        shard = self._records.get_shard(digest)
        record = shard.get(digest)
        if record is None:
            record = shard[digest] = _BlobRecord(check_number=self._check_number)
        return record

    def _retain_blobs(self, digests: list[bytes], expires_at_ms: int, *, is_bulk: bool) -> None:
        for digest in digests:
            record = self._ensure_record(digest)
            if record.is_live and not record.is_verified:
                self._add_to_missing_counts(record, -1)
            record.is_verified = True
            if is_bulk:
                record.bulk_expires_at_ms = max(record.bulk_expires_at_ms, expires_at_ms)
            elif record.expires_at_ms < expires_at_ms:
                record.expires_at_ms = expires_at_ms
        self._garbage_checks.add_digests(expires_at_ms, digests)

    def _set_overdue(self, record: _BlobRecord, is_overdue: bool) -> None:
        self.overdue_count += is_overdue - record.is_overdue
        record.is_overdue = is_overdue

    def _add_to_missing_counts(self, record: _BlobRecord, increment: int) -> None:
        """Call it with -1 before the record of a missing blob changes, and with 1 after."""
        self.missing_count += increment
        self.overdue_count += increment * record.is_overdue
        self._pinned_missing_count += increment * record.is_pinned
        if record.check_number < self._check_number:
            self._unrepaired_count += increment
            self._pinned_unrepaired_count += increment * record.is_pinned


def _split_steps(data: bytes) -> Iterator[list[bytes]]:
    step_bytes = DIGESTS_PER_STEP * DIGEST_BYTES
    for offset in range(0, len(data), step_bytes):
        yield split_digests(data[offset : offset + step_bytes])
