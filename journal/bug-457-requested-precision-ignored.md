# `python` ignored the precision that the prompt asked for

**Found by** an independent model tester of rewards. The stated errors were found in published files during the fix.

**How it showed.** For "at least 4 digits after the point", `0.1429` scored 0 against `0.142857142857`. For 10 significant digits, or a stated error of 1e-9, `0.142857` scored 1. "At most 10^-4 absolute error" allowed only 1e-6.

**Cause.** Decimal places were not read, an error was read only after its noun, and no request lowered the default of 1e-6.

**Fix.** `find_precision` gives each request a bound below which a number is accepted, and one above which it is refused. The second adds one unit of the expected number's last place, and doubles a stated error, since an expected output may come from another accepted program.
"Rounded to 2 places" accepts more only if the expected outputs are not rounded so. Without that condition, a row of APPS rewarded a program that did not round.

**Published rows.** Of 21,633 rows of CodeContests, APPS, Codeforces and xCodeEval, which overlap, 1,007 have a fraction. Their outputs were rounded to, and shifted at, each of 1 to 12 places.
140 rows now refuse more, each by its stated error of 1e-7 to 1e-9, and 28 accept more, each as its prompt says. xCodeEval lists 3,994 other outputs for such rows' tests, and the same number, 3,849, pass before and after.
No verdict changes for the 30 programs of `benchmarks/python_scorer.py` whose cases have a fraction.

**Cost.** In about 14% of the rows with fractions, a program that prints six places may no longer score, as under the contest's judge. `float_tolerance=1e-6` gives the old comparison.

**Test.** `test_the_requested_precision_is_the_error` in tests/unit/environments/test_python_test_kinds.py.
