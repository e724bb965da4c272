# `math` judged an equation without regard to the question

**Found by** an independent model tester of the scorers, on a running cluster whose policy returned scripted completions.

**How it showed.** `x^2 = 5` scored 0 for "Find $x^2$", as did `f(g(2)) = 5`, `AI = 5`, `x_1 = 5, x_2 = 3` against `3, 5`, and `1/2 or 0.5`. 0.5.0 gave 1.
In both releases, `2^x = 7` scored 1 for "Find $x$", and `y=1, x=2` against `(1,2)`.

**Cause.** Every polynomial left side, and no other, counted as unsolved. Some names did not parse. Assignments were compared in their written order.

**Fix.** The expression that the prompt requests is a name, and any other function of a requested variable is unsolved. Assignments follow the
prompt's tuple of their names, or `(x, y, z)`. Indexed roots have no order. Spellings of one value are no list.

**Cost.** Requests are recognized in English only. Without one, a polynomial left side still counts as unsolved.

**Test.** `tests/unit/environments/test_math_context.py::test_an_equation_must_name_what_the_prompt_asks`
