# An honest worker was throttled for samples that a full step had left

**Found by** the [search with and without a hostile key](liveness-search.md), on the state machine.

**How it showed.** At `max_lag = 1`, one held lease made a step late, and the task limit rose from 16 to 32. Each step then had up to 28 verified samples in their last fresh step, and room for 16. 82 expired in 20 steps, and one of four honest workers was throttled.

**Cause.** Every sample that was revealed in its last fresh step and then expired counted as withheld, even if it had been ready for the learner.

**Fix.** A claim of expiring groups excuses the samples that it takes, and up to 2,048 for which it has no room. A sample that is verified after the step's last such claim still counts.

**Cost.** Such a claim visits those samples once more. The task limit still stays at 32 in that run, so the samples still expire.

**Test.** `test_sample_for_which_its_last_fresh_step_had_no_room_is_no_loss` in tests/unit/exchange/test_honest_losses.py.
