# The alert for a starved learner could not fire

**Found by** an independent model tester of the operator's commands.

**How it showed.** With no worker online, `rollex_learner_wait_seconds_total` did not rise in 30 s.

**Cause.** A wait was added only when it ended.

**Fix.** It is added every second, and also when the wait is cancelled.

**Test.** tests/integration/learner/test_wait_metric.py.
