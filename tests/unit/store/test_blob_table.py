import msgspec
import pytest

from rollex.exchange import blobs
from rollex.exchange.blobs import BlobState, BlobTable, add_payloads
from rollex.protocol.blobs import Receipt
from rollex.protocol.errors import Reason, RefusedError
from tests.support.stores import create_sample

UNLIMITED = 10**12


def create_retained_table(count: int) -> BlobTable:
    """Blob n has 10 bytes and is retained since n ms."""
    table = BlobTable()
    for number in range(count):
        table.pin(bytes([number]), 10)
        table.unpin(bytes([number]), number, retain=True)
    return table


@pytest.mark.parametrize(
    "second_receipt",
    [Receipt(0, 5, 100), Receipt(1, 4, 100), Receipt(1, 5, 99), Receipt(2, 5, 100)],
    ids=["same_store", "superseded", "expired", "unregistered"],
)
def test_two_current_receipts_are_required(second_receipt: Receipt) -> None:
    table = BlobTable()
    table.register_store(0, 5)
    table.register_store(1, 5)
    table.register_store(1, 4)
    table.check_receipts([Receipt(0, 5, 100), Receipt(1, 5, 100)], 100)

    with pytest.raises(RefusedError) as caught:
        table.check_receipts([Receipt(0, 5, 100), second_receipt], 100)
    assert caught.value.reason == Reason.INVALID_RECEIPT


def test_shared_blob_lives_while_any_sample_needs_it() -> None:
    table = BlobTable()
    for _ in range(3):
        table.pin(b"a", 10)
    table.unpin(b"a", 0, retain=True)
    table.unpin(b"a", 0, retain=False)
    assert (table.get_state(b"a"), table.pinned_bytes) == (BlobState.PINNED, 10)
    table.unpin(b"a", 0, retain=False)
    assert (table.get_state(b"a"), table.pinned_bytes) == (BlobState.KEPT, 0)
    table.enforce_retention(0, 0, UNLIMITED, limit=10)
    assert table.get_state(b"a") == BlobState.DELETED


def test_retention_spares_pinned_and_permanent_blobs() -> None:
    table = create_retained_table(3)
    table.pin(b"\0", 10)
    table.keep_forever(b"\1", 10)
    table.enforce_retention(100, 0, 0, limit=10)
    states = [table.get_state(bytes([number])) for number in range(3)]
    assert states == [BlobState.PINNED, BlobState.KEPT, BlobState.DELETED]


@pytest.mark.parametrize(("max_bytes", "max_age_ms"), [(20, UNLIMITED), (UNLIMITED, 2)])
def test_each_limit_evicts_the_oldest(max_bytes: int, max_age_ms: int) -> None:
    table = create_retained_table(5)
    table.enforce_retention(5, max_bytes, max_age_ms, limit=2)
    assert table.retained_bytes == 30
    table.enforce_retention(5, max_bytes, max_age_ms, limit=2)
    assert list(table.retained) == [b"\3", b"\4"]


def test_snapshot_omits_tracked_changes() -> None:
    followed, unfollowed = create_retained_table(3), create_retained_table(3)
    followed.take_changes()
    for table in (followed, unfollowed):
        table.pin(b"a", 1)
    snapshot = msgspec.msgpack.encode(followed)

    restored = msgspec.msgpack.decode(snapshot, type=BlobTable)

    assert snapshot == msgspec.msgpack.encode(unfollowed)
    assert restored == followed
    assert (restored.take_changes(), followed.take_changes()) == (None, {b"a": BlobState.PINNED})


def test_tracked_changes_are_bounded(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(blobs, "MAX_TRACKED_CHANGES", 2)
    table = BlobTable()
    table.take_changes()
    for number in range(3):
        table.pin(bytes([number]), 1)
    assert table.take_changes() is None


def test_eviction_order_spans_segments(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(blobs, "_SEGMENT_LENGTH", 2)
    table = create_retained_table(5)
    for digest in (b"\0", b"\1", b"\3"):
        table.pin(digest, 10)
        table.unpin(digest, 5, retain=True)
    assert not table.enforce_retention(5, 20, UNLIMITED, limit=10)
    assert (list(table.retained), table.retained_bytes) == ([b"\1", b"\3"], 20)


def test_the_count_of_retained_payloads_evicts_none() -> None:
    table = BlobTable()
    for number in range(500_001):
        table.pin(number.to_bytes(32, "little"), 10)
        table.unpin(number.to_bytes(32, "little"), 0, retain=True)
    table.enforce_retention(0, 10**9, 10**9, limit=10)
    assert table.retained_count == 500_001


@pytest.mark.parametrize("retain", [False, True])
def test_unpinning_a_list_counts_each_repeated_digest(retain):
    table = BlobTable()
    for digest in [b"a", b"a", b"b", b"b", b"c"]:
        table.pin(digest, 10)
    table.keep_forever(b"c", 10)
    table.take_changes()
    table.unpin_payloads({b"a": (2, 0), b"b": (1, 0), b"c": (1, 0)}, 0, retain=retain)
    assert (list(table.pinned), table.pinned_bytes, table.extra_pin_counts) == ([b"b"], 10, {})
    assert table.retained_bytes == 30 * retain
    expected_state = BlobState.KEPT if retain else BlobState.DELETED
    assert table.take_changes() == {b"a": expected_state, b"c": BlobState.KEPT}
    table.enforce_retention(0, max_bytes=0, max_age_ms=0, limit=10)
    expected = {b"a": BlobState.DELETED, b"b": BlobState.PINNED, b"c": BlobState.KEPT}
    assert table.take_changes() == (expected if retain else {})


def test_bundle_stays_pinned_until_its_last_payload_is_released() -> None:
    table, digest = BlobTable(), bytes(32)
    samples = [create_sample(bytes(size), bundle_digest=digest) for size in (10, 20, 30)]
    # A fourth payload of 40 bytes was refused.
    table.pin_payloads(digest, 100, count=2, payload_bytes=30)
    table.pin_payloads(digest, 100, count=1, payload_bytes=30)
    assert (table.pinned_bytes, table.unused_bytes) == (100, 40)

    table.unpin_payloads(add_payloads({}, samples[:2]), 0, retain=True)
    table.enforce_retention(0, max_bytes=0, max_age_ms=0, limit=10)
    assert table.get_state(digest) is BlobState.PINNED
    assert (table.pinned_bytes, table.unused_bytes, table.find_size(digest)) == (100, 70, 100)

    table.unpin_payloads(add_payloads({}, samples[2:]), 0, retain=True)
    assert table.get_state(digest) is BlobState.KEPT
    assert (table.pinned_bytes, table.unused_bytes, table.find_size(digest)) == (0, 0, 100)
    assert not table.unused_sizes
