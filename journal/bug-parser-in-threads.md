# Loading `python` problems sometimes raised SystemError

**Found by** the test suite, once, on a loaded machine.

**How it showed.** `load_problems` raised "AST constructor recursion depth mismatch", so a learner would not have started.

**Cause.** Rows are checked in several threads, and `ast.parse` of Python 3.11.7 is not thread-safe (CPython gh-106905).

**A partial fix.** A lock stopped other threads. Then pytest crashed in its own `ast.parse`, in the report of an expected failure. A garbage collection inside the call
can also run a finalizer that formats a traceback, which parses in the same thread.

**Fix.** The `python` environment parses under a lock, with garbage collection disabled. tests/conftest.py disables it during a report.

**Test.** tests/unit/environments/test_python_syntax.py.
