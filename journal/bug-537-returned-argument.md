# A returned argument passed `allclose`, and HumanEval+ row 4 was skipped

**Found by** an independent model tester of the fix of bug 493, on real processes.

**How it showed.** `if not values: return values` scored 1 against `allclose(f([]), 0.0)`. The loader skipped row 4, since a program that empties and returns its argument passed it.

**Cause.** A result that is one of the call's arguments has its own kind of reply, which was not recorded as the program's result.

**Fix.** Both kinds of reply take one path. Row 4 loads again.

**Cost.** None.

**Test.** The case with `candidate([])` and `0.0` of `test_an_empty_value_is_close_only_to_an_empty_one`.
