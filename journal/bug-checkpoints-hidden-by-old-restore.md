# A run that 0.5.0 restored could not start from its kept checkpoints

It is what remains of [the same bug in a restore](bug-005-restore-hides-kept-checkpoints.md).

**Found by** an independent model tester of checkpoints and the disk limit, in 2 of 2 runs on real processes.

**Steps.**

1. On 0.5.0, train to version 5 with `keep_checkpoint_every_versions = 2`. Back up, and restore.
2. Kill the cluster, and start 0.6.0 on its directories.
3. Run `rollex run new --from-version=2`.

**How it showed.** Exit code 1: "version 2 has no kept checkpoint; [5] have one". If 0.6.0 does the restore, the command succeeds.

**Cause.** Only `begin_restored_run` relabels kept checkpoints. These keep the lost run's ID, so `list_run_points` takes them for an
earlier run's. By reading, the run after a plain `run new` then releases them with no warning (`release_earlier_runs`).

**Fix.** In the first run of a series, which is where a restore leaves a ledger, checkpoints with other run IDs are listed separately. `run new` keeps them as
long as the run's own, and it and `weights export` name them in their error and take `--run-id`.

**Why the operator must choose.** Take a run E that ended with a checkpoint at version 120, and a run L that had kept none when it was backed up at
version 130. Or take one run L that had kept version 120. 0.5.0's restore resets the count of ended runs and records no previous ID, so both leave one foreign checkpoint
of version 120 beside a run at 130. Relabeling it would start the next run from E's model in the first case, with no error.

**Rejected.** Inferring the owner from `revision` or from the spacing of the versions. Snapshots and task changes also raise the first, and settings can change the second.

**Limit.** `ban report` does not name them as `last_clean_checkpoint`.

**Tests.** The two tests with `restore_by_0_5_0` in their names, in tests/unit/exchange/test_restart_points.py and tests/integration/cluster/test_weights_export.py.
