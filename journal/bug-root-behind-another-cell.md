# After `--trust-disk` has lost versions in cell 0, the trainer cannot resume

**Open.** It has no test yet.

**Found by** an independent model tester of recovery.

**How it showed.** With two cells, cell 0's node 1 misses five versions. Node 0 returns with an empty disk, node 2 does not return, and the operator passes `--trust-disk`.
Cell 0 stays at version 2 and cell 1 at 7. The trainer exits at every start, and status shows both cells as `ok`.

**Cause.** `check_update` (exchange/cell/updates.py) refuses only a cell that is behind the root. Cell 1 has released the batches that the root wants replayed.
By reading, a root that overtakes the cell would take samples of lost weights as fresh.
