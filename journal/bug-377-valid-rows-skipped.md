# Valid `python` rows were skipped

**Found by** independent model testers of the fixes.

**How it showed.** Rows that 0.7.0 scored correctly were skipped: two scripts that each call their own `check` or set `test_input`, a loop that an exception or an emptied list ends, and a constant fixture with a scope.

**Cause.** The fixes of bugs 359, 279 and 340 had rules wider than their cases. The stub that counts calls never raises and changes no argument.

**Fix.** Definitions conflict only if some test runs after its own source has ended. Calls are not counted if an exception can end a loop, or if a `while` depends on a call or on no variable that it assigns. A fixture that only returns a constant may have a scope.

**Cost.** Such a loop that really makes over 250,000 calls is found only with a solution.

**Tests.** tests/unit/environments/test_python_fields.py.
