# Between two runs, `ban report` named a poisoned checkpoint as clean

**Found by** an independent model tester of the operator's tools.

**How it showed.** A worker's samples went into versions 7 to 12. After `run new` and `ban add`, its report gave 12 as `last_clean_checkpoint`.

**Cause.** The report combined the ended run's kept checkpoints with the worker's counts, which the end of a run resets. It refused only bans from before `run new`.

**Fix.** It refuses while the ledger holds no run, since the records that could answer are deleted.

**Test.** `test_ban_report_is_refused_between_two_runs` in tests/integration/cluster/test_new_run.py.
