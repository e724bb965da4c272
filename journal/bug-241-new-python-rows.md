# New rows of a `python` file were ignored by commands that succeeded

**Found by** an independent model tester of rewards.

**How it showed.** After two rows were appended, `run add-set`, `run change` and a restarted trainer all succeeded, and no new row was drawn.

**Cause.** A reload only checked that the stored problems occur in the file. It cannot run the solutions again, so it could not tell a new row from a skipped one.

**Fix.** The last problem stores a digest of every row that parses, loaded or skipped. A mix no longer says that a set with other rows "has no problems".

**Cost.** A reload reads the file to its end. Problems that 0.7.0 stored have no digest, so appended rows still go unnoticed there.

**Tests.** `test_a_reload_notices_rows_that_it_would_load`.

**Still open.** `test_a_reload_notices_a_row_after_the_problems_that_0_7_0_stored` is expected to fail. Loading the rows after the last stored one would also find those that 0.7.0 skipped and this release accepts, and so refuse an unchanged file after the upgrade.
