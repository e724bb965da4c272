# `math` refused ordinary units, and took factors for units

**Found by** an independent model tester of the scorers, on a running cluster whose policy returned scripted completions.

**How it showed.** `5 CDs`, `5 more`, `5 quarters` and `5 negative reviews` scored 0, where 0.5.0 gave 1. In both releases, `\frac{1}{2} abc`, `6 s^2`
and `$7 mil` scored 1 against the bare number.

**Cause.** A noun needed a vowel, and numerals and operators passed only after "how many". Any word was a unit after a fraction or a currency sign.

**Fix.** The prompt establishes acronyms, the coin and attributes of things. A singular noun after a LaTeX fraction must be in `\text{}` or in the prompt.
Of the units with one letter, only `m` has powers. An abbreviated scale is no unit.

**Cost.** `\frac{1}{2} pie` scores 0 if the prompt lacks the word. Units are still decided without a dictionary.

**Test.** `tests/unit/environments/test_math_context.py::test_a_unit_leaves_the_value_unchanged`
