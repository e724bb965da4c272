# Correct answers scored 0 after the fixes of bugs 341, 342 and 349

**Found by** an independent model tester of the fixes.

**How it showed.** "x can't be \boxed{7}" for "What value can x not take?", `\ln (x+1)` after "Expand", a permutation after "radii 3 and 4, respectively", and `\boxed 5 \quad and`.

**Cause.** Each rule took words about something else for words about the answer.

**Fix.** A negation denies no box if the question has one, in a worked solution, or across a blank line. A function's argument is no factor, and a requested coefficient has no form. "Respectively" requests no order for one quantity or for possible values. A box without braces ends at `\quad` or a dash before words.

**Cost.** If the question has a negation, a denied box counts, as in 0.7.0.

**Tests.** tests/unit/environments/test_math_notations.py.
