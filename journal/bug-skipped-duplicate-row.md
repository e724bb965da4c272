# A `python` run with a skipped duplicate row could not resume

**Found by** an independent model tester of the clients, on a running cluster.

**How it showed.** The restarted learner was refused for an unchanged file in which two rows had one task, and one solution failed.

**Cause.** `reload_problems` kept every row whose problem was among the stored ones, and a problem omits the solution.

**Fix.** It matches the stored problems in order, each once.

**Cost.** None.

**Test.** `test_a_skipped_row_stays_skipped_although_another_has_its_task` in `tests/unit/environments/test_python_problems.py`.
