# `sample show` presented an ended run's sample as the current run's

**Found by** an independent model tester of cells.

**How it showed.** Cell 1 missed `run new` and stayed cut off from cell 0. `sample show` gave its old sample with the new run's ID and prompt.

**Cause.** The command compared the run ID only with cell 0's.

**Fix.** It checks the sample's cell before the read, and cell 0 after it. `ban report` and `ban verify` had the same gap, and check each cell that they read.

**Test.** `test_sample_of_a_cell_that_is_still_in_an_ended_run_is_refused` in tests/unit/exchange/test_moved_machines.py.
