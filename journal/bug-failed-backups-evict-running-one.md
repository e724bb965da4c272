# Failed backups made the ledger forget a running one

**Found by** an independent model tester of the operator's tools.

**How it showed.** A slow backup was overtaken by eight that failed. It exited with 0, but its external checkpoint had left `list_needed_checkpoints()`, and the trainer had deleted it.

**Cause.** The ledger kept the last eight started backups, running or not, and ignored the completion of an unknown one.

**Fix.** A start is not evicted while its staging exists. The staging can still end early, by `run new` or a pause of 300 s. If the start is then evicted, the ledger refuses
the completion, and the command exits with 1 and says to repeat it.

**Left.** In that last case the command has already replaced the previous backup at its path. Recording the completion first would let a backup that then fails release an older one's checkpoint.
[A third command](bug-evicted-backup-replaces-previous.md) has since fixed that.

**Tests.** `test_failed_backups_evict_only_a_backup_that_is_not_running` in tests/unit/exchange/test_restart_points.py, and tests/reproductions/operator/failed_backups_evict_running_backup.py.
The failed backups of `test_failed_backups_do_not_release_the_checkpoint_of_a_complete_one` now end their stagings, as real ones do; its assertion is unchanged.
