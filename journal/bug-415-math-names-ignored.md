# `math` ignored the names of an ordered list's items

**Found by** an independent model tester of the learner and rewards.

**How it showed.** For "Find $a_1$ and $a_2$, respectively" with the reference `3,7`, `a_2=7, a_1=3` scored 0 and `a_2=3, a_1=7` scored 1.

**Cause.** Since the fix of bug 383, subscripts ordered only "the first terms". Elsewhere the names were removed.

**Fix.** Named items take the order of their names in the last request that has them all, and otherwise that of their subscripts. If the prompt asks to sort the values of its own names, the written order counts.

**Test.** `test_named_items_have_the_order_of_their_names` in tests/unit/environments/test_math_notations.py.
