# A test function that nothing calls rewarded every program

**Found by** an independent model tester of the clients, as a lead, and confirmed in process.

**How it showed.** A row's only test was `def test_f(): assert f(1) == 2`, as for pytest. The program `f = 0` scored 1.

**Cause.** The tests are executed as a script, and a script that defines a function has passed. The row's own solution passes too.

**Fix.** The learner skips a row with an asserting `test` or `check` function whose name is never used, and logs why.

**Cost.** Such a row needs a call added. A stored run keeps it.

**Test.** `test_a_row_with_an_uncalled_test_is_skipped` in tests/unit/environments/test_python_names.py.
