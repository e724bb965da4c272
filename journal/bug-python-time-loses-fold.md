# `python` dropped a time's `fold`

**Found by** an independent model tester of the clients, on a running cluster (tests/reproductions/rewards/datetime_loses_fold.py).

**How it showed.** A program returned the second 01:30 of the night in which New York's clocks go back, and the tests saw the first. The correct program scored 0.

**Cause.** `fold` is keyword-only, and was not among the fields that cross the process boundary.

**Fix.** It crosses for `time` and `datetime`.

**Test.** `test_a_time_keeps_its_fold` in tests/unit/environments/test_python_boundary.py.
