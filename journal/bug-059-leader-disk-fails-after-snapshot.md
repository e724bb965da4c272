# A leader whose disk failed just after a snapshot kept leading

**Found by** an independent model tester of storage.

**How it showed.** The leader's writes failed as soon as its snapshot file appeared. It still led after 30 s, and nothing was acknowledged.

**Cause.** A snapshot starts a write without entries, and the leader proposed nothing during any write. It transfers leadership only when a follower
has fsynced more than it has, which then never happened.

**Fix.** The leader still proposes during a write without entries. That also covers an fsync that hangs, which a test of the write's error would miss.

**Cost.** None.

**Test.** `test_leader_whose_write_without_entries_hangs_is_replaced` in tests/integration/replica/test_replicas.py.
