# A `TestCase` class replaced that of another field

**Found by** an independent model tester of the fixes.

**How it showed.** With `class DoubleCases(unittest.TestCase)` in two fields, `return 6` scored 1. A field with only `check_equal(f(3), 6)` was dropped as prose.

**Cause.** The fix of bug 359 recognized tests by their names, and that of bug 367 by keywords.

**Fix.** A class with a test method is a test, whatever its name. A field other than `examples` is source if it parses and has two calls.

**Cost.** A field with one call and no assertion is still taken for prose.

**Tests.** tests/unit/environments/test_python_fields.py.
