# At `disk_limit_mb`, the rate swung by half for minutes

**Found by** the [overload runs with 130,000 workers](shared-machines.md).

**How it showed.** After the start, and after a fault that delayed a checkpoint, intake stayed near half of its steady rate, and took five or more steps to return.

**Cause.** The first pace came from a guessed lifetime, and was about 0.55 of the right one. Each checkpoint then corrected it by the space that was left or missing.
A correction acts three steps later, so its gain had to be low, and the space that was missing during a fault lowered the pace after the fault.

**Fix.** The pace is the space's size over a sample's lifetime. At each checkpoint, that is the age of the lease which as many others have followed as there are samples that take space.
It hardly depends on the rate: 17.4 to 18.7 s in the model, from the second checkpoint on. A late checkpoint lengthens several lifetimes, so the pace uses the third shortest of the last eight.

Real processes with 45 MB, 300 samples a second offered and steps of 6 s. Samples a second in each 6 s, one run each, side by side:

| | From the start | From a pause of the trainer of 12 s |
|---|---|---|
| Before | 221, 156, 58, 100, 112, 137, 173, 180 | 156, 13, 62, 110, 118, 146, 160, 165 |
| After | 180, 194, 69, 195, 182, 175, 175, 177 | 146, 6, 69, 171, 169, 173, 150, 166 |

The gaps that remain are the times in which the disk is full: no space returns before a checkpoint. It has not run at full size.

| Tried in the model | Result |
|---|---|
| The median of five lifetimes | A pause of three steps lengthened three of them, and lowered the rate to 0.6 for two further steps |
| The third shortest of twelve | After steps had become half as long again, the rate still alternated 16 steps later |

I did not pace leases before the limit is first reached, which would avoid the first gap. With `max_lag = 0` a whole step's leases are due at once, and a pace would lengthen every step.

**Test.** `test_pace_at_the_disk_limit_is_steady_soon_after_the_start_and_after_a_late_checkpoint`.

**Cost.** The model's steady rate is up to 3% lower. When steps become longer for good, the pace is too high for six checkpoints, in which the rate alternates between 0.75 and 1.3 of its mean.
