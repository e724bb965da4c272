# Garbage in open packs filled a small disk for good

**Found by** an intermittent failure of `test_small_disk_is_reused` on a loaded machine.

**How it showed.** On disks of 150 MB, two stores refused samples from version 63 on. Each held four packs of 32 MiB.

**Cause.** Each of three queues has an open pack, which is never compacted, and another 32 MiB of garbage was always tolerated. A queue that writes little
stays in its pack for ever. So garbage could take 128 MiB of any disk. Before [bug 73](bug-073-packs-take-log-reserve.md) was fixed, packs could grow into the log's reserve.

**Fix.** A pack, and the tolerated garbage, is at most 1/32 of the disk. Disks of 1 GiB or more are unaffected.

**Test.** `test_garbage_of_an_idle_queue_does_not_fill_a_small_disk` in tests/unit/store/test_pack_writer.py.
