# The check of a restart's first version refused a sound trainer, and was skipped in silence

**Found by** an independent model tester of the fix of [218](bug-218-checkpoint-not-tied-to-version.md), which caused it.

**How it showed.** An SGD trainer whose cosine schedule had ended was restarted with a longer one, and every launch was refused for undoing 49% of the training. After a backup's restore, a trainer that loaded no checkpoint published its initial model with no warning.

**Cause.** The limit was 45%, but any long step without momentum retraces half. Only Adam had been measured. A backup holds only the route to its newest version, so there may be no earlier one to compare with.

**Fix.** The limit is 60%, [from measurements](restart-checks.md#a-restart-that-replays-nothing), and the oldest snapshot is compared too. A check that cannot be made logs a warning; that case remains part of 218.
A reviewer of the tests noticed that this let unrelated weights pass, which undo about half. So a change of half the weights' magnitude is refused whatever it undoes.

**Cost.** Unrelated weights, which also retrace half, now pass. An unconfirmed restart downloads one more snapshot.

**Tests.** The step of length 1,000 in `test_first_version_after_a_restart_must_continue_the_latest`, which had expected the refusal; `test_restart_without_an_earlier_version_says_that_it_is_unchecked`.
