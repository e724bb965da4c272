# A replica whose log directory was deleted went on confirming writes

**Found by** an independent model tester who followed up other testers' leads.

**How it showed.** `replica/` of a running follower was deleted, and the other follower stopped. The node stayed healthy, and over 400 samples were
acknowledged with their entries on one disk. A store whose packs were deleted was suspected of the same, and does the same.

**Cause.** Writes and fsyncs to an open file succeed after it is unlinked. Only the store's counter was monitored.

**Fix.** After each fsync, the log and the packs check the file's link count before they confirm. Twice a second they also look for the files that they are
not writing: earlier segments, the snapshot and full packs. The process then exits, and recovers from its peers when it restarts. A store also deletes its
counter, so that its replica recovers too and does not vote before the repair has ended.

**Rejected.** Only a periodic check: writes in between would be confirmed. Looking up every file for every write: a store has thousands.

**Cost.** One `fstat` for each fsync.

**Test.** tests/unit/store/test_missing_files.py. The tester's script expects the replica to keep running, and times out at its last check, since nothing
restarts it. It passes with its `--restart-damaged-node`.
