# A wrong program passed by emptying its argument, or by defining the tests' missing import

**Found by** an independent model tester of the clients, who tried the leads of an earlier one.

**How it showed.** `data.clear(); return []` passed `sort(data) == sorted(data)`, and `def Counter(items): return 1` passed tests that lacked the import.

**Cause.** Both rows are unsound under pytest too, and the loader kept them.

**Fix.** The loader tries a program that empties its arguments, if the tests pass one variable to several calls. It skips a row without a solution whose tests use a name of the standard library that nothing asks the program to define.

**Cost.** One more sandbox run when such a row loads.

**Tests.** tests/unit/environments/test_python_fields.py.
