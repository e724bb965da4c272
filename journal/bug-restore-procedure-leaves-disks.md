# With four cells or more, the documented restore left old disks in place

**Found by** an independent model tester of the operator's tools.

**How it showed.** Cell 3's two unrestored nodes kept the lost run, and the cell never rejoined.

**Cause.** The procedure moved `ledger-?`, which does not match `ledger-10`. Its fixed target also failed at a machine's third restore.

**Fix.** It moves `ledger-*` to a new directory each time.

**Test.** tests/unit/cluster/test_restore_procedure.py runs the documented command, and
tests/reproductions/operator/restore_keeps_disks_of_fourth_cell.py restores four cells with it.
