# `run new --from-version` was ignored by a learner that was building version 0

**Found by** a model tester of the operator's tools, as a suspicion. Two later independent model testers reproduced it.

**How it showed.** The command exited with 0 while a learner was in `create_initial_state`. The next run began from scratch,
and the chosen checkpoint could no longer be used.

**Cause.** The learner read the start once, and the ledger did not compare `CreateRun` with it.

**Fix.** `CreateRun` names the start that it was built from, and is refused if the operator has chosen another since, or
none. The learner then builds version 0 again, at the cost of a second upload.

**Test.** `test_start_that_changes_while_version_0_is_built_is_used` in tests/integration/cluster/test_weights_export.py.
