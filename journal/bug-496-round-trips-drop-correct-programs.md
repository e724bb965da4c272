# Round trips drop a correct program, while a wrong one scores 0 (open)

**Found by** a model reader of the manual, which stated it as a limit.

**How it showed.** Tests with a million calls, whose number depends on the results, give a correct program no score. Wrong programs score 0, so the group's mean is too low.

**Cause.** After 50 s the tests run again in the program's process, where a pass could be faked. The loader skips such a row only if its solution, or the tests' source, shows the number of calls.

**Attempt.** With 280 s instead of 50, a million calls scored 1 after 92 s. Two million scored 0 after 157 s, at the processes' limit on CPU time, which is worse than no score. Each sample also holds a verifier for that much longer, which is [bug 279](bug-279-row-with-many-calls.md).

**No limit or faster encoding ends it.** On one busy core, a call takes 0.11 µs in one process, 93 µs across the boundary, and 7.4 µs as a bare byte through two pipes. So tests that fit in the default 10 s can make 90 million calls, for which the pipes alone need 11 minutes.
A call cannot be sent early if its argument is the previous result.

Trusting that pass would reward a program that patches its tests. Dropping the failure too would remove the penalty for an endless structure: [python-plain-execution.md](python-plain-execution.md).

**Test.** `test_a_correct_program_scores_1_although_round_trips_use_up_the_time`, expected to fail.
