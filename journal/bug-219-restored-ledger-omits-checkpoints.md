# A restored ledger let a trainer delete the checkpoints of later backups

**Found by** an independent model tester of the documented caveats.

**How it showed.** After a restore on a new machine, a trainer deleted every file outside `list_needed_checkpoints()`. A later backup then could not resume.

**Cause.** The restored state cannot know later backups (bug-012-backup-checkpoint-not-listed.md), and the call gave its incomplete list as if it were complete.

**Fix.** A backup needs two nodes to write `backup-checkpoints-INDEX.json`, so any two of those files include every backup. A restore that finds fewer than two readable ones adds a placeholder to the needed checkpoints, and the call raises while that is listed. As an entry of that list it expires with the restored backup, outlives a new run, and enters the records and backups that follow, with no field of its own.

**Rejected.** Raising after every restore would also break the trainers for which the list is complete.

**First attempt.** It trusted one file. A node that was down during a later backup has an outdated one, and nothing on that machine shows it.

**Cost.** On separate machines, the operator must copy a second node's file before a restore. A backup with external checkpoints fails if two nodes cannot write theirs. After a restore without two, the call raises until 24 more backups, or `--keep-checkpoints`, have been taken. `list_released_checkpoints()` is not affected.

**Tests.** The last two of tests/integration/cluster/test_backup.py, and `test_backup_needs_two_nodes_to_record_its_checkpoints` in tests/unit/admin/test_backup_copy.py.
