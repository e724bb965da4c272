# A backup that failed, or that lost its run, replaced the previous one

**Found by** the model that fixed [the eviction of running backups](bug-failed-backups-evict-running-one.md), and a model reading that code.

| How it showed | Cause | Fix |
|---|---|---|
| An evicted backup exited with 1, and its path held a backup whose external checkpoints could be deleted | The ledger was asked only after the replacement | A `RecordBackup` with `is_copied` precedes the replacement, and is refused for an evicted backup |
| The same, if the completion timed out and eight later backups failed | The record still counted as that of a failed backup | The last 25 copied backups are not evicted, so a lost completion is only a warning |
| `run new` exposed a running backup to eviction | It ended the staging | An empty staging takes its place for 300 s |
| A backup that `run new` overtook started again, and replaced the ended run's backup without a word | Each attempt copies the current run | It warns, and preserves the previous backup as `superseded-HASH` |

**Rejected.** Recording the completion before the replacement: with `--keep-checkpoints=1`, a failure in between would release the checkpoint of the backup that stays.

**Cost.** One more log entry for each backup.

**Tests.** `test_evicted_backup_leaves_the_previous_one` and the test after it in tests/integration/cluster/test_backup.py, and the two `test_failed_backups_do_not_evict_` tests in tests/unit/exchange/test_restart_points.py.
