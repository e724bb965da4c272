# Confirming a pass gave correct programs a timeout

**Found by** an independent model tester of the fix of [bug 497](bug-497-temporary-change-of-idle-container.md).

**How it showed.** A correct program keeps 100,000 items and answers 3,000 queries. It scored 0 if it drew random numbers under seeded tests, or lowered the precision of `decimal`. A row whose tests pickle their own class was skipped.

**Cause.** These fail in one process. The run without dormancy then gave the score, and it timed out.

**Fix.** Only a completed, failed run without dormancy overturns a pass. That run gets 5 s.

**Cost.** Such a correct program takes 5 s longer to score. A wrong one keeps its pass if that run needs longer, so bug 497 is partly open, and near 5 s its score depends on the machine.

**Test.** `test_a_pass_stands_if_the_run_without_dormancy_times_out`.
