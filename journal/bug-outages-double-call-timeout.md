# Each outage of a cell doubled the learner's timeout for it

**Found by** an independent model tester of the verifiers and the learner (tests/reproductions/cells/outages_double_call_timeout.py).

**How it showed.** Four outages of cell 1 stopped all training for 2.3, 4.3, 8.3 and 16.4 s, although cell 0 had samples.

**Cause.** [An earlier fix](bug-slow-calls-suspend-every-cell.md) doubles the timeout at the second late answer without a seal. Two concurrent calls gave two late answers in one outage.

**Fix.** Only the call that began a suspension counts.

**Cost.** The timeout grows later on a very slow link. At 20 kB/s, two runs of 170 s had one step instead of two.

**Test.** `test_concurrent_calls_in_one_outage_do_not_raise_the_timeout` in tests/unit/learner/test_slow_cell_calls.py.
