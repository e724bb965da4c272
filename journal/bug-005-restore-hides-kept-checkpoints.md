# After a restore, no kept checkpoint could be used

**Found by** two independent model testers, of recovery and of histories.

**How it showed.** After a restore, `ban report` named no clean checkpoint, and `weights export --version` and
`run new --from-version` refused every kept version.

**Cause.** A restore gives the run a new ID, and left the old one in the kept checkpoints, which then looked like an earlier run's.

**Fix.** `begin_restored_run` relabels them. This also holds for a backup of 0.5.0. In a cluster that 0.5.0 itself has
restored they cannot be told from an earlier run's, and [need `--run-id`](bug-checkpoints-hidden-by-old-restore.md).

**Test.** `test_kept_checkpoints_belong_to_the_restored_run` in tests/unit/exchange/test_restart_points.py.
