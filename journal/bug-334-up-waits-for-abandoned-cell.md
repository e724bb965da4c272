# `rollex up` waited for an abandoned cell, and checked its log

**Found by** an independent model tester of upgrades.

**How it showed.** With one disk left in an abandoned cell, every start waited for a recovery. After an upgrade it exited with 2 and named `prepare-upgrade`, which skips that cell.

**Cause.** `LocalCluster` treated every listed cell alike.

**Fix.** It waits for cell 0, and then only for the cells that are not abandoned. A cell with an earlier release's log is left out if a snapshot of cell 0 shows it as abandoned. That is read from the disk, since starting cell 0 to ask would make the upgrade irreversible.

**Cost.** None.

**Tests.** The last of tests/integration/cluster/test_local_start.py.
