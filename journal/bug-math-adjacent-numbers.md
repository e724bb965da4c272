# `math` added adjacent numbers

**Found by** an independent model tester of the scorers, on a running cluster whose policy returned scripted completions.

**How it showed.** `3(0.5)` scored 1 against 3.5 and 0 against 1.5, which 0.5.0 got right. `(3)4` and `3[4]` equalled 7 in 0.5.0 too.

**Cause.** The parser reads any integer before any rational as a mixed number, and ignores its own option `interpret_as_mixed_fractions`.
A rewrite inserted `\cdot` for some spellings only, and before decimals became fractions.

**Fix.** A subclass of the parser always multiplies, and the rewrite is gone. Only an integer before a fraction of two integers is a mixed number.

**Cost.** The subclass overrides a method of a private class of `latex2sympy2-extended`.

**Test.** `tests/unit/environments/test_math_context.py::test_adjacent_numbers_are_a_product`
