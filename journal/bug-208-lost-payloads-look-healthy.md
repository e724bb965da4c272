# Payloads with no copy left ended as `rejected`, while health passed

**Found by** an independent model tester of the documents' caveats.

**How it showed.** Two disks were lost in a row while the third store was behind. Status showed three nodes in service and "training ok", and all 136 acknowledged samples then ended as `rejected`.

**Cause.** A store took a blob that no peer has for one that they had already deleted. Nothing recorded why a sample was rejected.

**Fix.** Such a blob counts as lost if it is still live 5 s of ledger time later. Status uses the leader's count, since a follower that lags also counts deleted blobs. The node gets no `waiting_reason`: that would block backups and rolling restarts for good.
A running trainer rejects those samples, and so frees their blobs, before the store has noticed. So the cell also counts them, and health fails for an hour after the last.

The loss itself remains: it takes a second disk while the first is being repaired.

**Tests.** `test_blob_that_no_store_has_counts_as_lost_unless_it_is_deleted`, and tests/unit/admin/test_redundancy.py.
