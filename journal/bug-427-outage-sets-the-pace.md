# After an outage of the learner that filled the disk, leases stayed paced for good

**Found by** an independent model tester of the fix of [bug 422](bug-422-disk-pace-swings.md), which caused it.

**How it showed.** After an outage of 250 s that reached `disk_limit_mb`, the cell took 0.28 of the offered rate and did not recover.

**Cause.** The only recorded lifetime was the outage's. Its pace used under a sixteenth of the space, at which no further lifetime was recorded.

**Fix.** A checkpoint with so little in use forgets all lifetimes, which ends the pace. One with over half of the space free forgets those that are longer than its own.

**Test.** `test_outage_that_fills_the_disk_does_not_set_the_later_pace`, which starts from the state that such an outage leaves.

**Cost.** None measured.
