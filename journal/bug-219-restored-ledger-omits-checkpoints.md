# A restored ledger let a trainer delete the checkpoints of later backups

**Found by** an independent model tester of the documented caveats.

**How it showed.** After a restore on a new machine, a trainer deleted every file outside `list_needed_checkpoints()`. A later backup then could not resume.

**Cause.** The restored state cannot know later backups (bug-012-backup-checkpoint-not-listed.md), and the call gave its incomplete list as if it were complete.

**Fix.** A restore that finds no readable `backup-checkpoints-INDEX.json` adds a placeholder to the needed checkpoints, and the call raises while that is listed. As an entry of that list it expires with the restored backup, outlives a new run, and enters the records and backups that follow, with no field of its own.

**Rejected.** Raising after every restore would also break the trainers for which the list is complete.

**Open.** A node that was down during a later backup has an outdated record, which a restore on it cannot recognize. That backup warns of it.

**Cost.** After such a restore the call raises until 24 more backups, or `--keep-checkpoints`, have been taken. `list_released_checkpoints()` is not affected.

**Tests.** The last of tests/integration/cluster/test_backup.py. Its second case is the open part.
