# One field's tests replaced another's

**Found by** an independent model tester of the fixes.

**How it showed.** With `def test_add` in both `tests` and `visible_tests`, `return 3` scored 1.

**Cause.** The fix of bug 228 joined more fields into one module.

**Fix.** A later test of the same name is renamed. If two fields define another name differently, the row is skipped.

**Tests.** tests/unit/environments/test_python_fields.py.
