# With slow disks, the learner gets under a third of what they can write

**Open.** Found by an independent model tester of the limits.

**How it showed.** 500 samples a second met disks for 187. 0.3 of that was trained on, and over 1,000 sound tasks were closed.

**Cause.** The gateway's queue is bounded by bytes, which here was 45 s of writing. Stale payloads are still written, and their age-outs are charged to tasks.

**Fix to try.** Shed leases by the queue's age, refuse a reveal that is stale when its write is due, and charge nobody for the wait.

**Expected failures.** `test_leases_are_shed_while_payloads_wait_longer_than_a_version_window`.
