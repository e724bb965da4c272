# The checkpoints of a failed backup stayed listed as needed

**Found by** an independent model tester of the operator's tools.

**How it showed.** One backup failed, and ten with `--keep-checkpoints=1` succeeded. `list_needed_checkpoints()` still had the failed one's, so the trainer never deleted them.

**Cause.** Only eight more unfinished starts evicted the record of a start.

**Fix.** A completion deletes the starts that are neither running nor copied, and lists their checkpoints for as long as its own.

**Rejected.** Releasing them at once: a start that 0.5.0 recorded, or that a restored state holds, may belong to a whole backup.

**Cost.** A backup whose pins have expired fails if another one completes meanwhile. The previous backup at its path stays.

**Left.** A backup that was copied, but whose completion was lost, stays listed. It may still be running, and its file may be whole.

**Tests.** `test_later_backups_release_only_the_checkpoints_of_a_failed_one` in tests/unit/exchange/test_restart_points.py, and
tests/reproductions/operator/failed_backup_retains_checkpoints.py.
