# A backup failed if the next checkpoint came before its copy ended

**Found by** an independent model tester of backups. It was a regression from the fix that deletes superseded checkpoints at once.

**How it showed.** A trainer committed a 40 MB checkpoint every 3 s. All five attempts of `backup create` ended with "no store holds blob".

**Cause.** A backup pins nothing, and relied on the receipt that keeps a file for 300 s from its upload. Releasing a file now revoked that receipt.

**Fix.** No receipt is revoked in the 300 s after a backup starts.

**Cost.** In that time, superseded checkpoints take space outside `disk_limit_mb`, as they always did in 0.5.0.

**Test.** tests/unit/exchange/test_files_during_backup.py.
