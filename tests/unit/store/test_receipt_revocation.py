"""A store deletes a blob before its receipt expires only if the ledger refuses that receipt."""

from random import Random

import pytest

from rollex.exchange.uploads import StoreState, check_uploads, pin_blobs, unpin_blobs
from rollex.ledger.blob_feed import BlobFeed
from rollex.ledger.blobstore.inventory import Inventory
from rollex.protocol.blobs import BULK_RECEIPT_LIFETIME_MS, Receipt, Upload
from rollex.protocol.errors import RefusedError

BLOBS = [(bytes(32), 100)]


@pytest.mark.parametrize("seed", range(20))
@pytest.mark.parametrize("lag_actions", [[], ["commit", "skip"]])
def test_no_accepted_receipt_names_a_deleted_copy(seed, lag_actions):
    random, state = Random(seed), StoreState()
    inventory, feed = Inventory(0, [], random), BlobFeed(0, 0)
    receipts, pin_count, early_deletion_count = [], 0, 0

    def follow_feed():
        state.time_ms += 1
        update = feed.create_update(inventory.create_feed_request(), state.blobs, state.time_ms)
        list(inventory.apply_update_in_steps(update, 0))
        return inventory.collect_garbage()

    follow_feed()
    state.blobs.incarnations = {0: inventory.incarnation, 1: 1}
    follow_feed()
    for _ in range(500):
        state.time_ms += random.choice([0, 0, 1, 50, 20_000])
        action = random.choice(["put", "pin", "unpin", "unpin", "follow", *lag_actions])
        if action == "put":
            receipts.append(inventory.issue_receipt([BLOBS[0][0]], is_bulk=True))
        elif action == "commit":
            inventory.record_commit_time(state.time_ms)
        elif action == "skip":
            feed = BlobFeed(0, random.getrandbits(60))
        elif action == "pin":
            pin_blobs(state, BLOBS)
            pin_count += 1
        elif action == "unpin" and pin_count:
            unpin_blobs(state, BLOBS)
            pin_count -= 1
        elif action == "follow" and follow_feed():
            for receipt in receipts:
                early_deletion_count += receipt.expires_at_ms >= state.time_ms
                with pytest.raises(RefusedError):
                    check_uploads(state, [Upload(BLOBS, [receipt, Receipt(1, 1, 2**60)])])
    assert early_deletion_count


def test_revocations_are_dropped_once_the_receipts_have_expired():
    state = StoreState()
    for index in range(1000):
        state.time_ms += BULK_RECEIPT_LIFETIME_MS // 100
        unpin_blobs(state, pin_blobs(state, [(index.to_bytes(32), 100)]))
    assert 100 <= len(state.blobs.revocation_times_ms) <= 112
