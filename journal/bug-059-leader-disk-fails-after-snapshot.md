# A leader whose disk failed just after a snapshot kept leading

**Found by** an independent model tester of storage.

**How it showed.** The leader's writes failed as soon as its snapshot file appeared. It still led after 30 s, and nothing was acknowledged.

**Cause.** A snapshot starts a write without entries, and the leader proposed nothing during any write. It transfers leadership only when a follower
has fsynced more than it has, which then never happened.

**Fix.** The leader still proposes during a write without entries. That also covers an fsync that hangs, which a test of the write's error would miss.

**Cost.** None.

**Tests.** `test_leader_whose_write_without_entries_hangs_is_replaced` and `test_leader_whose_disk_fails_at_a_snapshot_is_replaced` in
tests/integration/replica/test_replicas.py. Both allow 6 s for the failover.

**A suspected loss.** A draft of the second test failed in 3 of 10 runs, at least once for missing invites. It had two faults of its own. Its check read only the
first 1,000 invites: in 94 runs that would have failed 43 times, and all pages together never lacked one. And a snapshot's write has no entries only by chance, so in 2 more
runs the fault was never injected within 60 s. The check now reads every page, and the test takes a snapshot after each batch.
