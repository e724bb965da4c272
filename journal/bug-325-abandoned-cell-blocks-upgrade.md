# A cluster that had abandoned a cell could not be prepared for the upgrade

**Found by** an independent model tester of the operator's tools, in the first commit of 0.7.1.

**How it showed.** `prepare-upgrade` asked the operator to start the abandoned cell's nodes, and `--cancel` waited five minutes for them.

**Cause.** The command came from 0.6.1, which had no `cell abandon`, and took every cell of the configuration.

**Fix.** It omits an abandoned cell that has no leader. Later work was already based on the first commit, so the correction is that commit's child, merged into main. The changelog names the last such child.

**Cost.** None.

**Test.** `test_abandoned_cell_that_is_gone_is_left_out`.
