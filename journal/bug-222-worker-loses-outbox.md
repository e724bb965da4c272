# A power cut, or a briefly full disk, lost a worker's outbox

**Found by** an independent model tester of the worker.

**How it showed.** After a power cut, all 18 files were empty. After 5 s of a full disk, none of 16 samples was written, not even at a later stop.

**Cause.** Nothing synced the outbox, and a failed write dropped its sample.

**Fix.** A sample stays in memory until its file and directory are synced, and is written again after a failed write or sync. One `DirectoryDisk` serves all of a process's workers, so new settings keep such samples. The trust state is retried in the same way, and a pause request is synced.

**Rejected.** Writing and syncing in one thread: a slow sync would hold back later writes, which a mere crash would then lose.

**Cost.** One fsync, in a thread, for each sample that is unacknowledged at a flush. Samples are still lost if the disk is full when the process ends.

**Tests.** tests/unit/worker/test_disk_faults.py.
