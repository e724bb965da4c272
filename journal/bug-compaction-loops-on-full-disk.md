# Compaction ran without end on a nearly full disk

**Found by** a model that read the code, as a lead. No release has the bug.

**How it showed.** With 4.5% of a 100 MB disk free and no uploads, a store copied 3,632 MB in 10 s. Its 2.0 MB blobs were in recycled packs of 2.2 MB. With 6% free, it stopped after one pack.

**Cause.** A writer left a recycled pack once it was 90% full, but [a full store tolerates only 6.25% of garbage](bug-no-space-for-next-checkpoint.md).
Each compacted pack became the next one's target, with the same unused end.

**Fix.** A recycled pack is filled to 95%, which leaves garbage of at most 5.3% of its records.

**Cost.** A recycled pack grows past its old size a little more often.

**Tests.** `test_unused_ends_of_recycled_packs_trigger_no_compaction`, and tests/reproductions/storage/compaction_loops_on_full_disk.py.
