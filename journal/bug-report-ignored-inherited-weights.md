# `ban report` called a checkpoint clean that inherited the worker's samples

**Found by** an independent model tester of verification and trust (tests/reproductions/verifiers/report_ignores_inherited_weights.py).

**How it showed.** A worker fed one run, the next began with `run new --from-version 10`, and the worker returned at version 12 and was banned.
`last_clean_checkpoint` was 10.

**Cause.** The end of a run reset the worker's count of consumed samples, and the report assumed that version 0 was clean.

**Fix.** A worker's record keeps its total of ended runs. If that is not 0 and the run started from a checkpoint, `last_clean_checkpoint` is null.
`last_checkpoint_clean_in_run` has the former value.

**Cost.** One integer for each worker.

**Limits.** The ledger does not know which earlier samples went into the inherited checkpoint, so the report may withhold a clean one.
It does not see weights that a trainer carries over by itself. Runs that 0.5.0 ended [give an unknown count](bug-report-clean-after-old-new-run.md).

**Test.** `test_report_names_no_clean_checkpoint_that_inherits_the_samples` in tests/integration/cluster/test_new_run.py.
