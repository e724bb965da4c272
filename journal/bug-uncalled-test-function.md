# A test function that nothing calls rewarded every program

**Found by** an independent model tester of the clients, as a lead, and confirmed in process.

**How it showed.** A row's only test was `def test_f(): assert f(1) == 2`, as for pytest. The program `f = 0` scored 1.

A second tester showed on real processes that a wrong program also scored 1 if the tests were under `if __name__ == "__main__"`,
in an uncalled function of another name, or comparisons without `assert` (tests/reproductions/rewards/python_tests_accept_any_program.py).

**Cause.** A script that raises nothing has passed, and the dry run tried only the row's own solution. The tests' module was not named `__main__`.

**Fix.** The tests run as `__main__`, also in a stored run. The learner skips a row that both a true and a false stub program pass, and logs its line.

**Failed attempts.** The first fix only looked for an unused function named `test...` or `check`. It missed the forms above, and skipped a valid row
whose prompt had such a helper. One stub would not do: a true one passes `assert f(x)`, and one that raises fails a comparison without `assert`.
A third tester showed two regressions of the second fix (tests/reproductions/rewards/wrong_python_script_rewards.py). Without the check of names, a row with one
weak assertion and an uncalled test was kept, so both checks now apply. A `__main__` block with `input()` or `unittest.main()` failed correct programs. Such a row
is skipped, and a stored one runs without that block. Counting the tests' `SystemExit(0)` as a pass was rejected, since a program might cause one.

**Cost.** One more sandbox run for most rows. On two busy cores, HumanEval loads in 17 s instead of 9, and without its solutions in 8 s instead of 2.
All 164 rows load either way. A row that only excludes a value, as `assert f(1) != 3` does, is skipped too.

**Limits.** A row that fails a stub is kept, and scores as a script would, also if it has further tests of other names that nothing calls, or if only its arithmetic
on a result fails the stub. A stored run keeps its rows.

**Tests.** The last six in tests/unit/environments/test_python_names.py.
