# `run new` ended the run and then failed, if another cell refused the update

**Found by** an independent model tester of the operator's tools.

**How it showed.** Wipe cell 1's three disks, start it, and run `run new`. It exited with 2 and "cell 1 has lost its data", but the run had ended.

**Cause.** `_end_run_in_cell` raised a cell's refusal after `EndRun` had committed.

**Fix.** The command succeeds, and names that cell and its reason on stderr.

**Rejected.** Checking the cells first: `run new` needs only cell 0, and is the remedy for one of the refusals.

**Test.** `test_run_new_succeeds_and_names_a_cell_that_has_lost_its_data` in tests/integration/cluster/test_root_behind_cell.py.
