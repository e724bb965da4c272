# Accounts went to a cell that the learner could not reach

**Found by** an independent model tester of cells.

**How it showed.** Four of four new accounts went to a cell behind a missing firewall rule, and none of their samples was trained on.

**Cause.** Placement took "read by the learner" to mean an index below the session's cell count, and ignored the learner's reports.

**Fix.** A cell gets no new or moved account for a minute after the learner has failed to reach it.

**Cost.** A move waits for that minute.

**Tests.** `test_no_account_goes_to_a_cell_that_the_learner_cannot_reach`.
