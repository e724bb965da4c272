# A full disk emptied the weight cache needlessly

**Found by** a model's review of the fix for [a disk that fills](bug-disk-fills-during-download.md), and confirmed in process.

**Cause.** `_free_disk_space` deleted files until the file system reported enough space. A file that a peer still reads frees none yet, so one missing
byte could delete every file, the snapshot for restarts included. It also deleted everything if that could not be enough.

**Fix.** It computes the shortfall once, and deletes until the cache's own files have shrunk by that much. If they cannot, it deletes none.

**Cost.** If the space is freed late, the download fails once more, and its retry may delete another file.

**Tests.** The last two in `tests/unit/weights/test_store.py`.
