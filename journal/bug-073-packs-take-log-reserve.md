# Packs used up the log's reserve on a small disk

**Found by** an independent model tester of storage.

**How it showed.** On file systems of 385 MiB, nothing was left to the log, so the ledger could not commit the limit that would have freed space.

**Cause.** Free space was tested only when a pack was created. Each of three queues then grew its pack by 32 MiB.

**Fix.** It is tested before every write that grows a pack, at the cost of one `statvfs` call.

**Failed attempt.** With that alone, samples were still refused after the deletions. Each refused write left an empty pack,
which became the first spare to be reused and hid the large ones. A pack without records is now deleted.

**The tester's script** ends by enrolling two workers, after 200 keys from the same address have vanished without a sample. Since [bug 93](bug-093-unlimited-invite.md) was fixed,
that enrollment is refused, whatever the disks hold. tests/reproductions/storage/full_disk_takes_log_reserve.py restarts the first two workers instead, and is otherwise the same.
It fails on 0.5.0, with 0.6 MiB free, and now passes, with 15.4 MiB.

**Tests.** `test_growing_pack_does_not_take_the_reserved_space` and
`test_full_disk_takes_writes_again_once_a_pack_is_spare` in tests/unit/store/test_pack_writer.py.
