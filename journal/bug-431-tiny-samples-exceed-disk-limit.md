# With tiny samples, snapshots and the log filled the disk

**Found by** an independent model tester of the ledger under load.

**How it showed.** With samples of 4 tokens and `disk_limit_mb = 60`, each replica had 88 MB of snapshot and log after 345,000 samples. Snapshots then failed for lack of space, and training stopped for good. No checkpoint had been due.

**Cause.** The limit counted only payloads. Until a checkpoint covers it, a sample also has about 180 bytes in the snapshot, and the disk holds that three times: the snapshot, the next one, and a log of its size.

**Fix.** The fifth of the limit that blobs do not get, and a margin of 4 MiB a snapshot, bound the number of unarchived samples. That count acts like the payloads' size: a checkpoint is due at half of it, and at all of it leases stop and a checkpoint is required.
A leader whose snapshot is under 8 MiB also no longer lets its log pass 32 MiB while it waits for a copy.

In the tester's script, 828,000 samples were trained at 2,000 a second, with snapshots of 6 MB. The fullest disk had at most 101 of its 105 MB, of which the store had 70.

**Rejected.** Adding the record's size to each payload's: the store fills its share with exported payloads and garbage in any case, so the records need a share of their own.

**Cost.** With payloads under about 2 KB, checkpoints are due more often than before.

**Test.** `test_records_of_tiny_samples_make_a_checkpoint_due_and_stop_leases` in tests/unit/exchange/test_disk_limits.py.
