# After an upgrade between two runs, commands used the run before the last

It is what remained of [`run new` dropping the last checkpoint](bug-002-run-new-drops-last-checkpoint.md).

**Found by** an independent model tester of the operator's tools.

**How it showed.** 0.5.0 ended a second run and lost its checkpoint. After the upgrade, `weights export` and `run new --from-version` silently used the first run's.

**Cause.** Between runs, the last kept checkpoint's run was taken for the one that had ended.

**Fix.** The ledger stores the ended run's ID. For a run that 0.5.0 ended, it is inferred only if the kept checkpoints have an ID for every
run since the first. Otherwise the commands name each ID, and need `--run-id`.

**Cost.** After three or more runs, such an upgrade usually needs `--run-id` even if nothing was lost.

**Test.** `test_upgrade_between_runs_offers_only_the_points_of_the_last_run` in tests/unit/exchange/test_restart_points.py.
