# After the restore of an older backup, the timer replaces the newest one

**Open.** It has no test yet.

**Found by** an independent model tester of backups.

**How it showed.** Back up to older.tar at version 1, and to the timer's directory at version 4. Restore older.tar, and run the command of
rollex-backup.service. The directory then had 32 trained samples instead of 128, in 2 of 2 runs.

**Cause.** An update never compares the run of the backup that it replaces. By reading, the same happens if a cluster restarts with three empty disks.

The restore steps in docs/operations.md now stop the timer and move its directory aside, but nothing enforces that.
