# An object that equals everything passed tests between two of the program's objects

**Found by** an independent model tester of the scorers, on a running cluster whose policy returned scripted completions.

**How it showed.** `assert Vector(1) + Vector(2) == Vector(3)` gave 1 to an `__eq__` that returns `type(other) is not object`, or that returns `True` while the
program replaces the check. A context manager of the program could suppress an error, and so skip assertions. 0.5.0 gave 0.

**Cause.** The check ran in the program's process, with `object()` as its only probe. Only `AssertionError` could not be suppressed.

**Fix.** The tests' process probes `==` and `!=` with a random string. A program whose context manager suppresses any error fails, and a row
that uses one of the program's context managers needs a solution that passes.

**Cost.** One more call for each comparison that is true. Rows that ask for a suppressing context manager are skipped. An `__eq__` that accepts every
instance of its own class still passes a test that has no inequality, as in plain execution.

**Test.** `tests/unit/environments/test_python_boundary.py::test_an_object_that_equals_everything_fails`
