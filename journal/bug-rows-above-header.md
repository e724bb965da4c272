# `account import` dropped the rows above the header

**Found by** an independent model tester of the operator's tools.

**How it showed.** A CSV file was sorted together with its header. The command imported 1 of 4 accounts, and exited with 0.

**Cause.** Every line before the header was skipped as a title.

**Fix.** Such a line is an error if it has counts in the columns `machines` and `reputation`.

**Tests.** The case "above the header" in tests/unit/admin/test_account_files.py; tests/reproductions/operator/rows_above_header_are_dropped.py.

A second tester found that a row with one bad number was still skipped. One valid number now suffices if the line has both columns. A first attempt without that condition refused the title "Exported on January 9, 2027".
