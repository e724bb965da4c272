# One `python` row stalled training

**Found by** an independent model tester of the documents' caveats.

**How it showed.** With one row of two million calls among 20, training paused for up to 163 s. Each sample of it took three attempts of 57 s, and its worker's later samples waited.

**Cause.** The loader counted round trips only with the row's solution, and this row had none.

**Fix.** Without a solution, tests that have a loop run against a stub in their own process, without their assertions. If they exceed 250,000 calls both when every result is true and when every one is false, the row is skipped.

**Still open.** If the program's results decide the number of calls, no stub shows it. Such a row needs a solution, or weight 0.

**Cost.** One or two sandbox runs when such a row loads.

**Test.** `test_a_row_with_too_many_calls_is_skipped_without_a_solution`, whose last case is expected to fail.
