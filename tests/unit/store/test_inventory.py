import copy
import tracemalloc
from collections.abc import Sequence
from random import Random

import pytest
from msgspec.structs import replace

from rollex.exchange.blobs import BlobTable
from rollex.ledger import blob_feed
from rollex.ledger.blob_feed import BlobFeed
from rollex.ledger.blobstore.inventory import (
    ABSENT_RETRY_DELAY_S,
    DIGESTS_PER_STEP,
    OVERDUE_DELAY_S,
    Inventory,
)
from rollex.ledger.blobstore.schedule import DIGESTS_PER_BATCH
from rollex.protocol.blobs import BULK_RECEIPT_LIFETIME_MS, SAMPLE_RECEIPT_LIFETIME_MS, Upload
from tests.support.known_issues import mark_known_issue

A, B = b"a" * 32, b"b" * 32


class Node:
    """An inventory and the replica that it follows."""

    def __init__(self, stored_digests: Sequence[bytes] = ()) -> None:
        self.table = BlobTable()
        self.feed = BlobFeed(0, 0)
        self.inventory = Inventory(0, stored_digests, Random(0))

    def poll_feed(self, time_ms: int, now_s: float = 0) -> list[bytes]:
        """Apply one update and return the garbage."""
        update = self.feed.create_update(self.inventory.create_feed_request(), self.table, time_ms)
        for _ in self.inventory.apply_update_in_steps(update, now_s):
            assert self.inventory.collect_garbage() == []
        return self.inventory.collect_garbage()

    def register_store(self) -> list[bytes]:
        self.poll_feed(1)
        self.table.register_store(0, self.inventory.incarnation)
        return self.poll_feed(2)


def test_nothing_is_deleted_until_earlier_receipts_are_superseded() -> None:
    node = Node([A, B])
    assert node.poll_feed(1) == []
    assert node.inventory.needs_registration
    node.table.pin(A, 1)
    assert node.register_store() == [B]
    assert not node.inventory.needs_registration


def test_store_outbids_an_incarnation_that_it_had_not_seen() -> None:
    node = Node()
    node.register_store()
    node.table.register_store(0, 2**50)
    node.poll_feed(3)
    assert node.inventory.needs_registration
    assert node.inventory.incarnation > 2**50


def test_blob_outlives_its_latest_receipt() -> None:
    node = Node()
    node.register_store()
    node.inventory.issue_receipt([A], is_bulk=False)
    node.table.pin(A, 1)
    node.poll_feed(5000)
    receipt = node.inventory.issue_receipt([A], is_bulk=False)
    node.table.unpin(A, 0, retain=False)

    assert node.poll_feed(receipt.expires_at_ms) == []
    assert set(node.poll_feed(receipt.expires_at_ms + 1)) == {A}


def test_store_with_a_lagging_applier_gives_and_honors_current_receipts() -> None:
    node, commit_time_ms = Node(), 60_000
    node.register_store()
    update = node.feed.create_update(node.inventory.create_feed_request(), node.table, 3)
    [*node.inventory.apply_update_in_steps(replace(update, commit_time_ms=commit_time_ms), 0)]

    receipt = node.inventory.issue_receipt([A], is_bulk=False)
    bulk_receipt = node.inventory.issue_receipt([B], is_bulk=True)

    assert receipt.expires_at_ms == commit_time_ms + SAMPLE_RECEIPT_LIFETIME_MS
    assert bulk_receipt.expires_at_ms == commit_time_ms + BULK_RECEIPT_LIFETIME_MS
    assert node.poll_feed(receipt.expires_at_ms) == []
    assert node.poll_feed(receipt.expires_at_ms + 1) == [A]


def test_store_with_a_lagging_applier_gives_an_unexpired_bulk_receipt() -> None:
    node, commit_time_ms = Node(), 2 * BULK_RECEIPT_LIFETIME_MS
    node.register_store()
    node.inventory.record_commit_time(commit_time_ms)

    assert node.inventory.issue_receipt([A], is_bulk=True).expires_at_ms > commit_time_ms


@pytest.mark.parametrize("lag_ms", [20_000, 100_000, 101_000, 149_000, 600_000])
@pytest.mark.parametrize("revoked_share", [0.5, 1.5])
def test_lagging_store_keeps_a_blob_while_the_ledger_accepts_its_bulk_receipt(
    lag_ms: int, revoked_share: float
) -> None:
    node, revoked_at_ms = Node(), round(revoked_share * lag_ms)
    node.register_store()
    node.inventory.record_commit_time(lag_ms)
    receipt = node.inventory.issue_receipt([A], is_bulk=True)
    assert receipt.expires_at_ms - lag_ms > BULK_RECEIPT_LIFETIME_MS / 2

    node.table.revoke_receipts([A], revoked_at_ms)
    garbage = node.poll_feed(revoked_at_ms)

    is_accepted = node.table.list_unrevoked_receipts(Upload([(A, 1)], [receipt]))
    assert not (garbage and is_accepted)
    assert A in garbage + node.poll_feed(max(revoked_at_ms, receipt.expires_at_ms) + 1)


@pytest.mark.parametrize("has_skipped_entries", [False, True])
def test_store_that_has_caught_up_deletes_released_bulk_blobs(has_skipped_entries: bool) -> None:
    node, lag_ms = Node(), 200_000
    node.register_store()
    node.inventory.record_commit_time(lag_ms)
    node.inventory.issue_receipt([A, B], is_bulk=True)
    node.table.revoke_receipts([A, B], lag_ms + 1)
    node.table.pin(B, 1)
    if has_skipped_entries:
        node.feed = BlobFeed(0, 1000)

    assert node.poll_feed(lag_ms + 2) == [A]


@pytest.mark.parametrize("is_copied", [False, True])
def test_read_error_does_not_shorten_a_receipt(is_copied: bool) -> None:
    node = Node()
    node.register_store()
    node.inventory.issue_receipt([A], is_bulk=False)
    node.poll_feed(5000)
    receipt = node.inventory.issue_receipt([A], is_bulk=False)

    node.inventory.record_corruption(A, now_s=0)
    if is_copied:
        node.inventory.record_copies([A])

    assert node.poll_feed(receipt.expires_at_ms) == []
    assert node.poll_feed(receipt.expires_at_ms + 1) == [A]


def test_replayed_old_state_deletes_nothing() -> None:
    node = Node()
    node.register_store()
    old_table = copy.deepcopy(node.table)
    node.table.pin(A, 1)
    node.poll_feed(100)
    node.inventory.record_copies([A])

    node.table, node.feed = old_table, BlobFeed(0, 1000)

    assert node.poll_feed(50) == []
    assert node.poll_feed(100) == []
    node.table.pin(A, 1)
    assert node.poll_feed(101) == []


def test_lost_update_is_sent_again_unless_a_repair_check_has_begun() -> None:
    node = Node()
    node.register_store()
    request = node.inventory.create_feed_request()
    node.table.pin(A, 1)
    lost_update = node.feed.create_update(request, node.table, 3)
    node.table.pin(B, 1)
    assert node.feed.create_update(request, node.table, 4) == lost_update
    node.poll_feed(5)
    request = node.inventory.create_feed_request()
    assert node.feed.create_update(request, node.table, 6).pinned == B

    node.feed.start_repair_check()
    assert node.feed.create_update(request, node.table, 7).is_complete


@pytest.mark.parametrize("needs_whole_table", [False, True])
def test_changes_of_a_lost_update_are_applied(needs_whole_table: bool) -> None:
    node = Node([A])
    node.table.pin(A, 1)
    node.register_store()
    node.table.unpin(A, 0, retain=False)
    node.table.pin(B, 1)
    node.feed.create_update(node.inventory.create_feed_request(), node.table, 3)
    if needs_whole_table:
        node.feed.start_repair_check()

    assert node.poll_feed(4) == [A]
    assert node.inventory.take_repairs(now_s=10) == [B]


def test_large_update_takes_steps_and_keeps_a_blob_that_is_put_between_them() -> None:
    digests = [number.to_bytes(32) for number in range(3 * DIGESTS_PER_STEP)]
    node = Node(digests)
    for digest in digests:
        node.table.pin(digest, 1)
    node.register_store()
    for digest in digests:
        node.table.unpin(digest, 0, retain=False)
    inventory = node.inventory
    update = node.feed.create_update(inventory.create_feed_request(), node.table, 3)

    step_count = 0
    for _ in inventory.apply_update_in_steps(update, now_s=0):
        step_count += 1
        inventory.issue_receipt([digests[0], digests[-1]], is_bulk=False)
        assert not inventory.has_garbage_checks
    garbage = set()
    while inventory.has_garbage_checks:
        garbage.update(inventory.collect_garbage())

    assert step_count == 3
    assert garbage == set(digests[1:-1])


def test_start_of_a_repair_check_does_not_list_the_missing_blobs() -> None:
    node = Node()
    blob_count = 20_000
    for number in range(blob_count):
        node.table.pin(number.to_bytes(32, "little"), 1)
    node.poll_feed(1)

    tracemalloc.start()
    node.register_store()
    peak_bytes = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()

    assert node.inventory.create_feed_request().unrepaired_count == blob_count
    assert peak_bytes < 8 * blob_count


def test_replayed_old_state_does_not_discard_unlisted_records() -> None:
    node = Node()
    node.table.pin(A, 1)
    assert node.inventory.needs_earlier_copy(B)
    node.register_store()
    assert not node.inventory.needs_earlier_copy(B)

    for time_ms, table in ((1, BlobTable()), (3, node.table)):
        node.table, node.feed = table, BlobFeed(0, 1000 * time_ms)
        node.poll_feed(time_ms)
        assert node.inventory.needs_earlier_copy(A)
        assert not node.inventory.may_discard_unlisted

    node.inventory.record_copies([A])
    assert node.inventory.may_discard_unlisted


def test_pinned_blobs_are_repaired_first() -> None:
    node = Node()
    for number in range(2 * DIGESTS_PER_BATCH):
        node.table.keep_forever(number.to_bytes(32), 1)
    node.table.pin(A, 1)
    node.register_store()
    assert node.inventory.take_repairs(now_s=10)[0] == A


@mark_known_issue("newly missed pinned blobs use all of an overloaded store's repair rate")
def test_repair_ends_while_the_store_misses_as_many_puts_as_it_fetches() -> None:
    node = Node()
    node.table.keep_forever(A, 1)
    node.register_store()

    for number in range(100):
        node.table.pin(number.to_bytes(32), 1)
        node.poll_feed(3 + number, now_s=10 * number)
        node.inventory.record_copies(node.inventory.take_repairs(10 * number + 5, max_count=1))

    assert node.inventory.is_current


def test_corrupt_copy_is_repaired() -> None:
    node = Node()
    node.register_store()
    node.inventory.issue_receipt([A], is_bulk=False)
    node.table.pin(A, 1)
    node.poll_feed(3)
    assert node.inventory.take_repairs(now_s=10) == []
    node.inventory.record_corruption(A, now_s=10)
    assert node.inventory.take_repairs(now_s=11) == [A]


def test_repair_check_waits_for_registration_and_for_reachable_pinned_blobs() -> None:
    node = Node()
    node.feed.start_repair_check()
    node.poll_feed(1)
    node.poll_feed(1)
    assert not node.feed.is_repaired
    node.table.pin(A, 1)
    node.table.pin(B, 1)
    node.table.keep_forever(b"c" * 32, 1)
    node.register_store()

    node.inventory.finish_repairs(node.inventory.take_repairs(now_s=5), {B}, now_s=5)
    node.poll_feed(3)
    assert not node.feed.is_repaired
    node.inventory.record_copies([A])
    node.poll_feed(4)

    assert node.feed.is_repaired
    assert B not in node.inventory.take_repairs(now_s=6)
    assert node.inventory.take_repairs(now_s=6 + ABSENT_RETRY_DELAY_S) == [B]


def test_store_is_current_only_after_it_has_verified_its_pinned_blobs() -> None:
    node = Node([A])
    node.table.pin(A, 1)
    node.register_store()
    node.poll_feed(3)
    assert not node.inventory.is_current

    node.inventory.record_copies(node.inventory.take_repairs(now_s=1))
    node.table.pin(B, 1)
    node.poll_feed(4)

    assert node.inventory.is_current


def test_kept_blobs_delay_the_end_of_the_repair_but_not_the_vote() -> None:
    node = Node()
    node.table.keep_forever(A, 1)
    node.table.pin(B, 1)
    node.table.unpin(B, 0, retain=True)
    node.feed.start_repair_check()
    node.register_store()
    node.poll_feed(3)
    assert node.feed.is_repaired
    assert (node.inventory.create_feed_request().unrepaired_count, node.inventory.is_current) == (
        2,
        False,
    )

    node.inventory.record_copies([A])
    node.poll_feed(4)
    assert (node.inventory.create_feed_request().unrepaired_count, node.inventory.is_current) == (
        1,
        False,
    )

    node.inventory.finish_repairs([B], {B}, now_s=5)
    node.poll_feed(5)
    assert (node.inventory.create_feed_request().unrepaired_count, node.inventory.is_current) == (
        0,
        True,
    )


def test_blob_is_overdue_while_it_has_been_missing_for_the_delay() -> None:
    node = Node()
    node.register_store()
    node.table.pin(A, 1)
    node.poll_feed(3)
    node.table.pin(B, 1)
    node.poll_feed(4, now_s=OVERDUE_DELAY_S)
    assert node.inventory.overdue_count == 0

    node.poll_feed(5, now_s=OVERDUE_DELAY_S + 1)
    assert node.inventory.create_feed_request().overdue_count == 1
    node.table.unpin(A, 0, retain=True)
    node.poll_feed(6, now_s=2 * OVERDUE_DELAY_S + 1)
    assert node.inventory.overdue_count == 2

    node.inventory.record_copies([A])
    node.table.unpin(B, 0, retain=False)
    node.poll_feed(7, now_s=2 * OVERDUE_DELAY_S + 2)
    assert node.inventory.overdue_count == 0


def test_corrupt_blob_becomes_overdue_unless_no_peer_has_it() -> None:
    node = Node()
    node.register_store()
    node.table.pin(A, 1)
    node.poll_feed(3)
    node.inventory.record_copies([A])
    node.inventory.record_corruption(A, now_s=5)
    node.poll_feed(4, now_s=OVERDUE_DELAY_S + 1)
    assert node.inventory.overdue_count == 0
    node.poll_feed(5, now_s=OVERDUE_DELAY_S + 6)
    assert node.inventory.overdue_count == 1

    node.inventory.finish_repairs([A], {A}, now_s=OVERDUE_DELAY_S + 6)
    assert (node.inventory.overdue_count, node.inventory.missing_count) == (0, 1)


@pytest.mark.parametrize("fault", [None, "lost reply", "new replica"])
def test_table_arrives_in_parts_and_deletes_nothing_before_the_last(fault, monkeypatch) -> None:
    monkeypatch.setattr(blob_feed, "MAX_DIGESTS_PER_PART", 2)
    digests = [bytes([index]) * 32 for index in range(9)]
    node = Node(digests)
    for digest in digests[:3]:
        node.table.pin(digest, 1)
    for digest in digests[3:8]:
        node.table.keep_forever(digest, 1)
    while not node.inventory.needs_registration:
        node.poll_feed(1)
    node.table.register_store(0, node.inventory.incarnation)
    node.feed = BlobFeed(0, 100)

    assert node.poll_feed(2) == []
    node.table.pin(A, 1)
    if fault == "lost reply":
        part = node.feed.create_update(node.inventory.create_feed_request(), node.table, 3)
        assert len(part.pinned + part.kept) == 3 * 32
    elif fault == "new replica":
        node.feed = BlobFeed(0, 200)
        assert node.poll_feed(3) == []
    assert node.poll_feed(4) == []
    assert node.poll_feed(5) == [digests[8]]
    node.poll_feed(6)
    assert node.inventory.missing_count == 9


@pytest.mark.parametrize("is_deleted", [False, True])
def test_blob_that_no_store_has_counts_as_lost_unless_it_is_deleted(is_deleted: bool) -> None:
    node = Node()
    node.register_store()
    node.table.pin(A, 1)

    def count_lost_blobs(now_s: int) -> int:
        node.poll_feed(now_s * 1000, now_s)
        digests = node.inventory.take_repairs(now_s + 2)
        node.inventory.finish_repairs(digests, digests, now_s)
        return node.inventory.create_feed_request().lost_count

    assert count_lost_blobs(1) == 0
    if is_deleted:
        node.table.unpin(A, 0, retain=False)
    assert count_lost_blobs(11) == (0 if is_deleted else 1)
    node.inventory.record_copies([A])
    assert count_lost_blobs(21) == 0
