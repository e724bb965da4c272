# After `disk_limit_mb` was raised, leases stayed paced for the old limit

**Found by** an independent model tester of the core. 0.7.0 had no pace.

**How it showed.** With the limit raised from 30 to 3,000 MB, the cell took 0.20 of the offered rate, and status still named the limit.

**Cause.** The pace changed only at a checkpoint, by at most 40%, and a higher limit makes checkpoints rarer.

**Fix.** The pace is [the space over a sample's lifetime](bug-422-disk-pace-swings.md), and the space is counted anew each second. So it also follows smaller samples, and space that a backup frees.
Status names the limit only if it has refused leases within the last step or 10 s. The tester's script now takes 1.00 of the offered rate.

**Test.** `test_pace_follows_a_raised_disk_limit_before_the_next_checkpoint`.

**Cost.** None measured.
