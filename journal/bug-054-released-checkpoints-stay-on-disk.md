# Superseded checkpoints stayed on disk for 300 s

**Found by** an independent model tester of storage.

**How it showed.** With a 20 MB checkpoint every 2 s and a limit of 300 MB, nodes used 740 MB while status said 20.

**Cause.** A store keeps a blob until its receipt expires, since a later command could pin it with that receipt. Bulk receipts last 300 s.

**Fix.** When the ledger releases a checkpoint or weights, it revokes the bulk receipts that were issued for those blobs
before that time, and remembers this for 300 s. The feed tells the stores, which then delete the blobs. A writer that holds a
revoked receipt uploads again, as after any invalid one. Status also shows the size of the fullest node's files.

**Rejected.** A shorter lifetime would fail slow uploads. One cutoff for all receipts would refuse every background snapshot
that a publication overtakes.

**Cost.** One entry of state for each blob released in the last 300 s. Uploads that were never pinned, bundles, and what
`run new` releases still wait for their receipts.

**Tests.** tests/unit/store/test_receipt_revocation.py and tests/integration/store/test_released_files.py. The simulated store now
requires of a deleted blob's receipts that they have expired, or that the blob was released since and a copy of the ledger refuses them (tests/simulation/revocations.py).
