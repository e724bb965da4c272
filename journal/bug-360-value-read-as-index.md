# An integer answer was read as an index

**Found by** an independent model tester of the fixes.

**How it showed.** With the choices `1 km` to `4 km` and the answer 2, `3` scored 1.

**Cause.** The fix of bug 228 compared the answer with each choice as text.

**Fix.** A choice whose only number equals the answer makes the row ambiguous. `op1` is no choice, and an index from 1 among many choices refuses the file.

**Tests.** tests/unit/environments/test_math_fields.py.
