# A trainer on a copied checkpoint directory deleted every needed checkpoint

**Found by** an independent model tester who tried other testers' leads.

**How it showed.** Repeated `cp -a` left each checkpoint beside the marker that an earlier copy had taken during its write. The first `create_checkpoint_path` there deleted them all.

**Cause.** Any unlocked marker counted as proof that its writer had died before finishing.

**Fix.** A marker is now a directory that records its lock file's inode number and `st_ctime_ns`, which no copy or link has. Only the original is proof. A snapshot of a file system keeps both, so `verify_checkpoint` also removes the marker of the checkpoint that the ledger names. In TRL only rank 0 creates paths, since a lock may be local to a machine.

**Rejected.** A temporary name changes the path that programs hold. A second file for "finished" is missing in a copy that raced with it, and in all of 0.7.0's. The inode number alone is reused when a directory is copied back.

**Cost.** A partial checkpoint stays in a copy, after a recursive `chown`, and if 0.7.0 left it.

**Tests.** The three on markers in tests/unit/learner/test_checkpoints.py.
