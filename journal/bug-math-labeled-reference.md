# `math` gave 0 to every answer if the reference had a choice's label and value

**Found by** an independent model tester of the clients, on a running cluster.

**How it showed.** Against `\textbf{(C)}\ 12`, the answers `(C) 12`, `12` and `C` scored 0, as did the reference itself. 0.5.0 accepted the last and the first.

**Cause.** The fix for [common layouts](bug-math-answer-layouts.md) split only the answer, and compared its value with the whole reference.

**Fix.** The reference is split too, and either part or the whole may match.

**Cost.** A wrong answer to such a row is compared three times.

**Tests.** `test_a_reference_with_a_label_accepts_either_part` in tests/unit/environments/test_math_context.py, and tests/reproductions/rewards/labeled_reference_is_unsolvable.py.
