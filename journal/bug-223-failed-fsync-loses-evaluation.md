# After a failed fsync, `eval run` reported success with no sample on the disk

**Found by** an independent model tester of disk errors.

**How it showed.** The repeated command read 200 samples from the page cache, and deleted the weights. After a remount the log was empty.

**Cause.** Linux marks pages clean after a failed write, so the second fsync succeeded.

**Fix.** The log is copied to a new file, which is synced. The samples are counted in that copy, and only then are the weights deleted. `shutil.copyfile` is avoided, since it may share blocks.

**Cost.** The log is written twice, and needs its size in free space.

**Tests.** The last of tests/unit/admin/test_evaluation.py.
