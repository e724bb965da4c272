# A paused verifier gave 0 to a correct program

**Found by** an independent model tester of the clients, on a running cluster.

**How it showed.** One pause of 12 s gave one correct program reward 0, and the learner trained on it.

**Cause.** The sandbox's timeout counted elapsed time, whether or not the program ran. So did Math-Verify's alarm.

**Fix.** The sandbox counts intervals of 0.1 s, of which a pause uses one, and adds the time that its processes waited for a processor.
The comparison of expressions counts processor time. A limit on processor time alone would not end a program that sleeps.

**Cost.** On a busy machine, an endless program takes longer to time out. Beyond 60 s it is a scorer error, so the sample is dropped. Swapping still counts.

**Test.** `test_a_pause_does_not_count_toward_the_timeout` in `tests/unit/environments/test_sandbox.py`, and
`test_only_processor_time_counts_toward_the_timeout` in `test_math_problems.py`. No test covers the wait for a processor.
