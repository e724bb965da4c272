# Two slow standbys had honest episodes rejected

**Found by** an independent model tester of the fix of bug [485](bug-485-repeat-changes-no-score.md), on real processes.

**How it showed.** A quarter of the `python` tool's programs ended in time on the worker and the first host, and timed out on both standbys. 10 of 68 and 14 of 74 samples were rejected, and the worker was throttled.

**Cause.** A call that times out has no output, so the rescore found the episode irreproducible. Two such doubts refuted the first host's pass.

**Fix.** A difference in whether a call has an output is `VARIABLE`, whichever side lacks it, and no such doubt refutes a pass. The same case now has 0 of 112 rejected, in three runs. A fourth, with a rescore backlog on overloaded cores, had 3 of 49 rejected and a throttle, probably from the standbys' first votes; it was not traced.

**Cost.** A repeat does not correct an invented or omitted observation that a lenient first host has passed. A forger can choose that form, with a program that never ends, and the ledger cannot tell it from slow standbys. A repeat still corrects an altered one.

**Tests.** `test_difference_from_a_tool_timeout_is_provisional` in tests/unit/policies/int8/test_episodes.py, and the last case of `test_two_hosts_correct_a_score_that_cannot_ban`.
