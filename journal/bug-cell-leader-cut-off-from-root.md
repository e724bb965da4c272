# A cell supplies nothing while its leader alone cannot reach cell 0

**Found by** an independent model tester of the core: in 2 of 2 scripted runs on real processes, and twice in random histories.

**Steps.**

1. Run two cells under load, with every link through a proxy.
2. Block the links from the machine of cell 1's leader to cell 0. Its two followers still reach both cells.
3. Watch the versions of both cells for 60 s.

**How it showed.** Cell 1 stayed at version 2 while cell 0 reached 54, and none of its samples was trained on. Status named no node.
If `min_batch_samples` needs the cell, training stops. With a follower cut off instead, the cell supplies samples.

**Cause.** Only the leader runs `run_reconciler` (ledger/replica/reconciler.py). Its calls to the root have no timeout, and
ledger/replica/transfers.py does not know of them, so leadership stays.

**Fix.** Every node outside cell 0 reads the root twice a second, and its status says whether it gets answers. A leader without answers transfers
leadership to a follower that has had them for 1.5 s.

**Rejected.** A reconciler on a follower: the leader itself must read the root [before each reveal](bug-089-cut-off-cell-acknowledges-stale-samples.md).

**Test.** `test_cell_follows_the_root_while_only_its_leader_is_cut_off` in tests/integration/replica/test_root_barrier.py.
