# After an outage that filled the disk, leases stayed paced until the second checkpoint

**Found by** an independent model tester of the operator's tools. It is the rest of [bug 427](bug-427-outage-sets-the-pace.md).

**How it showed.** A trainer that checkpoints every 100 steps and whenever one is due returned after 250 s. The cell then took 0.24 to 0.34 of the offered rate for minutes, with most of `disk_limit_mb` free.

**Cause.** The first checkpoint set the pace to the space over the outage's length. Only a later checkpoint corrected that, and at that pace none was due for half as long again.

**Fix.** The pace counts a lifetime only up to `max_lag` + 1 steps and those of the last checkpoint period, at the current step duration. No sample lives longer while the learner runs. The bound follows the steps, so it needs no checkpoint.

**Test.** `test_pace_after_an_outage_recovers_without_a_second_checkpoint`. The original case, on real processes, has its full rate 20 s after the first version, and then takes 0.99 of the offer.

**Cost.** None measured. If a backup holds space for longer than the bound, the pace is too high, and the disk limit itself refuses leases.
