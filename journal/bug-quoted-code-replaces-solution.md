# `python` ran a quoted line in place of the solution

**Found by** an independent model tester of the clients, on a running cluster.

**How it showed.** A correct solution scored 0 if a later block quoted its indented `return` line. So did one in `~~~` fences, or with the
closing fence on its last line.

**Cause.** Any indented block with the word `return` ranked with the blocks that define the function.

**Fix.** A body counts only if it can continue a prompt and no block defines the function. A fragment of an earlier block never counts.
Both other fences are read.

**Cost.** None.

**Test.** `test_code_is_found_in_a_completion` in `tests/unit/environments/test_python_problems.py`.
