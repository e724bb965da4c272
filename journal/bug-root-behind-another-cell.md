# After `--trust-disk` has lost versions in cell 0, the trainer cannot resume

**Found by** an independent model tester of recovery.

**How it showed.** With two cells, cell 0's node 1 misses five versions. Node 0 returns with an empty disk, node 2 does not return, and the operator passes `--trust-disk`.
Cell 0 stays at version 2 and cell 1 at 7. The trainer exits at every start, and status shows both cells as `ok`.

**Cause.** `check_update` (exchange/cell/updates.py) refuses only a cell that is behind the root. Cell 1 has released the batches that the root wants replayed.
By reading, a root that overtakes the cell would take samples of lost weights as fresh.

**Fix.** A root that gets a report of a version above its own refuses sessions and publications, and status names the cell. A cell refuses an update that
gives one of its versions another weights hash, which covers a root that overtook it while it was away. Each message names the remedy,
`rollex run new --from-version`, whose epoch now exceeds every cell's reported one.

A later run of that remedy on real processes found two more faults. `backup create` succeeded, so the timer would replace a good backup with one whose cells
disagreed; it now refuses. `export` gave the lost steps with only cell 1's samples; it now says so. docs/reference/cells.md lists what each way on loses.

**Rejected.** Resuming the same run. The cell cannot undo its steps, because it has deleted their payloads, and workers have seen the lost versions.

**Tests.** tests/unit/admin/test_cell_problems.py and tests/integration/cluster/test_root_behind_cell.py.
