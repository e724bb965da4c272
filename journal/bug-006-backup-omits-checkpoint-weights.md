# A backup omitted the weights of its own checkpoint

**Found by** an independent model tester of recovery.

**How it showed.** With a checkpoint at version 15 and a backup at 19, `run new --from-version 15` failed after a restore.

**Cause.** `reduce_to_backup` kept only the route to the newest version, which began at the snapshot of version 16.

**Fix.** It keeps the checkpoint's route too, so a backup may be larger by one snapshot and its deltas.

**Test.** `test_backup_keeps_the_weights_of_its_checkpoint` in tests/unit/exchange/test_restart_points.py.
