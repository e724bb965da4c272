# A field that is only metadata refused a file

**Found by** an independent model tester of the fixes.

**How it showed.** `"Picture": "NONE"`, `candidates`, `wrong_answer`, `train_test` and others refused rows that 0.7.0 loaded correctly.

**Cause.** The fix of bug 228 judged a field by its name alone.

**Fix.** Its value counts too: media must be present, tests must be data or assert something, and a name that has other uses gives choices only if the question or the answer selects one. Any other such field must be renamed, since no option ignores one.

**Tests.** tests/unit/environments/test_math_fields.py and test_python_fields.py.
