# A full TMPDIR ended a backup with a traceback

**Found by** a model, as a lead. The model that fixed it reproduced it on real processes, with a small tmpfs.

**How it showed.** `OSError: [Errno 28] No space left on device`, with no path, although the destination had space.

**Cause.** `copy_replica` downloads a replica's snapshot and log to a temporary directory, and did not handle its errors. No page said that a backup needs that space.

**Fix.** The error names the directory and `TMPDIR`. The other admin commands put their temporary files beside their output, and already name it.

**Tests.** `test_full_temporary_directory_is_named_in_the_error` in tests/unit/admin/test_backup_copy.py, and tests/reproductions/operator/backup_with_full_tmpdir.py.
