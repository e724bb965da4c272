# A backup replaced a newer one that was damaged, without preserving it

**Found by** a model that read [the fix that preserves superseded backups](bug-timer-replaces-newer-backup.md).

**How it showed.** The newest backup does not restore, because one file is missing or one byte of its header is wrong. Restore an older one,
and back up to the first path. The command exited with 0, and deleted the only copy of the later accounts, bans and checkpoint, which a repair
could have recovered.

**Cause.** `read_backup_summary` gave the same result for a damaged backup as for none, and skipped a directory's archive that lacked a blob.

**Fix.** `backup create` reads the state of each archive that it would replace, with or without its blobs. It preserves the backup unless it can read
each state and descends from it. If it cannot make the copy, it fails and replaces nothing.

**Cost.** An unreadable state leaves one `superseded-HASH` even if it was an ancestor, and so does a non-empty file that is no backup.
A directory with blobs and no archive, as after an interrupted first backup, is not preserved.

**Tests.** `test_backups_after_a_restore_preserve_newer_ones_that_are_damaged` in tests/integration/cluster/test_backup.py, and the last two of
tests/unit/admin/test_superseded_backups.py.
