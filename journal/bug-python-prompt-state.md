# `python` gave each process its own copy of the prompt's state

**Found by** an independent model tester of the scorers, on a running cluster whose policy returned scripted completions.

**How it showed.** A linear search scored 1 where the test limits the calls that the prompt's helper records, also in 0.5.0. A correct program that calls
`isinstance` with the prompt's class scored 0.

**Cause.** Both processes execute a HumanEval prompt. The check at load ignored its variables, and looked for type checks only in the tests.

**Fix.** A row is skipped if its tests reach a class, a mutable or reassigned variable, or a function with state of the prompt, also through a helper.
All 164 HumanEval rows load, and their solutions pass.

**Cost.** Rows whose tests build the prompt's classes, such as list nodes, are skipped. A run that already has such rows keeps them.

**Test.** `tests/unit/environments/test_python_boundary.py::test_a_row_whose_tests_use_the_prompt_s_state_is_skipped`
