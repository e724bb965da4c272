# A temporary change of an idle shared container was missed (partly open)

**Found by** a model reader of the manual, which stated it as a limit.

**How it showed.** Tests pass a list of 100,000 items and make 50 calls. They then change an item, call a method that reads it, and restore the item. The method returned the old value, so tests that fail in one process passed.

**Cause.** A dormant container is compared only when it crosses again, at message counts that are powers of two, and at the end. A failure was repeated without dormancy, but a pass was not.

**Fix.** A pass with dormant containers is repeated in one process, which shares them exactly and compares nothing. If that fails, and a run without dormancy fails within 5 s, the score is 0. A program can fake the pass in one process, but gains only what it could get by copying its argument.

Repeating every pass without dormancy, within a time budget, would only have delayed dormancy by that budget.

**Cost.** One more sandbox run for such a pass. None of 705 programs for HumanEval+ and MBPP+ needed it, and all keep their scores.

**Still open.** The pass stands if the run without dormancy needs longer, since counting that as a timeout failed correct programs ([bug 551](bug-551-confirmed-pass-times-out.md)). It also stands if the repeat runs out of time or memory, or if the program has rebound a name that the tests use. A correct program can fail in one process for those reasons.

**Tests.** `test_a_temporary_change_of_an_idle_container_is_seen` and the two after it. `test_a_temporary_change_is_seen_after_many_calls` is expected to fail.
