# `math` misjudged the sides of an equation

**Found by** an independent model tester of the scorers, on a running cluster whose policy returned scripted completions.

**How it showed.** `15/60 = 25\%`, `P(X = 2) = \frac38`, `\lim a_n = 3` and `9 x 2 = 18` scored 0, where 0.5.0 gave 1. In both releases, `\frac{13}{51} = 0.25` scored 1 against
`\frac14`, and `\frac13 = 0.333` scored 0 against `\frac13`. A numbered list below "**Answer:**" cancelled a box.

**Cause.** The percent sign was removed as a unit before the sides were compared. Some names did not parse, or counted as constants or polynomials. Only the last side was compared
with the reference, even if it was rounded. The list's `1.` was read as another answer.

**Fix.** An equation is also read with its percent sign. Those names are recognized. The exact side is compared, and the rounded one only if the reference has no `\frac`.

**Failed attempt.** Three significant digits after `\approx`, and any left side with a function's value, were accepted. A second tester got 1 for `\sqrt{157} \approx 12.5`
against an exact 12.5, and for `2f(2) = 3` as the value of `f(2)`. It also found that `i` before `=` was read as a variable.

**Cost.** A stored reference does not distinguish `1/4` from `0.25`, so a rounded side still counts against both.

**Test.** tests/unit/environments/test_math_equations.py. One case of test_math_equivalence.py asserted 0 for `\sqrt{2} = 1.41` against `\sqrt{2}`; it now asserts 1, and 0 for a false rounding.
