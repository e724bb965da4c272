# A backup failed if the next checkpoint came before its copy ended

**Found by** an independent model tester of backups. It was a regression from the fix that deletes superseded checkpoints at once.

**How it showed.** A trainer committed a 40 MB checkpoint every 3 s. All five attempts of `backup create` ended with "no store holds blob".

**Cause.** A backup pinned nothing, and relied on the receipt that keeps a file for 300 s from its upload. Releasing a file now revoked that receipt.

**A failed fix.** No receipt was revoked in the 300 s after a backup started. Two more independent model testers broke that:

- It spared every file that was released in that time, so one backup of 2 s brought back bug 54: 686 MB under a limit of 300.
- It did not cover the payloads of sealed batches. With `payload_limit_mb = 0`, a backup of 19 s still failed five times.

**Fix.** The entry that starts a backup pins the root's files in a staging, which the command renews and ends. While the staging exists, every cell keeps the batches
from the backup's checkpoint to its step. Pinning each payload instead would take one unbounded entry.

The tester of backups then found two gaps. Under `disk_limit_mb`, the reduction of sample records replaced a page before each attempt had copied it, so no page
is reduced while a backup runs. And file I/O blocked the event loop that renews the staging, so it now runs in a thread.
Another tester found that the pinned files made the ledger demand a checkpoint with every version, which freed nothing. That rule now ignores them.
It first recognised a backup by its range of steps, which one between two runs lacks, as does `weights export` (an independent model tester, with
tests/reproductions/operator/backup_between_runs_refuses_version.py). A staging now records whether it is a reader's (`test_export_or_backup_between_runs_makes_no_checkpoint_due`).

**Cost.** What a backup reads counts against `disk_limit_mb` until it ends, or for 300 s after its process is killed.

**Tests.** tests/unit/exchange/test_files_during_backup.py, and in tests/reproductions/: operator/backup_fails_while_training.py,
operator/backup_fails_without_retained_payloads.py and cells/finished_backup_suspends_disk_limit.py.
