# A worker could keep its trust by outlasting an audit's weights

**Found by** an independent model tester of the verifiers, from reading the fix for [deleted weights](bug-deleted-weights-erase-trust.md). Reproduced in the state machine only.

**Cause.** Any audit without weights cost only the credit at stake. A worker cannot name a deleted version: the ledger refuses one outside its window, and the root keeps
the weights for four versions more. But near `disk_limit_mb`, a worker could reveal late and delay the audit for those versions with slow checks.
The bound on forgeries held, but the worker kept most of its trust.

**Fix.** The exception needs a disk limit, and an outage: a version was published while the audit was pending and the cell or all its verifiers were down,
or the cell is so far behind the root that the deleted version is still in its window.

**Cost.** Near the disk limit, verifiers that poll but hang for that long again cost honest workers their trust.

**Left.** A worker whose payloads make every verifier exit causes such an outage. It loses the credit at stake, so the bound holds.

**Test.** `test_deleted_weights_keep_the_trust_only_after_an_outage` in tests/unit/exchange/test_faulty_verifiers.py.
