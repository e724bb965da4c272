# A timed step never ended, or dropped its ready samples

**Found by** an independent model tester of the fix of [bug 423](bug-423-step-runs-until-full.md), which caused both.

**How it showed.** With `max_lag = 1`, verifiers stalled for 10 s and then released more expiring samples than the step had room for. It stayed at 121 of 128 samples, with no log line.
With `max_lag = 0`, a trainer that was paused near a step's end let 1,000 or more ready samples expire, against about 90 before.

**Cause.** A late step claimed only expiring groups until none was left. One that did not fit was never taken. At `max_lag = 0` that scope has no samples, so the step ended at once.

**Fix.** An empty claim ends the step too, and the rule does not apply at `max_lag = 0`. Both of the tester's scripts pass, with 90 expired samples.

**Cost.** At `max_lag = 0`, a step whose seals become slow can still run until `max_batch_samples`.

**Test.** `test_late_step_that_defers_them_takes_all_that_fit_and_ends`.
