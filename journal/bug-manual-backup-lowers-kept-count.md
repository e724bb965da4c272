# A manual backup released the checkpoints that the timer's backups kept

**Found by** an independent model tester of the operator's tools, as a lead.

**How it showed.** After 26 backups with `--keep-checkpoints=100`, one without the option, to any path, removed the oldest ones' external checkpoints from
`list_needed_checkpoints()`. The documented backup before `run new` is such a command.

**Cause.** The ledger has one list of backups, and each command cut it to its own count, which defaulted to 24.

**Fix.** The ledger stores the last count. The default is that count, and at least 24, so only an explicit option lowers it.

**Limit.** 0.5.0 did not store the count. Until a command passes it again, it is the number of backups that the ledger lists.

**Cost.** Removing the option from the timer no longer lowers the count: pass `--keep-checkpoints=24` once.

**Tests.** `test_a_backup_without_keep_checkpoints_does_not_lower_the_count` in tests/integration/cluster/test_backup.py;
`test_kept_backup_count_survives_the_upgrade_and_the_end_of_a_run` in tests/unit/exchange/test_restart_points.py.
