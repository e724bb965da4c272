# A correct program scored 0 if its result was rightly empty

**Found by** an independent model tester of the second fix of bug 493, on real processes.

**How it showed.** Tests checked sizes 0, 1 and 5 with `len(result) == n and isclose(result, 0.5).all()`. The row had no solution, so it loaded, and the correct program scored 0.

**Cause.** NumPy's comparisons raised for every empty result, even one whose size the tests had asserted.

**Fix.** Only `allclose` and `assert_allclose` check sizes again. Tests that use `len`, other than in a `range` or as a divisor or factor (a further tester's case), or `.shape` or `.size`, get plain NumPy. No HumanEval+ row that compares with NumPy is among them.

**Cost.** The rest of bug 493 stays open. If such tests check the size of another value, an empty result passes their comparison, as in plain execution. A new row is still skipped if `return []` passes all of them.

**Tests.** The cases with `len`, `shape` and `isclose` of `test_an_empty_value_is_close_only_to_an_empty_one`.
