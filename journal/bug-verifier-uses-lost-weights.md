# After a lossy recovery, running verifiers banned every honest worker

**Found by** an independent model tester of the core.

**How it showed.** `ledger recover --trust-disk` resumed at version 4 instead of 7. The verifiers kept running, and banned all four
honest workers for samples of version 5.

**Cause.** The ledger published the same version numbers again with other weights. A verifier kept the lost manifest, and a check
named only the version.

**Fix.** An assignment carries the ledger's weights hashes. A verifier whose weights differ exits without a verdict, and its restart
reads the current manifest.

**Cost.** One restart of each verifier after such a recovery.

**Test.** `test_verifier_whose_weights_are_not_the_ledgers_exits_without_a_verdict` in `tests/integration/verifier/test_confirmation.py`.
