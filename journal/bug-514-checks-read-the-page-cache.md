# A backup's update and the replica's scrub checked only the page cache

**Found by** an independent model tester of the operator's tools, on ext4 on a loop device. It is the mistake of [bug 499](bug-499-scrub-reads-the-page-cache.md) in two further places.

**How it showed.** After one bit of a backup's blob file flipped on the device, three updates succeeded, and after a remount the restore failed. Health named no flipped bit in a log either.

**Cause.** Both read through the page cache, and their own reads kept the files in it.

**Fix.** Each check of a stored file first calls `evict_cached_pages`. A restore does not, since the cached copy may be the only intact one.

**Cost.** Each update reads the backup directory from its disk. A replica reads up to 4 MB/s from its log's disk; the effect on fsync latency is not measured.

**Tests.** tests/unit/admin/test_backup_directory.py, and `test_flipped_bit_under_cached_pages_is_reported`. They simulate the eviction, because a loop device needs root.
