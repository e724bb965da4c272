# The trainer was told that it could delete a checkpoint that a backup needed

**Found by** an independent model tester who followed other testers' leads.

**How it showed.** A trainer deleted every external checkpoint outside `list_needed_checkpoints()`. A backup then
restored, but no trainer could resume from it. This happened (a) to the later backups after a restore of an older one,
and (b) to a backup that was still running at `run new`.

**Cause.** (a) The list of backups is part of the restored state. (b) `end_run` forgot the started backups, and the
completion was refused as a command of another run.

**Fix.** (a) A restore reads the other backups in the same directory, and lists their checkpoints for as long as its own
backup is recent. (b) Started backups outlive the run, and the command repeats its completion as a client of the current one. A backup now also names
its kept checkpoints, which are the only copies that a ledger knows of once the next run exists.

**Failed attempt.** Accepting a completion from another run's client broke the rule that a command runs only in its own run,
which the simulator found at seed 120.

**Limit.** No restore can know of a backup that is stored elsewhere. A trainer that deletes a URI only once it has
seen it leave the list, as docs/training.md says and the examples do, never deletes such a backup's later checkpoint.

**Cost.** A restore decodes the state of each backup in that directory. External checkpoints are kept longer.

**Tests.** The three tests with `list_needed_uris` in tests/unit/exchange/test_restart_points.py, and
`test_backup_that_a_new_run_overtakes_is_recorded_as_complete` in tests/integration/cluster/test_weights_export.py.
