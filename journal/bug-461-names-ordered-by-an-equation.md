# `math` ordered named items by an equation

**Found by** an independent model tester of clients, with a model-written prompt.

**How it showed.** After "Find the solution of $2y+x=5$ and $x+y=3$, giving $x$ and $y$, respectively", the correct `x=1, y=2` scored 0 and the swapped one 1.

**Cause.** The fix of bug 415 took each name's first offset in the last request that had all names, also within a formula.

**Fix.** The request for an order comes first, and an operand of a formula is not a listed name.

**Cost.** None.

**Test.** Three cases of `test_named_items_have_the_order_of_their_names`.
