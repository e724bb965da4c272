# Checkpoint records that were copied for one restore counted for the next

**Found by** an independent model tester of the operator's tools, by reading.

**How it showed.** In a unit test, a second restore took the first one's copies for a majority of the records. If the machine's own node had missed a backup since, the trainer could have been told that this backup's checkpoint files are not needed.

**Cause.** Nothing updates or removes the copy of another machine's record.

**Fix.** A restore renames such copies. A later one still keeps their checkpoints, but does not count them.

**Cost.** A repeated restore needs the copies again.

**Test.** `test_copy_of_another_machines_record_counts_for_one_restore` in tests/unit/admin/test_outdated_sources.py.
