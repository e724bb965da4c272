# The fixes of bugs 375 and 379 were too wide

**Found by** an independent model tester of the fixes.

**How it showed.** `a_5=10, a_2=4` scored 0 for "Find a_5 and a_2, respectively". "Arrange the data in increasing order. What are the modes?" required an order. `0.142857` passed for "30 significant digits", and an error of 100 for `123456789012.500000`.

**Cause.** Subscripts gave the order under every request, only a few questions cancelled an imperative, and the number of digits was not read.

**Fix.** Subscripts order only "the first" or "the next" terms. Every later question cancels an imperative, unless it asks for the list itself or the working. At most six significant digits allow the default error. A printed float of over 17 digits allows 1e-6, or 1e-14 of its value. A digit after `\quad` still belongs to a box without braces, and a field that reads input is no test.

**Tests.** tests/unit/environments/test_math_notations.py and test_python_test_kinds.py.
