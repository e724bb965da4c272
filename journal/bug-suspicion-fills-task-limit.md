# An unconfirmed mismatch stopped training at `max_lag = 0`

**Found by** an independent model tester of trust.

**How it showed.** The only verifier that was online had been refuted before, so it could not confirm its own mismatch for 10 minutes. One of four workers overclaimed, and no step ended in 120 s.

**Cause.** The suspicion held a member of every admitted group. Those groups filled the task limit, and without a step none of them expired.

**Fix.** The rule for [a long audit](bug-long-audit-fills-task-limit.md) also applies to a suspicion of that age: the groups that it holds do not count toward the limit.

The same tester showed that a doubtful floor audit, which only a hung verifier could repeat, stopped admission for two minutes. So this rule covers every check that has
a failed attempt, and the age of such a check does not count as a backlog.

**Tests.** `test_samples_of_a_suspected_worker_do_not_fill_the_task_limit` in tests/unit/exchange/test_long_audits.py,
`test_check_that_awaits_another_verifier_does_not_stop_admission` in test_faulty_verifiers.py, and
tests/reproductions/verifiers/unconfirmed_suspicion_stops_training.py.
