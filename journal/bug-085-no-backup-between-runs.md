# No backup could be taken between two runs

**Found by** an independent model tester of recovery.

**How it showed.** After `run new` and a ban, `backup create` failed with "no learner has created the run yet".

**Cause.** `record_backup`, `reduce_to_backup` and `begin_restored_run` all required a run.

**Fix.** Such a backup names no checkpoint of its own, and has the kept ones. Its restore begins a series with one ended run, whose ID the cells compare, so a cell
that was not restored is still refused.

**Kept.** A ledger that has never had a run still refuses. After a start with empty disks, the timer would otherwise put an empty backup where the operator is about to restore from.

**Cost.** The timer now replaces its backup of an ended run at its next start, and no longer only once the next run exists.

**Tests.** tests/integration/cluster/test_backup_between_runs.py, and `test_backup_can_be_taken_between_two_runs_but_not_before_the_first` in
tests/unit/exchange/test_restart_points.py.
