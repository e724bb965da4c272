# Correct answers scored 0 after the fixes of bugs 239 and 341

**Found by** an independent model tester of the fixes.

**How it showed.** `p-p^2` for `p(1-p)`, `x=-1, x=3` for an ordered list, `b+a \pmod 7`, `\operatorname{lcm}(m,n)` for its formula, and `\frac{IV}{2}`.

**Cause.** Each new rule was wider than its notation.

**Fix.** A letter that either side has without an argument is a variable. An ordered list may have names or braces, and only the last question can request the order. Residues are compared as values, the `lcm` of two is written with their `gcd`, and a formula has no Roman numerals.

**Tests.** tests/unit/environments/test_math_notations.py.
