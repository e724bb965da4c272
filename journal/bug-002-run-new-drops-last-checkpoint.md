# `run new` dropped the last checkpoint, and commands used an earlier run's

**Found by** four independent model testers: of histories, the learner, the operator's tools and recovery.

**How it showed.** Once two snapshots had followed the last checkpoint, `run new` kept nothing and said nothing.
If an earlier run had left a checkpoint, `weights export` and `run new --from-version` used that run's model and exited with 0.

**Cause.** `prune_artifacts` kept no route to the checkpoint's version, and a checkpoint without a route was no restart
point. The commands then took the run of the last listed point for the current one.

**Fix.** The route stays until the next checkpoint. The ledger lists, and `EndRun` accepts, only the points of the current
run, or of the last one while there is none. If 0.5.0 has already deleted the route, `run new` refuses without
`--discard-checkpoint`. `weights export` also works between runs. It writes to a private directory, syncs, and refuses to
replace the output of an overlapping export.

**Cost.** Up to one more snapshot and its deltas, which count against `disk_limit_mb` (bug-052-disk-limit-deadlock.md).

**Not repairable.** If 0.5.0 ended a run and dropped its checkpoint, and no run has been created since, the state does not
say whose points remain.

**Tests.** tests/unit/exchange/test_restart_points.py and tests/integration/cluster/test_weights_export.py.
