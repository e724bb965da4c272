# Bug 58: a reward change stopped an upgraded `math` run

**Found by** an independent model tester of upgrades.

**How it showed.** On a run that 0.4.0 had created without reward functions, `run change` accepted a new function. Every later sample
failed with `KeyError: 'columns'`, and weight 0 did not end that.

**Cause.** A change is checked by reloading the problems. For problems under other rules, `reload_problems` returns the stored ones,
so the check compared them with themselves. Changes of `path`, `sha256` and `instruction` passed too, and had no effect.

**Fix.** `reload_problems` refuses a reward with a weight whose input the stored problems lack. The scorer skips such a reward at
weight 0, which repairs a run that has already stopped. `get_unchecked_options` names the options that cannot be checked, and a change of
those is refused.

A design review found the reverse case: a repeated `add_problem_set` loaded the set under the new rules, and was refused as another
set. It now reloads the stored set.

**Cost.** On such a run, `path` cannot change even to a copy of the file.

**Test.** `test_an_upgraded_run_takes_only_changes_that_fit_its_problems` in `tests/integration/learner/test_earlier_math_rules.py`.
