# `python` gave wrong rewards where tests and programs share names

**Found by** an independent model tester of the clients, on a running cluster.

| Symptom | Cause | Fix |
|---|---|---|
| The tests used `isclose`, which the row's solution imports. A correct program without that import scored 0, and a wrong one that defined it 1 | Every free name came from the program | The tests import what the solution only imports, unless no name would remain |
| 0 for a program that creates a `Node` of `test_setup_code` | The setup ran only in the tests' process | The program gets the setup's imports, and its classes by proxy |
| 0 for every program if a comprehension's variable had a function's name | Free names ignored scopes | They come from the symbol table |
| 0 for sorting a million integers in place | The changed list counted toward the limit of 8 MB | The limit grows by twice the tests' largest message |

**Rejected.** Sharing the setup's functions and variables, which may hold the expected results.

**Cost.** The first three change a row's reference, so a stored run keeps the old one and its faults. If a solution imports one of two functions that the
task asks for, that one is no longer tested.

**Tests.** tests/unit/environments/test_python_names.py, and tests/reproductions/rewards/wrong_python_names.py.
