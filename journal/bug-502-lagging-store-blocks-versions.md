# No version was published while the quorum needed a follower that was 150 s behind

**Found by** an independent model reader of the manual, which stated it as a limit. It is the rest of [253](bug-253-lagging-follower.md).

**How it showed.** One node is down, and another's applier is so slow that it cannot even load its peer's snapshots. A client discarded that store's bulk receipts from a lag of 150 s, and from 300 s they were expired when issued.

**Cause.** A bulk receipt's lifetime started at the store's applied time, because its expiry also tells the ledger which revocations the store had applied.

**Fix.** From a lag of 100 s, the lifetime starts at the commit time, and the store keeps the blob until the expiry, whatever revocation it applies. The ledger may then accept the receipt at any time before that, so neither it nor any format changes.
Counting from the commit time alone would be unsafe: the store would delete the blob at a revocation, while the ledger might still accept the receipt.

On real processes, with one node killed and another's applier stopped for 200 s, versions had ended after 150 s. They now follow every 4 s throughout.

**Tests.** `test_store_with_a_lagging_applier_gives_an_unexpired_bulk_receipt` and `test_lagging_store_keeps_a_blob_while_the_ledger_accepts_its_bulk_receipt` in tests/unit/store/test_inventory.py.

**Cost.** That store keeps the bulk blobs that it took during such a lag for up to 300 s, even if they are released sooner.

**What remains.** The store still refuses samples from a lag of 300 s, and all puts while it exceeds `disk_limit_mb`. Those rules bound its disk ([254](bug-254-lagging-store-exceeds-limit.md)), so training stops there until a second node is current.
