# A slow backup replaces a newer one with older state

**Found by** an independent model tester of backups.

**How it showed.** Pause one `backup create` after it has copied the state. Ban an account, back up to the same path, and resume the first command.
Both exit with 0, and the backup has no ban. It showed with a directory and with a tar file.

**Cause.** The lock was taken in `copy_to_backup`, after every cell's state had been copied, and was released between attempts.

**Fix.** `write_backup` holds one lock from before it records the backup's start until it has recorded the completion. For a file, that is
`FILE.rollex-lock`.

**Cost.** A hung command blocks later backups to its path from its start on.

**Test.** `test_a_second_backup_is_refused_once_the_first_has_copied_the_state` in tests/integration/cluster/test_backup.py.
