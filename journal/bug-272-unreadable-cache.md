# One bad sector in a cache stopped a verifier or a worker for good

**Found by** an independent model tester of weight delivery, and one of disks.

**How it showed.** After `EIO` in the saved base, a verifier exited at each start and a worker never installed weights. A bad sector in the version or problems file ended the worker.

**Cause.** Only wrong bytes and a missing file counted as damage. Deltas were read through a mapping, where the error is a SIGBUS.

**Fix.** A read error is damage, unless it is about permissions or resources (`detect_unreadable_file`). A damaged weight file is deleted and downloaded again. The worker's other files are skipped but kept, since one may be an unsent sample. Its version and trust [have a second copy](bug-465-unreadable-file-resets-worker.md).

**Cost.** A restart reads each saved delta once before it maps it.

**Tests.** `test_unreadable_file_is_downloaded_again`, `test_unreadable_sample_neither_ends_the_worker_nor_is_deleted`.
