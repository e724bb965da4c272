# The first backup after an upgrade replaced the last one that 0.5.0 could restore

**Found by** an independent model tester of the operator's tools.

**How it showed.** The hourly backup updated the directory that held the backup from before the upgrade, which left no way back.

**Cause.** The ledger descended from that backup, so it was replaced like any other.

**Fix.** A backup with an earlier snapshot format is preserved as `superseded-HASH`. Its external checkpoints still expire with `--keep-checkpoints`.

**Cost.** The files of one backup, until the operator deletes it.

**Tests.** `test_the_backup_of_an_earlier_release_is_preserved`.
