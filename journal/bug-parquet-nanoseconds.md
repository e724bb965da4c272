# A Parquet column of nanoseconds made the file unusable

**Found by** an independent model tester of the clients, as a lead, and confirmed in process.

**How it showed.** Without pandas, loading raised a bare `ValueError`, although no problem uses the column.

**Cause.** Python's `datetime` and `timedelta` hold only microseconds, and Arrow refuses to truncate.

**Fix.** Such a column is cast to microseconds. Nested nanoseconds still fail the file, with an error that names it.

**Test.** `test_parquet_may_have_a_column_of_nanoseconds` in tests/unit/environments/test_math_problems.py.
