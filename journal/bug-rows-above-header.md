# `account import` dropped the rows above the header

**Found by** an independent model tester of the operator's tools.

**How it showed.** A CSV file was sorted together with its header. The command imported 1 of 4 accounts, and exited with 0.

**Cause.** Every line before the header was skipped as a title.

**Fix.** Such a line is an error if any cell but the account's is a number. The year in "January 9, 2027" does not count.

**Tests.** The case "above the header" in tests/unit/admin/test_account_files.py; tests/reproductions/operator/rows_above_header_are_dropped.py.

**Failed attempts,** each shown by another independent model tester. Requiring both counts skipped `Alice,3,`. Requiring one refused "Exported on January 9, 2027".
Requiring one in a line with both columns skipped `Alice,3` and `Alice,1.000,2.000`, and refused "Saturday, January 9, 2027". Ignoring any year after a comma skipped `Alice, 2000,`.

**Cost.** A title such as `Registry,2027,` has the form of the row `Alice,3,`, so it is refused too, and the error says to delete it. 0.5.0 skipped both.
