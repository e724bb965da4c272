# `math` rewarded a plain-text copy of the question

**Found by** an independent model tester of the clients, on a running cluster (tests/reproductions/rewards/copy_with_other_brackets_is_rewarded.py).

**How it showed.** `6/√3` scored 1 for "Simplify $\frac{6}{\sqrt{3}}$", and `8^(2/3)` for $8^{2/3}$. `sin(10) = -0.544` scored 0 for a question in radians.

**Cause.** [An earlier fix](bug-math-plain-text-notation.md) kept brackets when it searched the answer for the question, and plain text needs brackets where LaTeX has braces.
It also read a bare multiple of 5 only in degrees.

**Fix.** A side with the question's symbols in any order, apart from brackets, is a copy, unless the reference has those symbols too. "Rationalize the denominator" is a request.
Degrees are a second reading of an answer, as are a periodic `0.333...` and a nested list as a matrix.

**Cost.** One more comparison for a wrong answer in such notation. Other rewrites of the question, and unknown notation, are known issues.

**Tests.** `test_a_copied_question_scores_zero_with_any_brackets` and `test_ambiguous_notation_has_each_of_its_readings` in tests/unit/environments/test_math_equations.py.
