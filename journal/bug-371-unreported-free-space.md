# A worker got no weights on a disk that reports no free space

**Found by** an independent model tester of the fix of bug 303, which caused it.

**How it showed.** On a tmpfs without a size, and as root on reserved blocks, it said that the disk lacked space.

**Cause.** The fix took the reported free space for proof. It had reversed the one assertion that showed this.

**Fix.** A file system without a size has unknown space, and root counts the reserved blocks.

**Cost.** None.

**Tests.** `test_disk_that_reports_no_free_space_is_tried`.
