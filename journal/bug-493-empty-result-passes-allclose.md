# `return []` passed a HumanEval+ row whose results are floats

**Found by** a model reader of the manual, which stated it as a limit.

**How it showed.** `return []` scored 1 on tests that compare with `numpy.allclose`, as EvalPlus's do.

**Cause.** NumPy broadcasts a scalar against an empty array, and all of no elements are close.

**Fix.** In the tests' process, `allclose` and `assert_allclose` raise if one operand is the program's result, and exactly one is empty. That is the latest result, or one of the last eight empty ones. That also covers stored problems, and keeps these rows.
A new row whose tests use NumPy and pass `return []` in another way, as with `(array(result) == 1.5).all()`, is skipped.
`python` scores never lead to a ban, so a 0.7.0 worker that reports the old score is only overruled.

Tests that use `len`, other than in a `range`, or `.shape` or `.size`, get plain NumPy: [bug 538](bug-538-correct-empty-result.md).

The first fix failed any comparison with one empty operand, and returned False. An independent model tester showed that correct programs then scored 0 on `allclose(diff(f(1)), 0.5)`, and that `[]` passed `not allclose`.

**Result** of the first fix. On the 56 rows of HumanEval+ whose results may have a float or an empty list, `return []` passed 3 before (2, 4 and 45) and none after. Their solutions and the programs that XZC888/MavenCoder published keep their scores; row 15 needed `timeout_s=30` on busy cores.

**Cost.** One more sandbox run when a row with NumPy tests loads. A test that deliberately compares an empty result with a scalar, and reads no size, now fails; its row is skipped if it has a solution.

**Still open.** Other NumPy comparisons, and an operand that is converted first, keep their plain result, in a stored row or in a new one with another test that `[]` fails.
Commit d4721c75 checked nine functions and converted operands. It was undone, since it gave correct programs 0: `assert_array_equal(f(0), 0)` is the same test whether `f(0)` should be 0 or empty, and only the prompt says which.

**Tests.** tests/unit/environments/test_python_empty_results.py.
