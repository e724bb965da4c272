# Repeats do not correct an invented tool output (open)

**Found by** the author of the fix of bug [450](bug-450-slow-standbys-reject-episodes.md), as its cost.

**How it shows.** The first host passes every rescore, and a worker invents the output of a program that never ends. On the state machine, two standbys doubt each of its episodes and no other worker's, and the last 16 of 32 are all still trained on. With an altered output, none is.

**Cause.** A call that times out has no output, so the doubt is `VARIABLE`, and no such doubt refutes a pass.

**Attempt.** A rescore ran such a call again for 20 s, four times the default timeout, and a second timeout made the doubt reproducible. It is commit 71161e4d, which the next one reverts.
On real processes, a quarter of the programs never ended on the two standbys. Each standby then finished 6 such repeats in 170 s, always after the seal, and none of 224 samples was rejected. It would also have refuted honest episodes on standbys over four times as slow.
What is left of it is the fix of bug [535](bug-535-output-without-a-call.md), so the model itself must now write the program that never ends.

**Not tried.** Comparing the rates of such doubts between workers. An honest worker that is faster than the others has a higher rate too.

**Test.** `test_repeats_stop_forged_tool_outputs_that_the_first_host_passes` in tests/unit/exchange/test_invented_tool_outputs.py, whose `invented` case is expected to fail.
