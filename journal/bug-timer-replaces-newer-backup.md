# After the restore of an older backup, the timer replaces the newest one

**Found by** an independent model tester of backups.

**How it showed.** Back up to older.tar at version 1, and to the timer's directory at version 4. Restore older.tar, and run the command of
rollex-backup.service. The directory then had 32 trained samples instead of 128, in 2 of 2 runs.

**Cause.** An update never read the backup that it replaced. By reading, the same happened if a cluster restarted with three empty disks.

**Fix.** `backup create` checks that the new state descends from the previous backup: it has that backup's ID, or is later in the same series of
runs. Otherwise it first preserves that backup as `superseded-HASH`, with hard links where the file system has them. A directory's copy is a
subdirectory, since the parent may be read-only or on another disk, and so that `rsync --delete-after` keeps it off site too.

**Rejected.** A manual step in the docs, which nothing enforced. Refusing the update: the restored cluster would have no backups until someone noticed the
timer's failures.

**Limit.** A ledger that `--trust-disk` reverted counts as a descendant once it has passed the backup's count of backups and reached its version.

**Cost.** Each backup decodes the previous one's state. The operator deletes superseded backups.

**Tests.** `test_backups_after_a_restore_preserve_the_newer_ones_that_they_replace` in tests/integration/cluster/test_backup.py, and
tests/unit/admin/test_superseded_backups.py.
