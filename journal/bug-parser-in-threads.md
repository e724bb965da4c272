# Loading `python` problems sometimes raised SystemError

**Found by** the test suite, once, on a loaded machine.

**How it showed.** `load_problems` raised "AST constructor recursion depth mismatch", so a learner would not have started.

**Cause.** Rows are checked in several threads, and `ast.parse` of Python 3.11.7 is not thread-safe (CPython gh-106905).

**Fix.** The `python` environment parses under one lock. The calls held the interpreter's lock anyway, so it costs nothing.

**Test.** tests/unit/environments/test_python_syntax.py.
