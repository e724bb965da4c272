# `math` rewarded a copy of the question

**Found by** an independent model tester of the scorers, on a running cluster whose policy returned scripted completions.

**How it showed.** For "Solve $x^2-3x+2<0$" with the reference `(1,2)`, `\boxed{x^2-3x+2<0}` scored 1, as did `2x+3=11` against `x = 4`. That was a regression from
the fix of bug 17. In 0.5.0 too, a copied integral, limit or expression to simplify scored 1.

**Cause.** The comparison solved or evaluated the answer before it compared it.

**Fix.** Against a set or a solved reference, each relation must compare a bare variable with a constant. An integral, limit, sum, product or derivative counts only if the
reference has one. A copy of the requested expression or of a given equation scores 0.

**Failed attempt.** A left side with any requested variable counted as unsolved. A second tester showed that `a + b = 7` then scored 0 for "Find $a$ and $b$. Enter their sum."
The same tester found that the line `x - 3 = 0` and the range `f(x) \ge 2` were refused, and that copies with degrees or decimals were missed.

**Cost.** `|x| > 2` no longer equals its two intervals. Other unsimplified arithmetic is [a bug of its own](bug-math-unevaluated-answer.md).

**Test.** `tests/unit/environments/test_math_equations.py::test_a_copy_of_the_question_scores_zero`. Two cases of test_math_equivalence.py asserted the bug (`2x > 4` and
an unevaluated sum). They now assert 0, beside new cases for a constant factor and for the summation index `i`.
