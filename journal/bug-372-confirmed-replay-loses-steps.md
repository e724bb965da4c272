# After `confirm_weights`, an inexact replay that applied no gradient was accepted

**Found by** an independent model tester of the fix of [361](bug-361-honest-replay-refused.md), which opened the gap.

**How it showed.** A restart with a learning rate of 0 replayed six steps with a warning, and then published and checkpointed the weights of version 2 as version 9.

**Cause.** From confirmed weights, only the error counted. A replay that does not move has an error of exactly the published change, and the limit was twice that.

**Fix.** At the latest version, that limit applies only if the replay has moved at least a quarter as far as the published steps. The first differing version is exempt, since one honest gradient may be exactly 0.

**Cost.** An honest replay whose gradients are all exactly 0, where the published ones were rounding that Adam scaled up, looks the same. It is refused, and needs `run.unchecked_replay_version`. A rate of a quarter to three times the original still passes with a warning.

**Tests.** `test_replay_from_confirmed_weights_must_change_them` in tests/integration/learner/test_restart_checks.py. One case of `test_inexact_replay_may_take_a_step_of_noise` had expected the acceptance, and now expects the refusal.
