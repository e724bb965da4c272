# A startup call that overrides an earlier one was dropped after an edit

**Found by** an independent model tester of the learner and rewards.

**How it showed.** A trainer sets defaults and then overrides some of them. After an edit of the defaults, or an edit that was changed back, the run trained at the default temperature, and on problems whose override was weight 0.

**Cause.** The edited defaults took effect, and the unchanged overrides were then taken for repeats.

**Fix.** A repeated startup call sets again the values that an earlier call of its launch has set for the same version. Applying the whole call again would undo a curriculum in its other values.
A key also records how many of its calls the launch has made, so a return to earlier arguments after an edited call takes effect too.

**Cost.** One integer for each key.

**Tests.** In tests/integration/learner/test_startup_calls.py: `test_override_still_follows_edited_defaults`, `test_repeat_restates_only_the_values_that_its_launch_has_overwritten` and `test_return_to_a_startup_value_still_follows_an_edited_call`.
