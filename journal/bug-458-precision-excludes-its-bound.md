# `python` refuses an error of exactly 0.01 for "a precision of 0.01"

**Found** as a cost of the fix of bug 240.

**How it shows.** For "Print the square root of 2 with a precision of 0.01", `1.42` scores 0 against `1.41`. Any smaller difference up to 0.0099 passes.

**Cause.** The same words ask for an exact number of cents, where that difference is a wrong answer.

**Fix, in part.** The bound is allowed if the prompt says that the output is accepted, checked or judged with it.

**Still open.** "Print the balance with a precision of 0.01" can have the same inputs, outputs and request, so only the quantity's meaning decides, and a false 1 is the worse error. Of 21,633 published rows, three state such a precision. All are one problem about a bank's amounts, in which a cent counts.

**Test.** The last two cases of `test_the_requested_precision_is_the_error` in tests/unit/environments/test_python_test_kinds.py. The last is expected to fail.
