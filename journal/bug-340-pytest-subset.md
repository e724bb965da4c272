# The subset of pytest gave other verdicts than pytest

**Found by** an independent model tester of the clients, who tried the leads of an earlier one.

**How it showed.** Of 39 modules written to probe it, 9 rewarded a wrong program, and 16 refused a correct one.

**Cause.** The subset ignored keywords, marks and hooks that it does not implement.

**Fix.** The loader skips a row whose tests use anything outside a list of what the subset implements. `approx` compares an array with a scalar, and no longer rounds large integers to floats.

**Cost.** Such rows are lost, and a run keeps those that it has stored.

**Tests.** tests/unit/environments/test_python_fields.py.
