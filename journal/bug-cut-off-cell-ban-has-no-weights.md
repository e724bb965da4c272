# A ban in a cut-off cell could not be verified

**Found by** an independent model tester of the core.

**How it showed.** Cell 1 banned a forger during a partition of 60 versions. `ban verify` then blamed `evidence_limit_mb`, which was not reached.

**Cause.** The root pins a ban's weights when the cell's report arrives, and had pruned them by then.

**Fix.** The root keeps the routes to the versions around each lagging cell's last report. Near `disk_limit_mb` they are deleted like other
optional weights, and the error names that cause too.

**Cost.** Up to two snapshots and their deltas for each cell that is down.

**Test.** `test_ban_in_a_cell_that_was_cut_off_keeps_its_weights` in tests/unit/exchange/test_disk_limit_progress.py.
