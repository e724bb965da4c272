# The trainer was told that it could delete a checkpoint that a backup needed

**Found by** an independent model tester who followed other testers' leads.

**How it showed.** A trainer deleted every external checkpoint outside `list_needed_checkpoints()`. A backup then
restored, but no trainer could resume from it. This happened (a) to the later backups after a restore of an older one,
and (b) to a backup that was still running at `run new`.

**Cause.** (a) The list of backups is part of the restored state. (b) `end_run` forgot the started backups, and the
completion was refused as a command of another run.

**Fix.** (a) A restore reads the other backups in the same directory, and a list that each backup leaves
beside the directories of cell 0's nodes (admin/checkpoint_record.py). It lists their checkpoints for as long as its own
backup is recent. (b) Started backups outlive the run, and the command repeats its completion as a client of the current one. A backup now also names
its kept checkpoints, which are the only copies that a ledger knows of once the next run exists.

**Failed attempt.** Accepting a completion from another run's client broke the rule that a command runs only in its own run,
which the simulator found at seed 120.

**Open.** A restore on a new machine omits the checkpoints of later backups that are in another directory.

No fix is possible. Take two histories that are equal up to backup A. In one, a later backup B names the URI u and is carried off site. In the other, there is no B, and the next checkpoint
supersedes u. Then cell 0's machines are lost, and A is restored on new ones. The restore and the trainer have the same inputs in both, so the list is the same. The trainer chooses u
after A was written, so no finite list has it for every choice.

The omission deletes nothing by the rule of docs/reference/training.md, which the examples follow: u never enters the restored list, so it never leaves it.
A script restored A, trained on, and then restored B and resumed from u. Only a trainer that deletes every unlisted file, or that
remembers the list across the restore, loses u.

If only the restoring machine is new, the other two nodes still have their lists, and the operator can restore there or copy one. Merging them after the nodes have started was rejected. As part of the
query, u would leave the list whenever those nodes are down, and then the documented rule would delete it. As a log entry, it could arrive after the trainer's first query, so it would protect no further trainer for certain.

**Rejected.** Recording each backup's path in the ledger: an older state knows only older paths, and backups are moved off site. Reading the discarded
node directory: the operator may move it anywhere, and it is usually restored over because it is damaged.

**Cost.** A restore decodes the state of each backup in that directory. External checkpoints are kept longer.

**Tests.** The three tests with `list_needed_uris` in tests/unit/exchange/test_restart_points.py,
`test_backup_that_a_new_run_overtakes_is_recorded_as_complete` in tests/integration/cluster/test_weights_export.py, and
`test_a_restore_keeps_the_checkpoints_of_later_backups_elsewhere` in test_backup.py beside it. 
**Since 0.7.0** the ledger lists the checkpoints that it has known and released, and trainers delete only those. That also survives a trainer's restart,
and a trainer of the lost run cannot delete by comparing its list with the restored one. Test: tests/unit/exchange/test_released_checkpoints.py.
