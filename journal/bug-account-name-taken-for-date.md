# An account above the header was skipped if its name began like a month

**Found by** an independent model tester of the operator's tools.

**How it showed.** `account import` ignored the row `marco 1, 2000,` above the header, instead of refusing the file.

**Cause.** The pattern for a title's date accepted any word that starts with a month's first three letters.

**Fix.** It accepts only the months' names and abbreviations.

**Test.** `test_a_bad_row_is_reported_by_line_and_value` in tests/unit/admin/test_account_files.py.
