# A restart put an unedited schedule back to the checkpoint's value

**Found by** an independent model tester of the fix of bug 233, which caused it.

**How it showed.** A trainer that restates its schedule at each start stayed at 0.7 instead of 0.5. With another rank count, problems of weight 0 returned.

**Cause.** A call in the first replayed step counted as an edit if that step had no call of the same scope, and then overrode the later steps. The fix had also moved an existing test's call to the second replayed step, which hid this.

**Fix.** An edit takes place at the checkpoint, so whatever the trainer has set since then overrides it. The root records those values instead of scopes. The earlier form of that test is back.

**Cost.** The root holds the settings and problem indexes of the calls since the checkpoint.

**Tests.** `test_restated_value_of_the_checkpoint_undoes_no_later_step`, `test_replayed_problem_weight_does_not_undo_a_later_one`.
