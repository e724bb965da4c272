# `math` ordered named items by an equation

**Found by** an independent model tester of clients, with a model-written prompt.

**How it showed.** After "Find the solution of $2y+x=5$ and $x+y=3$, giving $x$ and $y$, respectively", the correct `x=1, y=2` scored 0 and the swapped one 1.

**Cause.** The fix of bug 415 took each name's first offset in the last request that had all names, also within a formula.

**Fix.** The request for an order comes first, and an operand of a formula is not a listed name.
The tester also saw that only Latin letters were ordered, so `\beta=3, \alpha=7` scored 1 against `3, 7`, as in 0.7.0. Greek letters, segments, angles and values such as `f(1)` are now names too.

**Cost.** None.

**Test.** Eight cases of `test_named_items_have_the_order_of_their_names`.
