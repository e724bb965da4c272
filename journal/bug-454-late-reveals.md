# Failures that are revealed after the last seal cost nothing (open)

**Found by** the measurement of bug [453](bug-453-hidden-speed.md), on the state machine. It shows on 6b168136 too.

**How it shows.** A worker reveals each failure between its last seal and the next publication. None is trained on, and the worker is never throttled. With a quarter of the slots, it raises the mean trained reward by 0.07.

**Causes.**

- At `max_lag = 0`, `_record_win` marks no sample as a late winner, so no expired sample is charged, however old its lease.
- If the mean sample takes a quarter of the version window, `attribute_loss` blames the task, and records no age-out for a revealed sample that could later be charged.
- Since the fix of bug [449](bug-449-short-steps-throttle.md), a revealed sample is also excused if it had less than 1.5 mean durations, plus the hold and an audit's latency. In the test at `max_lag = 1`, the worker is throttled only if both of the last two rules are disabled.

**Not fixed.** No attempt was made. Honest samples also finish after the seal, so charging every one would throttle honest workers.

**Tests.** `test_withholder_that_reveals_old_leases_after_the_seal_is_throttled` and `test_withholder_that_reveals_recent_leases_after_the_seal_is_throttled` in tests/unit/exchange/test_withholding_at_seals.py, whose second cases are expected to fail.
