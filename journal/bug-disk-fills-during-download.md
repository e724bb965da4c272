# A disk that fills during a download is never freed

**Open.** It has no test yet.

**Found by** an independent model tester of the worker.

**How it showed.** Another program took the free space during a 1 MB download. Every retry failed while 13 MB of cached weights stayed, in 2 of 2 runs.

**Cause.** `download_file` (weights/cache/downloads.py) frees space only when it first opens the sparse file, and not for a retry or a resumed download.
