# Repeats do not correct an invented tool output (open)

**Found by** the author of the fix of bug [450](bug-450-slow-standbys-reject-episodes.md), as its cost.

**How it shows.** The first host passes every rescore, and a worker invents the output of a program that never ends. On the state machine, two standbys doubt each of its episodes and no other worker's, and the last 16 of 32 are all still trained on. With an altered output, none is.

**Cause.** A call that times out has no output, so the doubt is `VARIABLE`, and no such doubt refutes a pass.

**Not fixed.** No attempt was made. One episode cannot be told from an honest one on slow standbys, so a fix would have to compare the rates of such doubts between workers.

**Test.** `test_repeats_stop_forged_tool_outputs_that_the_first_host_passes` in tests/unit/exchange/test_invented_tool_outputs.py, whose `invented` case is expected to fail.
