# A restated value overrode a scheduled or named change

**Found by** an independent model tester of the fix of bug 353.

**How it showed.** An unedited trainer stayed at temperature 0.7, although it had scheduled 0.5 for a version after its checkpoint.

**Cause.** Only calls made since the checkpoint overrode a new startup call, and a named call counted for the step before its own.

**Fix.** A change with a later `from_version` counts for the step at which it begins, and a named call for its own step.

**Cost.** If a named startup call is edited into an unnamed one, the edit waits for the first launch from a later checkpoint.

**Tests.** `test_restated_value_undoes_no_change_that_began_after_the_checkpoint`.
