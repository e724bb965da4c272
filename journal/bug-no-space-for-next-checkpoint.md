# `disk_limit_mb` left no space for the next checkpoint

**Found by** independent model testers of the operator's tools and of the core. 0.5.0 has the bug too.

**How it showed.** With 42 MB checkpoints, a node's files reached 152 MB under a limit of 100. On disks of the limit's size, `publish_version` never returned, and no restart helped.

**Cause.** A checkpoint is released only by the commit of the next, but samples could fill the blobs' whole share, and the size check counted one checkpoint.
Also, a store's packs had 32 MiB whatever the limit, and empty ones stayed for 60 s.

**Fix.**

- Admission and `is_checkpoint_due` reserve the size of the latest checkpoint. The first 6% of the limit comes from outside the blobs' share.
- The size that an error names includes the next checkpoint.
- A pack is at most 1/128 of the limit, and empty packs go at once above 80% of it. A full store tolerates 6.25% of garbage instead of 12.5%.

| Limit and checkpoint, MB | Before | After |
|---|---|---|
| 100 and 25 | peak of 113 MB | 89 MB |
| 100 and 42 | 152 MB | 98 MB |
| 100 and 70 | 213 MB | refused: needs 168 MB |
| 400 and 80, with a backlog, on a disk of 400 | stopped | trains, with a peak of 385 MB |

**Failed attempts.** Counting the next snapshot as required too refused runs in which two snapshots fit. Reserving the next delta and snapshot was undone after an independent model
tester of storage found two regressions: `is_checkpoint_due` counted them twice and versions were refused, and the previous snapshot stayed and held steps to their minimum.
Reserving a snapshot for admission alone was rejected by calculation. With a snapshot of 30% of the limit it leaves samples 26%, but `test_large_snapshots_neither_shrink_steps_nor_require_checkpoints`,
which guards against the second regression, needs 32% three versions before a snapshot. No reserve satisfies both that test and the expected failure.

**A second form.** The core's tester then showed the same stall with a checkpoint 0 of a third of the later size, as with Adam. Admission now reserves four times checkpoint 0,
up to the largest size that the limit allows, and the learner refuses a larger checkpoint before its upload. Reserving that growth once failed at version 2, since the backlog outlasts
the first grown checkpoint. So admission reserves it twice, and steps before the first checkpoint may be minimal.

**Not covered.** The reserve is an estimate. The upload of a checkpoint that grows by much more waits if the disk cannot hold it.
In the state machine, a backlog leaves no room for a large snapshot; that test is expected to fail. An interrupted upload is [another bug](bug-interrupted-checkpoint-fills-disk.md).
A running backup's files and the log are not bounded by the limit.

**Cost.** A limit under about 2.5 times a checkpoint's size is refused, and near it fewer samples are admitted. A full store may copy up to twice as much in compaction, which was not measured.

**Changed tests.** Two assumed that one checkpoint is on disk. The size named for a 5 MB checkpoint is now 13 MB instead of 7, and the checkpoint that displaces ban evidence
has 180 kB instead of 250, which no longer fits.

**Tests.** `test_backlog_leaves_room_for_the_next_upload` and the five after it, and `test_garbage_and_spare_packs_shrink_to_the_disk_limit`. In tests/reproductions/storage/,
checkpoints_exceed_disk_limit.py and checkpoint_does_not_fit_disk_limit.py.
