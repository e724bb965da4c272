# One start that could not read the newest log segment destroyed the log

**Found by** an independent model tester of disks.

**How it showed.** After one `rollex up` under another user, or one start with EIO, the run never started again, or three healthy nodes served version 2 instead of 9.

**Cause.** The replay logged any `OSError` and went on. The next segment repeated the skipped one's write counts, so the following start dropped every earlier entry. Markers, the store's counter, snapshots and directory listings hid errors in the same way.

**Fix.** Every read of a start goes through storage/unreadable_files.py, where only ENOENT means absent. On EACCES and the like, the replica exits and names the file. On EIO it writes nothing, serves its status and retries.
Once both peers report [intact disks](bug-355-bad-sector-blocks-reboot.md) it moves its log to `discarded-*`, or deletes the store's counter, and recovers. Exiting on EIO too would have been simpler, but one bad sector would then need an operator.

**Cost.** A node with a bad sector rejoins 5 s later, and not while a peer is out.

**Tests.** tests/integration/replica/test_start_faults.py fails each kind of file operation of a start in turn.
