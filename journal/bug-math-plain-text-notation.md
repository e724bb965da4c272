# `math` gave 0 to correct answers in plain-text notation

**Found by** an independent model tester of the clients, on a running cluster (tests/reproductions/rewards/wrong_math_plain_text.py).

**How it showed.** `[2, ∞)`, `ln(2)`, `2cos(2x)`, `x⁴`, `x**2` and `3 x 10^5` scored 0 against their LaTeX forms, as answers and as references, also in 0.5.0.
The default instruction asks for a `####` line, where models write such text. `P(A and B) = 0.2` scored 0 for "Find $P(A \cap B)$", where 0.5.0 gave 1.

**Cause.** The rewrites before the parser knew only roots, pi, squares and cubes. The check for the wrong probability compared names as text.

**Fix.** math_spellings.py also rewrites function names, Greek letters, superscripts, set symbols, set-builder notation and powers. A probability counts as another one only if both
names compare a variable with an integer.

**Failed attempt.** The first version rewrote only the answer. A second independent model tester showed that `2**10` then scored 1 for "Compute $2^{10}$", and that
`log10(100)` was read as the logarithm of 1,000. The check for a copied question now rewrites both. Its next version ignored all brackets, and a third tester
showed that `25x²` then counted as containing "$(5x)^2$". Only the brackets of a function's argument are ignored.

**Cost.** `P(B|A) = 0.3` scores 1 for "Find $P(A|B)$" if the value is right. A tuple or a nested list still does not equal a matrix, nor `0.333...` a third.

**Tests.** `test_plain_text_notation_equals_latex` and `test_a_probability_may_have_another_spelling` in tests/unit/environments/test_math_equations.py.
