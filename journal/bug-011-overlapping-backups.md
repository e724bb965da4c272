# Two overlapping backups replaced a good file with a corrupt one

**Found by** an independent model tester of recovery.

**How it showed.** A second `backup create FILE` started and was killed while the first was writing. The first exited with 0, and its file did not restore.

**Cause.** Both wrote `FILE.partial`, and the second truncated it.

**Fix.** `write_atomically` locks the partial file, and refuses a second writer. `export` and rollex.toml use the same function.

**Rejected.** A random temporary name: each killed command would leave a file of the backup's size.

**Tests.** The last two of tests/unit/admin/test_backup_faults.py.
