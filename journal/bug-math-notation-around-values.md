# `math` misread some notation around a value

**Found by** an independent model tester of the scorers, by calling the scorer.

**How it showed.** `5 \text{ N}`, `1 point`, `\text{Area} = 5` and `\boldsymbol{5}` scored 0, as did an inequality against its interval.
`\frac{\pi}{3}^\circ` scored 1 against `\frac{\pi}{3}`, and `3` against the line `x+y=3`. 0.5.0 did the same.

**Cause.** These units, names and commands were unknown. The parser ignores a degree sign. A sum of variables counted as a name.

**Fix.** Each is now read. A sum is a name in a reference only if the prompt requests it.

**Cost.** None. Notations that only the prompt resolves are in [bug-math-answer-layouts.md](bug-math-answer-layouts.md).

**Test.** `tests/unit/environments/test_math_context.py::test_notation_around_a_value_is_read`
