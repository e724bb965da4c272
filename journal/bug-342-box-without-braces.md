# A box without braces was cut at its first digits

**Found by** an independent model tester of the clients, who tried the leads of an earlier one.

**How it showed.** `\boxed 5.5` and `\boxed 2 + x` scored 1 for 5 and 2.

**Cause.** The pattern took only the digits.

**Fix.** It takes the rest of the formula.

**Tests.** tests/unit/environments/test_math_notations.py.
