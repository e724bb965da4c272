# A double printed with over 17 digits refused correct programs

**Found by** an independent model tester of the fixes.

**How it showed.** For the expected `333333333.3333333135`, a program that printed the same double scored 0.

**Cause.** The fix of bug 241 took every digit of a number with over 17 for exact.

**Fix.** A number with six or more places is also a rounded one if `%f` prints it for some `double` or `long double`, which holds for nearly every number of 18 or 19 digits. A first version left those exact, and so refused the common `setprecision(18)`. A complete binary expansion, as of 2^-30, stays exact. "Significant digits", "at least 6 decimal places" and "error of at most" allow the default error.

**Cost.** An exact number can be a printed float by chance, and then has the tolerance. The other cases of its row still count.

**Tests.** tests/unit/environments/test_python_test_kinds.py.
