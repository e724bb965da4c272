# `math` rewarded a plain-text copy of the question

**Found by** an independent model tester of the clients, on a running cluster (tests/reproductions/rewards/copy_with_other_brackets_is_rewarded.py).

**How it showed.** `6/√3` scored 1 for "Simplify $\frac{6}{\sqrt{3}}$", and `8^(2/3)` for $8^{2/3}$. `sin(10) = -0.544` scored 0 for a question in radians.

**Cause.** [An earlier fix](bug-math-plain-text-notation.md) kept brackets when it searched the answer for the question, and plain text needs brackets where LaTeX has braces.
It also read a bare multiple of 5 only in degrees.

**Fix.** A side that only adds brackets to the question is a copy, unless the reference has the same symbols. "Rationalize the denominator" is a request.

**Failed attempts.** A second independent model tester broke each of these (tests/reproductions/rewards/second_reading_changes_rewards.py), and they were removed.

| Attempt | Result |
|---|---|
| The question's symbols in any order are a copy, to refuse `(1+x)^2` for $(x+1)^2$ | `-\frac{x}{2}` scored 0 for "Simplify $\frac{x}{-2}$" |
| A second reading of `0.333...` as periodic, and of a nested list as a matrix | Copies of questions in that notation scored 1 |
| Degrees only in that second reading, so that radians work too | It ran before markup was removed, so `$\sin 30$ = 1/2` scored 0 |

**Cost.** Other rewrites of the question, and those notations, are known issues.

**Tests.** `test_a_copied_question_scores_zero_with_any_brackets` and `test_a_simplification_may_have_the_symbols_of_its_question` in tests/unit/environments/test_math_equations.py.
