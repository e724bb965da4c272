# `python` took an example's variables, and a quoted signature, for code

**Found by** an independent model tester of the scorers, on a running cluster whose policy returned scripted completions.

**How it showed.** A correct solution that calls `sum` scored 0 after an example block with `sum = 1 + 2`. So did a correct body after a block that quoted
the prompt's signature. 0.5.0 gave 1.

**Cause.** Built-ins and the prompt's names counted as names that the solution lacks. Any block with the `def` was preferred to a body.

**Fix.** An earlier block supplies no name of the prompt, and assigns to no built-in. A function with only a docstring or `...` is no solution.

**Cost.** A constant with a built-in's name must be in the solution's own block.

**Test.** `tests/unit/environments/test_python_extraction.py`
