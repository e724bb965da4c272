# A disk that fills during a download was never freed

**Found by** an independent model tester of the worker.

**How it showed.** Another program took the free space during a 1 MB download. Every retry failed while 13 MB of cached weights stayed, in 2 of 2 runs.

**Cause.** `download_file` (weights/cache/downloads.py) freed space only when it first opened the sparse file, and not for a retry or a resumed download.

**Fix.** Every attempt frees space for the chunks that are still missing. A resumed download is checked with reads, because reading a hole through the
mapping raises SIGBUS on a full tmpfs. If the cache has nothing left to delete, the worker retries until there is space.

**Cost.** Three `statvfs` calls for each attempt. After an eviction, a restart downloads more.

**Test.** `test_disk_that_fills_during_a_download_is_freed_for_the_retry` in `tests/unit/weights/test_store.py`.
