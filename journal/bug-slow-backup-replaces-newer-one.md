# A slow backup replaces a newer one with older state

**Open.** It has no test yet.

**Found by** an independent model tester of backups.

**How it showed.** Pause one `backup create` after it has copied the state. Ban an account, back up to the same path, and resume the first command.
Both exit with 0, and the backup has no ban. It showed with a directory and with a tar file.

**Cause.** The lock is taken in `copy_to_backup`, after every cell's state has been copied, and is released between attempts.
