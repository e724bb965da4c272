# `math` rewarded a box that its own sentence denied

**Found by** an independent model tester of rewards.

**How it showed.** For "Find x if 2x=14 and x is not negative", `x is not \boxed{7}` scored 1. So did `\boxed{7}, which is a mistake`, for any prompt.

**Cause.** Any negation after the request's verb was taken for a request for an excluded value. Nothing after a box was read.

**Fix.** A negation counts only before a condition such as "if", and not in the event of a probability. A box directly before a clause such as "is incorrect" is wrong, unless the prompt mentions a mistake.
Both rules only remove an answer, and the score of such a text in a run of 0.7.0 convicts nobody.

**Published texts.** No reward changes among 22,923 outputs and solutions. None has a box after a negation, and two outputs of Llama call a box incorrect.

**Still open,** as part of bug 324: `It is not \boxed{7}` for "How many are not red?". "The number that aren't \boxed{7}" is a correct answer with the same words.

**Tests.** `test_a_negated_condition_allows_no_denied_box` and `test_a_rejected_box_is_no_answer` in tests/unit/environments/test_math_notations.py.
