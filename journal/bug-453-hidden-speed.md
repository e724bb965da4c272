# A withholder that hides its speed drops late leases at no cost (open)

**Found by** the author of the fix of bug [449](bug-449-short-steps-throttle.md), as its cost.

**How it shows.** At `max_lag = 0`, a worker drops a third of its leases, all taken 3 s before the seal, and is not throttled. Without its slow deliveries it is, and on 6b168136 it is throttled either way.

**Cause.** `has_step_ended_early` excuses a lease that had less than the worker's usual time, and slow deliveries raise that time to the cell's mean.

**Gain.** On the state machine, one of four workers with 8 slots each withholds failures. Samples take 4 s, half fail, groups have one sample, and a reissued task draws a new result. The table has the rise in the mean trained reward over a run with four honest workers, for three seeds of 40 steps.

| Strategy | `max_lag` | Step | 6b168136 | c416a62e |
|---|---|---|---|---|
| Hide its speed, and drop failures leased in the last 3 s | 0 | 12 s | 0.011, throttled | 0.023 |
| The same | 0 | 24 s | 0.010, briefly throttled | 0.010 |
| Drop every failure | 0 | 12 s | 0.017, throttled | 0.005, throttled |
| The same | 0 | 7 s | 0.067, throttled, as are the honest workers | 0.073 |
| Reveal every failure after the seal ([454](bug-454-late-reveals.md)) | 0 | 24 s | 0.071 | 0.071 |
| The same | 1 | 3 s | 0.071 | 0.071 |
| The same | 1 | 12 s | 0.008, throttled | 0.002, throttled |

**The case with 7 s steps is fixed.** While samples are long, an age-out is charged once its task is won, and no reopened task was ever won. A retry costs a delivery credit. Workers earned and spent all of theirs 3 s before the seal, so every retry aged out, and 369 groups were open after 40 steps. With durations between 2 and 6 s, the withholder was throttled.

Now a retry that ages out at no cost to its task returns the credit that it spent. The rise falls from 0.073 to 0.018, the withholder is throttled in 36 of 40 steps, and no honest worker is. Offering such a task again without the secret delay changed nothing.
The cost is that a worker can hold a reopened task until an excused age-out, and then use the same credit for another. No credit is created.

**Not fixed.** No attempt was made at the hidden speed.

**Tests.** `test_withholder_is_throttled_if_retries_are_first_leased_too_late_for_their_step`, and `test_withholder_that_hides_its_speed_is_throttled` in tests/unit/exchange/test_withholding_at_seals.py, whose second case is expected to fail.
