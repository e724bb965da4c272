# After the upgrade, the trainer deleted checkpoints that the backup of 0.5.0 keeps

**Found by** an independent model tester of the operator's tools.

**How it showed.** With external checkpoints, back up on 0.5.0 at version 5, with versions 2 and 4 kept. Upgrade and train on. Both left
`list_needed_checkpoints()`, and the trainer deleted them. After a restore, a run that started from version 2 could not load it, and its creation had released
versions 4 and 5. `backup create` had printed only the URI of version 5, so an off-site copy lacked the same files.

**Cause.** Only entries of 0.6.0 recorded a backup's kept checkpoints. `create_run` released the previous run's checkpoints before any trainer had opened the
chosen file, which the ledger cannot check.

**Fix.** The first entry of 0.6.0 adds the kept checkpoints to the latest backup's record. A run that starts from an external checkpoint keeps the
previous run's until it publishes version 1, and `run new` offers them under `--run-id`. `backup create` and `backup restore` print every URI.

**Failed attempt.** With `kept_checkpoint_count` in force at version 0, each failed start's own checkpoint displaced one of the others. Only the limit on bytes now applies there.

**Cost.** Those checkpoints stay for one more step. A checkpoint that 0.5.0 released after the backup is already deleted.

**Tests.** `test_kept_checkpoints_of_a_backup_by_0_5_0_are_needed_after_the_upgrade` and `test_start_from_an_external_checkpoint_keeps_the_others_until_version_1` in
tests/unit/exchange/test_restart_points.py; `test_a_backup_prints_the_uri_of_every_kept_checkpoint` in tests/integration/cluster/test_backup.py.
