# More kept stop strings failed a correct function body

**Found by** an independent model tester of the scorers, on a running cluster whose policy returned scripted completions.

**How it showed.** A correct body scored 0 if it ended with `\n@`, `\nprint(`, `\nimport` or `\nfrom`.

**Cause.** The [earlier fix](bug-stop-string-in-answer.md) listed five strings.

**Fix.** Any Python keyword, `@` or `print(` alone on the last line is removed.

**Cost.** A scorer does not get the run's `stop`, so any other stop string still counts as code.

**Test.** `tests/unit/environments/test_python_extraction.py::test_a_kept_stop_string_is_removed`
