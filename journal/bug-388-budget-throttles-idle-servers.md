# After a short overload, the intake budget throttled idle servers for minutes

**Found by** an independent model tester of the intake budget. It was in no release.

**How it showed.** The stores' disks were slow for 25 s, and the fleet then grew from 18 to 107 samples a second. Two minutes later the cell still took 9 to 19, and status blamed the stores.

**Cause.** The budget grew by 1.7% in each lease duration at first, and by 30% at most. Its faster recovery aimed at the highest rate during the congestion, which was the slow disks' own.

**Fix.** Recovery aims at the rate from before the congestion. A rate of 1.2 times the measured capacity with no queue shows that the measurement is obsolete, and growth then equals the excess, up to 100%.
A lasting overload cannot reach that rate, so its control is unchanged. Ending the budget instead would repeat the slow acknowledgements of an overload's start after every disturbance.

**Result.** In three simultaneous runs each, on real processes, the full rate returned 70 to 75 s after the disks had recovered. Without the fix none passed 19 a second in the rest of its run.

**Test.** `test_fleet_that_grows_after_an_overload_soon_has_its_full_rate`. Its rate is 0.46 of the offered one without the fix.

**Cost.** When the capacity returns to an overloaded cell, leases can overshoot it by up to a factor of two for one lease duration. The runs at full size in [shared-machines.md](shared-machines.md) predate this change.
