# The exponent of `f(x+1)^2` went to the argument

**Found by** an independent model tester of the fixes.

**How it showed.** `f((x+1)^2)` scored 1, and `(f(x+1))^2` scored 0.

**Cause.** The fix of bug 239 applied the function to the group together with its exponent.

**Fix.** It applies to the group first.

**Tests.** tests/unit/environments/test_math_notations.py.
