# New rows of a `python` file were ignored by commands that succeeded

**Found by** an independent model tester of rewards.

**How it showed.** After two rows were appended, `run add-set`, `run change` and a restarted trainer all succeeded, and no new row was drawn.

**Cause.** A reload only checked that the stored problems occur in the file. It cannot run the solutions again, so it could not tell a new row from a skipped one.

**Fix.** The last problem stores a digest of every row that parses, loaded or skipped. A mix no longer says that a set with other rows "has no problems".

Problems that 0.7.0 stored have no digest. There, a row after the last stored one is new if 0.7.0 would have stored it without running code: it has cases, the last row's fields, no solution, no repeated input and no checker's phrase.
On the 15,706 rows of CodeContests, APPS and Codeforces, that rule holds for no row that 0.7.0 itself left out.

**Cost.** A reload reads the file to its end.

**Tests.** `test_a_reload_notices_rows_that_it_would_load`, and `test_a_reload_notices_a_row_after_the_problems_that_0_7_0_stored`, whose last case is expected to fail.

**Still open.** After problems of 0.7.0, a row with a solution or with tests that are source goes unnoticed. 0.7.0 skipped such a row if a run failed or timed out on that machine, and recorded nothing, so an appended row and a skipped one leave the same problems. A guess would refuse an unchanged file after the upgrade.
