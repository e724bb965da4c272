# In a cut-off cell, `ban report` omitted trained samples

**Found by** an independent model tester of the operator's commands.

**How it showed.** Cell 1 was cut off from cell 0 with a prepared batch, which the root committed. The report said that none of the worker's samples had been
trained on, and named a checkpoint with 32 of them as clean.

**Cause.** It read the records from the cell, which had not heard the outcome, and the checkpoints from the root.

**Fix.** It waits up to 5 s until the cell holds no prepared sample of the banned worker, and otherwise fails with the cause. A worker whose ban is lifted keeps
preparing samples, so for it the cell must have the version of the newest kept checkpoint.

**Rejected.** Waiting only for the root's version: a batch may be committed in the open step.

**Test.** `test_ban_report_waits_for_the_outcome_of_a_prepared_batch` in tests/unit/exchange/test_lost_cell_data.py.
