# An incremental backup reused a damaged file and reported success

**Found by** an independent model tester of recovery.

**How it showed.** One blob file of the backup directory was truncated. Every later update exited with 0, and the restore failed its checksum.

**Cause.** An update tested only that the file's name existed.

**Fix.** It hashes each file that it reuses, and rewrites a damaged one. A restore no longer fails for a damaged file that its state does not need.

**Cost.** Each update reads the whole directory. A test of the size alone would be cheap, but misses a changed byte.

**Tests.** The first two of tests/unit/admin/test_backup_faults.py.
