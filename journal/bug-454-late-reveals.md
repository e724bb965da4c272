# Failures that are revealed after the last seal cost nothing (open)

**Found by** the measurement of bug [453](bug-453-hidden-speed.md), on the state machine. It shows on 6b168136 too.

**How it shows.** A worker reveals each failure between its last seal and the next publication. None is trained on, and the worker is never throttled. With a quarter of the slots, it raises the mean trained reward by 0.07.

**Causes.**

- At `max_lag = 0`, `_record_win` marks no sample as a late winner, so no expired sample is charged, however old its lease.
- If the mean sample takes a quarter of the version window, `attribute_loss` blames the task, and records no age-out for a revealed sample that could later be charged.
- Since the fix of bug [449](bug-449-short-steps-throttle.md), a revealed sample is also excused if it had less than 1.5 mean durations, plus the hold and an audit's latency. In the test at `max_lag = 1`, the worker is throttled only if both of the last two rules are disabled.

**Not fixed.** Three rules were built and rejected, because each throttles honest workers that are not throttled today. All store the time of each reveal in a last fresh step, and compare it with `final_seal_at_ms` when the sample expires.

- **A.** A sample that was revealed after its last seal is an age-out at every `max_lag`. While samples are long, it is charged once its task is won. It keeps the exemption of 449.
- **B.** As A, but it gets only the time of a lease that was never revealed, so a late reveal is never cheaper than a drop.
- **C.** As A, but the exemption starts from a low estimate of the worker's own durations, if that exceeds the cell's mean.

The rise in the mean trained reward, in the workload of 453:

| `max_lag` | Step | Today | A | B | C |
|---|---|---|---|---|---|
| 0 | 12 s | 0.070 | 0.037 | 0.008 | 0.037 |
| 0 | 24 s | 0.071 | 0.002 | 0.002 | 0.002 |
| 1 | 3 s | 0.071 | 0.071 | 0.037 | 0.071 |
| 1 | 5 s | 0.070 | 0.037 | 0.012 | 0.052 |
| 2 | 3 s | 0.071 | 0.037 | 0.027 | 0.039 |

Honest workers that were throttled in two seeds of 30 steps at `max_lag = 0`. Four workers have lognormal durations with a mean of 4 s, and one of them is slower by a factor. A dash was not measured.

| Time until the seal | Time after it | Factor | Sigma | Today | A | B | C |
|---|---|---|---|---|---|---|---|
| 5 s | 8 s | 1 | 0.8 | 0 | 0 | 1 | - |
| 5 s | 8 s | 2 | 0.3 | 0 | 0 | 2 | - |
| 10 s | 4 s | 2.5 | 0.3 | 0 | 2 | 2 | 0 |
| 20 s | 8 s | 2.5 | 0.8 | 0 | 2 | - | 2 |

In the third row, A and B also train on 7% fewer samples. Only B passes both tests below. The rules were not run in the simulator or the random searches.
By its timing alone, a slow worker with varying durations resembles a withholder. An untried rule would compare the rewards of a worker's late and trained samples.

**Tests.** `test_withholder_that_reveals_old_leases_after_the_seal_is_throttled` and `test_withholder_that_reveals_recent_leases_after_the_seal_is_throttled` in tests/unit/exchange/test_withholding_at_seals.py, whose second cases are expected to fail.
