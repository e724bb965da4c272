# A deposed leader reported a rollback that never happened

**Found by** an independent model tester of the fix of bug 354, which had caused it.

**How it showed.** After a failover, every gateway and verifier exited and advised a restore.

**Cause.** The leader kept one pending proof for all reports. It recognized an obsolete one by finding its position in the log, which fails after a compaction. Its old commits then "proved" a successor's point absent.

**Fix.** Each reported position has its own proof, which counts only the commits after that position's first report.

**Tests.** `test_deposed_leader_does_not_take_a_later_point_for_a_rollback`.
