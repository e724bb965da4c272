# A restated value overrode a change that was scheduled before the upgrade

**Found by** an independent model tester of the fix of [370](bug-370-replay-overrides-scheduled-change.md).

**How it showed.** On 0.7.0 a trainer scheduled temperature 0.5 for version 12. After the upgrade it replayed from version 10, restated that step's 0.6, and stayed at 0.6.

**Cause.** Only a new call recorded its scheduled change. The conversion of an older snapshot did not.

**Fix.** The conversion records each change of the schedule that has not begun.

**Cost.** An older snapshot does not say who made a change, so an operator's is recorded too: it also overrides a startup call in a replay that spans its version.

**Tests.** `test_restated_value_undoes_no_change_that_was_scheduled_before_an_upgrade` in tests/integration/learner/test_startup_calls.py.
