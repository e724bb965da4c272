# The scrub missed disk damage under cached blobs

**Found by** an independent model reader of the manual, which stated it as a limit.

**How it showed.** Three stores ran on ext4 on a loop device. After a bit of one copy was flipped in the device's image, scrubs reported nothing, and the device kept two intact copies.

**Cause.** The scrub read through the page cache. A store with spare memory keeps its packs cached from their write on, so the damage would show only after a reboot.

**Fix.** The scrub evicts each pack with `POSIX_FADV_DONTNEED` before it reads it. In the same set-up, the damaged copy is now reported and repaired. macOS has no such call, and is unchanged.

**Cost.** The scrub's 8 MiB/s now come from the disk. A client's read of that pack can miss the cache until the scrub has passed it, which takes 4 s for 32 MiB. The effect on latency under load is not measured.

**Test.** `test_scrub_repairs_a_damaged_blob_whose_cached_pages_are_intact` in tests/integration/store/test_stores.py. It simulates the eviction, because a loop device needs root.
