# `math` rewarded a variant of the expression to evaluate

**Found by** an independent model tester of the scorers, after the fix for [a copied question](bug-math-copied-question.md).

**How it showed.** For "Compute $\binom{10}{3}$", `\binom{10}{3} + 0` and `\binom{10}{7}` scored 1. A policy could earn the reward without computing anything.

**Cause.** Only an exact copy of the question was refused, and the comparison evaluates both sides.

**Fix.** If the requested expression itself equals the reference, the only task is to evaluate it. A rational reference then needs a number, a fraction, a power or
scientific notation on some side of the answer. Any other reference needs a side that does not contain the question.

**Rejected design.** Refusing an answer with more operands than both the question and the reference. For "Find $\sin 75^\circ$" it would refuse
`\frac{\sqrt6}4+\frac{\sqrt2}4`.

**Cost.** One more comparison, for such answers only. `(1+x)^2` for "Expand $(x+1)^2$" still scores 1, and is a known issue.

**Test.** `tests/unit/environments/test_math_equations.py::test_a_request_to_evaluate_needs_an_evaluated_answer`.
