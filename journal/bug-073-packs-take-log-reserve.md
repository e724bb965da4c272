# Packs used up the log's reserve on a small disk

**Found by** an independent model tester of storage.

**How it showed.** On file systems of 385 MiB, nothing was left to the log, so the ledger could not commit the limit that would have freed space.

**Cause.** Free space was tested only when a pack was created. Each of three queues then grew its pack by 32 MiB.

**Fix.** It is tested before every write that grows a pack, at the cost of one `statvfs` call.

**Test.** `test_growing_pack_does_not_take_the_reserved_space` in tests/unit/store/test_pack_writer.py.
