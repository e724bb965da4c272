# After a survivor's recovery or `run new`, the next backup deleted the only copy of the model

**Found by** an independent model tester of the operator's tools.

**How it showed.** A survivor whose store lagged was restored without a run. The hourly backup then replaced the directory that had the trained weights and the records, with no `superseded-*` copy.
With two cells, it replaced the only record of a ban in cell 1. Typing `backup create before.tar` and `run new` twice did the same.

**Cause.** A backup counted as replaceable once cell 0 had a record of its ID. That proves descent, not that the content is still there, and says nothing of other cells.

**Fix.** A backup is replaced without a copy only if the new one contains it: the ledger descends from it, no run has ended or begun since, and no cell has fewer versions, samples, machines or bans.
After a restore, the ledger descends only from the restored backup, which the checksum in the run ID identifies. A survivor therefore descends from none.
A ledger that has a record of the backups before this one, and not of this one, was reverted, which also ends the limit of bug-timer-replaces-newer-backup.md.

**Wrong guess.** Preserving only a backup that has a run is not enough. One taken between two runs is the only copy of the last checkpoint once the next run has released it.

**Found on the way.** tests/unit/admin/test_interrupted_backups.py showed that the repeat of a killed update linked the new archive into the preserved copy, where it hid the old one. Each archive now gets its own copy.

**Cost.** Up to two preserved copies of a path for each `run new`, and one after a restore from another path. A backup decodes every cell's previous state, not only cell 0's.

**Tests.** The last five of tests/unit/admin/test_superseded_backups.py.
