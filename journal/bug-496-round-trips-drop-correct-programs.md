# Round trips drop a correct program, while a wrong one scores 0 (open)

**Found by** a model reader of the manual, which stated it as a limit.

**How it showed.** Tests with a million calls, whose number depends on the results, give a correct program no score. Wrong programs score 0, so the group's mean is too low.

**Cause.** After 50 s the tests run again in the program's process, where a pass could be faked. The loader skips such a row only if its solution, or the tests' source, shows the number of calls.

**Not fixed.** No fix was built. Trusting that pass would reward a program that patches its tests. Dropping the failure too would remove the penalty for an endless structure: [python-plain-execution.md](python-plain-execution.md).

**Test.** `test_a_correct_program_scores_1_although_round_trips_use_up_the_time`, expected to fail.
