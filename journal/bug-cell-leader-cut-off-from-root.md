# A cell supplies nothing while its leader alone cannot reach cell 0

**Open.** No fix has been tried.

**Found by** an independent model tester of the core: in 2 of 2 scripted runs on real processes, and twice in random histories.

**Steps.**

1. Run two cells under load, with every link through a proxy.
2. Block the links from the machine of cell 1's leader to cell 0. Its two followers still reach both cells.
3. Watch the versions of both cells for 60 s.

**How it showed.** Cell 1 stayed at version 2 while cell 0 reached 54, and none of its samples was trained on. Status named no node.
If `min_batch_samples` needs the cell, training stops. With a follower cut off instead, the cell supplies samples.

**Cause.** Only the leader runs `run_reconciler` (ledger/replica/reconciler.py). Its calls to the root have no timeout, and
ledger/replica/transfers.py does not know of them, so leadership stays.

**Possible fix.** Several reconcilers do no harm, so a follower could run one while the cell's updates are overdue.

**Test.** `test_cell_follows_the_root_while_only_its_leader_is_cut_off` in tests/integration/known_issues/test_ledger_faults.py,
expected to fail. It runs three real replicas, and gives each its own link to an in-memory root.
