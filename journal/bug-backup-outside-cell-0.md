# A restore dropped the checkpoints of backups that were taken outside cell 0

It is what remained of [the trainer deleting a later backup's checkpoint](bug-012-backup-checkpoint-not-listed.md).

**Found by** an independent model tester of the operator's tools.

**How it showed.** Take two backups on a ledger machine of cell 1, in two directories, and restore the older one. The newer one's checkpoint left `list_needed_checkpoints()`.

**Cause.** The command wrote its list of needed checkpoints to its own machine, and only the restore of cell 0 can use that list.

**Fix.** The command sends the list to all three nodes of cell 0, which write it beside their directories. It warns of a node that does not answer.

**Cost.** One more method on the replica's port, for the operator only. With external checkpoints, a node that is down delays a backup by up to 5 s.

**Tests.** `test_a_restore_keeps_the_checkpoints_of_later_backups_elsewhere` in tests/integration/cluster/test_backup.py;
tests/reproductions/operator/backup_in_other_cell_loses_checkpoint.py.
