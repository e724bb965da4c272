# A pause of the learner discarded a read that was making progress

**Found by** a run of the test suite on two cores of a busy machine, where one case of tests/integration/learner/test_slow_reads.py failed.

**How it showed.** The learner released the samples and suspended their cell, although no other cell had any. Eight concurrent repeats on one core passed.

**Cause.** The deadline for progress also ran while the process was paused. Blocking the event loop for 5 s gives the same failure and log line. That a pause caused
the original failure is inferred.

**Fix.** The deadline moves by the time that its timer fires late, beyond 0.5 s.

**Test.** `test_pause_of_the_learner_is_no_stall_of_its_read` in that file.

**Incomplete fix.** An independent model tester of the clients paused a trainer 20 times, and it suspended a healthy cell 14 times: a call's timeout also counted the pause.
That timeout is now four intervals, of which a pause uses up one (tests/unit/learner/test_cell_link.py).
