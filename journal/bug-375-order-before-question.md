# A later question cancelled a requested order

**Found by** independent model testers of the fixes.

**How it showed.** `4, 2, 1` scored 1 for "List them in increasing order. What is the result?". So did `a_3=1, a_2=3, a_1=5` for `1, 3, 5`, and `fx+f` for `f(x+1)`.

**Cause.** The fix of bug 363 dropped every request that a question follows, removed subscripts unread, and let an answer declare a variable.

**Fix.** An imperative counts unless the later question asks for an unknown, as "Find all n" does. Subscripts give the order of terms. A name that the prompt applies stays a function, unless the reference, or both the prompt and the answer, have it without an argument. A first version ignored the prompt's, and refused `(1+r)^t P` for `P(1+r)^t`.

**Cost.** None.

**Tests.** tests/unit/environments/test_math_notations.py.
