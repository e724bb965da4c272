# One `python` row stalled training

**Found by** an independent model tester of the documents' caveats.

**How it showed.** With one row of two million calls among 20, training paused for up to 163 s. Each sample of it took three attempts of 57 s, and its worker's later samples waited.

**Cause.** The loader counted round trips only with the row's solution, and this row had none.

**Fix.** Without a solution, tests that have a loop run against a stub in their own process, without their assertions. If they exceed 250,000 calls both when every result is true and when every one is false, the row is skipped.

**Still open.** If the program's results decide the number of calls, no stub shows it. Such a row needs a solution, or weight 0.
No rule on the tests can decide it: `while n < 10**6: n = f(n)` makes a million calls if the prompt asks for `n + 1`, and one if it asks for `n + 10**6`. Two remedies at scoring time were considered, and not built:

- Stopping at 250,000 calls shortens each attempt. But a correct program that now ends in time with more calls would be dropped, while a wrong one still scores 0.
- Remembering the row after one such sample lets one program with a long generator disable a sound row, and makes a reward depend on earlier samples.

A third was tried: skipping the row if either stub exceeds the limit. It finds that loop, and skips none of 141 published tests with a `while`. But it skips sound tests that double `n` up to a million, or follow Collatz's sequence from 9, and misses a walk over a million linked nodes.
A longer time limit failed too: [bug 496](bug-496-round-trips-drop-correct-programs.md).

**Cost.** One or two sandbox runs when such a row loads.

**Test.** `test_a_row_with_too_many_calls_is_skipped_without_a_solution`, whose last case is expected to fail.
