# One slow account stopped training near the disk limit

**Found by** an independent model tester of the core.

**How it showed.** Under a `disk_limit_mb` that admitted about 1.5 steps, six fast accounts made a step each second. A slow, honest account took about 250 leases,
and no step followed for 99 s.

**Cause.** Open leases count as used bytes and as the step's tasks, so the others were refused with `disk_full`. Only `learner_busy` recorded contention or
reclaimed late leases. It is bug 48's mistake, inside the exemption of bug 52.

**Fix.** `disk_full` does both. A lease within its share blocks the step at the disk limit as it does at `max_lag = 0`. Tasks that a long audit holds do not count towards the step's minimum.

**Cost.** None measured.

**Tests.** `test_held_leases_do_not_block_a_step_at_the_disk_limit`, and tests/reproductions/leases/held_leases_stall_steps_at_disk_limit.py.
