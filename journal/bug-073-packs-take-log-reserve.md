# Packs used up the log's reserve on a small disk

**Found by** an independent model tester of storage.

**How it showed.** On file systems of 385 MiB, nothing was left to the log, so the ledger could not commit the limit that would have freed space.

**Cause.** Free space was tested only when a pack was created. Each of three queues then grew its pack by 32 MiB.

**Fix.** It is tested before every write that grows a pack, at the cost of one `statvfs` call.

**Failed attempt.** With that alone, samples were still refused after the deletions. Each refused write left an empty pack,
which became the first spare to be reused and hid the large ones. A pack without records is now deleted.

**Tests.** `test_growing_pack_does_not_take_the_reserved_space` and
`test_full_disk_takes_writes_again_once_a_pack_is_spare` in tests/unit/store/test_pack_writer.py.
