# A run that 0.5.0 restored cannot start from its kept checkpoints

**Open.** It is what remains of [the same bug in a restore](bug-005-restore-hides-kept-checkpoints.md).

**Found by** an independent model tester of checkpoints and the disk limit, in 2 of 2 runs on real processes.

**Steps.**

1. On 0.5.0, train to version 5 with `keep_checkpoint_every_versions = 2`. Back up, and restore.
2. Kill the cluster, and start 0.6.0 on its directories.
3. Run `rollex run new --from-version=2`.

**How it showed.** Exit code 1: "version 2 has no kept checkpoint; [5] have one". If 0.6.0 does the restore, the command succeeds.

**Cause.** Only `begin_restored_run` relabels kept checkpoints. These keep the lost run's ID, so `list_run_points` takes them for an
earlier run's. By reading, the run after a plain `run new` then releases them with no warning (`release_earlier_runs`).

**Test.** `test_kept_checkpoints_of_a_run_that_0_5_0_has_restored_are_listed` in tests/integration/known_issues/test_restores.py,
expected to fail. It builds that state in process.
