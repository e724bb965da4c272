# One store that kept restarting stopped all publication

**Found by** an independent model tester of storage.

**How it showed.** A checkpoint took 12 to 23 s to upload, and one of the two fastest stores restarted every 10 s. No version was published in 150 s.

**Cause.** A put keeps the first two receipts, and a restart invalidates a store's. Each repeated upload relied on the same store again.

**Fix.** A repeated upload also waits for the third receipt, for up to 30 s a put, unless that store is disconnected. Any two current receipts
suffice, so one store may then restart. Creating a run, adding a snapshot and adding a problem set use the same function.

**Rejected.** Always waiting for three: a slow store would delay every publication. Giving up the wait after any store's error: the store that has
just restarted always fails once, and a slow one times out, so the test still repeated its upload without end.

**Cost.** While a store keeps restarting, each publication is uploaded twice, the second time at the slowest store's speed.

**Test.** tests/integration/store/test_restarting_store.py.
