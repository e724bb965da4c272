# No version is published while the quorum needs a follower that is 150 s behind (open)

**Found by** an independent model reader of the manual, which stated it as a limit. It is the rest of [253](bug-253-lagging-follower.md).

**How it shows.** One node is down, and another's applier is so slow that it cannot even load its peer's snapshots. A client discards that store's bulk receipts from a lag of 150 s, and from 300 s they are expired when issued.
So far only a unit test has shown this, for the expiry.

**Cause.** A bulk receipt's lifetime starts at the store's applied time, because its expiry also tells the ledger which revocations the store had applied.

**Not fixed.** No fix was built. Counting from the commit time, as for samples, is unsafe: the ledger would accept a receipt whose blob the store deletes when it applies an earlier revocation.
A receipt needs both times, and the ledger must keep revocations for as long as a store may lag.

**Test.** `test_store_with_a_lagging_applier_gives_an_unexpired_bulk_receipt` in tests/unit/store/test_inventory.py, expected to fail.
