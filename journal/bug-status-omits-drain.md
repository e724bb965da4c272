# Status blamed the workers while `run new` had paused acknowledgements

**Found by** an independent model tester of the operator's tools.

**How it showed.** For 30 s after an interrupted `run new`, the `training` line said that the workers had delivered too few samples.

**Cause.** A cell's status did not show that `DrainChecks` was in effect.

**Fix.** It has `is_draining`, and the line names the command.

**Test.** `test_drain_is_the_cause_only_until_it_ends` in tests/unit/admin/test_stalls.py.
