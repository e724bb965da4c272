# `--from-survivor` could take the log of another ledger

**Found by** an independent model tester of the operator's tools, by reading.

**How it showed.** In a unit test, with one real disk and two of a ledger that had been started empty and had reached a higher term, the recovery took the empty ledger's log.

**Cause.** It compared positions, which say nothing across ledgers.

**Fix.** It refuses committed logs with different ledger IDs, and names their nodes.

**Cost.** With a disk from before a restore among the running nodes, the operator first stops that node.

**Test.** `test_survivor_is_not_compared_with_a_log_of_another_ledger` in tests/unit/admin/test_outdated_sources.py.
