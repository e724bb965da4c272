# `allow_inexact_replay` refused an honest trainer, which then could not resume

**Found by** an independent model tester of the fix of [218](bug-218-checkpoint-not-tied-to-version.md), which caused it.

**How it showed.** After a change from one rank to two, the error was 0.72 of the published change with GPT-2's dropout, and 0.78 to 1.0 if the gradient was only the rounding of the KL term. The limit was 0.5, and nothing could override it.

**Cause.** The [measurements](restart-checks.md) behind the limit all had a real gradient. Adam scales any gradient to a whole step, so noise can be as large as a lost step.

**Fix.** The error's size alone no longer decides. A skipped step, a repeated one and a reset model all move a different distance from the start than the published steps did, and noise moves as far; such a replay may differ by 1.5. From confirmed weights it may differ by 2, which still refuses the measured loss of Adam's moments, 2.4. `run.unchecked_replay_version` accepts one replay whatever its error, and the refusal names it.

**Cost.** A replay with a moderately changed learning rate, or a wrong step of the right length, now passes with a warning.

**Tests.** `test_inexact_replay_may_take_a_step_of_noise` in tests/integration/learner/test_restart_checks.py.
