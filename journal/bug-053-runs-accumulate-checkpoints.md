# Each `run new` pinned one more checkpoint, until leases stopped

**Found by** three independent model testers: of storage, the learner and the operator's tools.

**How it showed.** In a series of short runs, disk use grew by one checkpoint per run, and a later run never left version 0.

**Cause.** `end_run` kept the last checkpoint, and the limits were applied only when a run reached
`keep_checkpoint_every_versions`.

**Fix.** Creating a run releases the earlier runs' checkpoints, as docs/reference/operations.md says. The limits apply at every
publication and session, which also frees what 0.5.0 has accumulated. `end_run` applies none, since the last checkpoint
must stay until the next run exists.

**Tests.** `test_short_runs_do_not_accumulate_checkpoints` and
`test_lowered_checkpoint_count_applies_when_the_learner_restarts` in tests/unit/exchange/test_restart_points.py.
