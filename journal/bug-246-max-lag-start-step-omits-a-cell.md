# A trainer was told that a lowered `max_lag` held too early

**Found by** an independent model tester of histories, in a random check.

**How it showed.** A trainer restarted with `max_lag = 3` while a cell was paused. `resume.max_lag_start_step` was 0, and it then replayed 85 samples with lags of up to 10.

**Cause.** Each cell derived the step from its own lags, and a cell that did not answer counted as 0.

**Fix.** The root records the first step without a sample when a session changes `max_lag`, so no other cell is asked. The earlier derivation remains only to migrate a state.

**Cost.** The step can be later than before, where no earlier sample exceeded the new value. That is what the manual says.

**Test.** `test_root_alone_knows_from_which_step_a_lowered_max_lag_holds`.
