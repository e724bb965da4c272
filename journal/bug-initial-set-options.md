# `set_options.initial` hid later `environment_options`

**Found by** an independent model tester of the learner's client, by reading. It then reproduced on a running cluster.

**How it showed.** On a run with an added set, `set_options.initial.rewards.correctness=2` and then
`environment_options.rewards.correctness=3` were both accepted, and the weight stayed 2.

**Cause.** Both keys name the options of the run's first problems, and `set_options` is merged last whatever the order of the changes.
A change was also checked without the earlier ones, so a combination could be invalid.

**Fix.** The client stores `set_options.initial` as `environment_options`. If the schedule already has the first key, it stores both.
The ledger's rules stay as they are. The client checks the options that result at each scheduled version.

**Cost.** One more query per change. `rollex status` shows such a change as `environment_options`.

**Test.** `test_the_later_of_both_keys_for_the_initial_set_wins` in `tests/integration/learner/test_earlier_math_rules.py`.
