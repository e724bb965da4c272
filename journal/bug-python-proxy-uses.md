# `python` gave 0 to correct programs that use a proxy in another way

**Found by** an independent model tester of the scorers, on a running cluster whose policy returned scripted completions.

**How it showed.** A decorator that reads `function.__name__` scored 0, as did `re.findall` with a test's compiled pattern, and a `datetime` with the program's own `tzinfo`.

**Cause.** Every name with an underscore was refused, and a proxy is neither a `re.Pattern` nor a `tzinfo`.

**Fix.** `__name__`, `__qualname__` and `__doc__` can be read. Patterns are copied, and the proxy of a `tzinfo` derives from that class.

**Cost.** None. Rows without a solution are in [bug-python-boundary-values.md](bug-python-boundary-values.md).

**Test.** `tests/unit/environments/test_python_boundary.py::test_an_object_keeps_its_name_and_base_class`
