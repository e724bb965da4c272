# No version was published while the quorum needed a lagging follower

**Found by** an independent model reader of the manual, which stated it as a limit, and at short lags by an independent model tester of the first fix. It is the rest of [253](bug-253-lagging-follower.md).

**How it showed.** One node is down, and another's applier is so slow that it cannot even load its peer's snapshots. A client discarded that store's bulk receipts from a lag of 150 s, and from 300 s they were expired when issued.
With `disk_limit_mb`, a few seconds of lag also stopped an upload of released bytes: after a trainer's kill during an upload, or with checkpoints that repeat.

**Cause.** A bulk receipt's lifetime started at the store's applied time. At a short lag it predated the revocation of the same digest, and each refused attempt's `EndStaging` revoked the digest again.

**Fix.** Every receipt counts from the commit time, and a bulk one stays revocable. The ledger refuses a receipt, and the store forgets it, by the same test of its expiry against the revocation's time (`is_receipt_revoked`).
So a store that applies an earlier revocation keeps the blob, and one that applies a later revocation deletes only what the ledger refuses. Neither the ledger's rules nor any format changes.

| Real processes, one node killed and another's applier stopped; one run each | Longest time without a version |
|---|---|
| For 130 s, with three kills of the trainer during an upload | 11 s; with the first fix, 89 s |
| For 170 s, with checkpoints that repeat. Then the leader's disk is erased, and no blob is missing | 2 s; with the first fix, 99 s |

**Earlier attempts.** Both assumed, wrongly, that a revocable receipt must count from the applied time.

| Commit | Rule | Result |
|---|---|---|
| 5136413f | From a lag of 100 s, the receipt counts from the commit time and cannot be revoked | Shorter lags still stopped versions, and it caused [526](bug-526-caught-up-store-exceeds-limit.md) |
| b988ce1f, reverted | Also from a lag of 0.5 s, for a put that the client marks after two refusals | Gaps of 3 s with repeated checkpoints, but each was uploaded three times, and 526 remained |

**Tests.** tests/integration/store/test_repeated_uploads.py, and `test_store_with_a_lagging_applier_gives_an_unexpired_bulk_receipt` in tests/unit/store/test_inventory.py.
The random histories of tests/unit/store/test_receipt_revocation.py check that no accepted receipt names a deleted copy, also with a lag and skipped entries.

**Cost.** None measured.

**What remains.** The store still refuses samples from a lag of 300 s, and all puts while it exceeds `disk_limit_mb`. Those rules bound its disk ([254](bug-254-lagging-store-exceeds-limit.md)), so training stops there until a second node is current.
