# A restore took its log position from the wall clock

**Found by** an independent model tester who read the project's records.

**How it showed.** Restore, and restore again with a clock that is behind while one node keeps its disk. That disk replaced the second restore without an error.

**Cause.** The snapshot's term and index, and the learner's epoch, came from `time.time()`.

**Fix.** A restore marks its directory as pending. At its first start the node answers only status requests, so no peer can recover yet. It asks both peers for their
positions, or one after `--trust-disk`, and moves its snapshot past them. Its first entry commits a term gap of random size, so a disk that was absent then cannot
replace the restored log. A pending directory can itself be an old copy, so the node waits if both peers have data.

The epoch skips a random count. A lost run's learner may thus have a later epoch than the ledger. Cell 0 told such a learner to wait, and now fences it.

**Failed attempt.** The first version of this design failed its test of an absent disk. That disk confirmed a snapshot which the leader lacked, and the leader crashed:
see the third fix of [bug 7](bug-007-trust-disk-third-node.md). Its first term was not random, and it read the write-ahead log twice through one object.

**Rejected.** A constant position above all others, without asking the peers: a restored node could not tell an earlier restore's disk from a concurrent restore that has won.

**Cost.** Two old disks must be moved away; the restored node does not overwrite both. A disk from an earlier restore stops its node with an error until it is moved away.

**Left.** If `--trust-disk` completes a restore, and the absent disk of an earlier restore returns before the first commit, that disk can still win. Nothing is acknowledged by then.

**Tests.** tests/integration/cluster/test_restored_nodes.py, tests/unit/consensus/test_repeated_recoveries.py and `test_learner_with_a_later_epoch_than_the_root_is_fenced`.
