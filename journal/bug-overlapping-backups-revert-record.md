# The earlier of two overlapping backups reverted the record of checkpoints

**Found by** an independent model tester of backups.

**How it showed.** Backup A started first and ended last. After a restore, `list_needed_checkpoints()` omitted the checkpoint of backup B, so the trainer could delete it.

**Cause.** Each backup wrote the list from its own start to every node, and the last writer won.

**Fix.** It adds the ledger's current list. Only a backup that starts and writes during the other's write call, at most 5 s, can still be omitted until the next backup.

**Also found.** A backup failed without a retry if the node that it copied paused for over 2 s. That now counts as one of its five attempts.
An attempt after `run new` was refused with `other_run`; each attempt now starts in the current run. That fix first covered only cell 0's client, as
an independent model tester showed with tests/reproductions/operator/backup_of_cells_fails_after_run_new.py.

**Tests.** tests/unit/admin/test_backup_copy.py, and tests/reproductions/operator/overlapping_backup_reverts_checkpoint_record.py.
